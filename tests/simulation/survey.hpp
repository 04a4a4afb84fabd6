#pragma once

#include <array>

#include "simulation/plan.hpp"

namespace hover::sim {

// A condition, and how long it has held without a break.
class Streak {
 public:
  void observe(bool holds, Instant now) { since_ = holds ? std::min(since_, now) : Instant::max(); }
  [[nodiscard]] bool has_lasted(Duration duration, Instant now) const { return since_ <= now - duration; }

 private:
  Instant since_ = Instant::max();
};

using Streaks = std::array<Streak, max_hosts>;  // By host number.

// What the faults leave possible, and so what the checkers may demand.
struct Survey {
  // A balancer or gate keeps up, and is linked with a controller that is linked with the store.
  Streaks in_touch;
  // A backend runs, no packet is being lost at random, no balancer has just come or gone, and each balancer that gets
  // traffic has a way to it, direct or by a peer.
  Streaks served;
  // The same by direct links alone, with its kernel running but perhaps not its gate, and the balancers in touch.
  Streaks carried;
  // No packet is being lost at random, and every balancer that runs keeps up and has a direct link with a backend.
  Streaks reached;
  // A gate runs, with time for its work.
  Streaks keeps_up;
};

}  // namespace hover::sim
