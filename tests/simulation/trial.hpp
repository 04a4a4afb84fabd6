#pragma once

#include "simulation/plan.hpp"
#include "simulation/verdict.hpp"

namespace hover::sim {

struct Result {
  std::optional<Violation> violation;
  Duration simulated{};
  uint64_t fingerprint = 0;  // Of all the traffic. The same seed and settings always give the same one.
  Tally tally;
};

// Starts a fleet, runs clients, changes and faults through it, stops the faults, and sees it converge.
[[nodiscard]] Result run_trial(uint64_t seed, const Settings& settings);

}  // namespace hover::sim
