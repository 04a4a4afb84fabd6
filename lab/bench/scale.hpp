#pragma once

#include <filesystem>

#include "lab/bench/scale_puppets.hpp"

namespace hover::lab {

struct ScaleOptions {
  ScaleFleet fleet{48, 1'800, 9'000'000};  // Kestrel's.
  std::vector<std::string> roles = {"balancer", "newcomer", "zone", "gate", "controller"};
  std::filesystem::path report;
};

// `hover-lab bench-scale`: puts one real process of each role in turn under what a whole fleet would ask of it, in a
// network namespace of its own, and prints the figures. Returns the exit code.
int run_scale_bench(const ScaleOptions& options);

}  // namespace hover::lab
