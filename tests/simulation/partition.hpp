#pragma once

#include "simulation/fleet.hpp"

namespace hover::sim {

// Cuts random links of a fleet at rest, one way or both, for long enough to show a hang, and heals them. Throws a
// Violation if a client waits over 10 s for a backend that the cuts leave in reach (docs/guarantees.md).
void run_partition(World& world, Fleet& fleet);

}  // namespace hover::sim
