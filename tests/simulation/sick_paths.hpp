#pragma once

#include "simulation/fleet.hpp"

namespace hover::sim {

// Gives the links of a fleet at rest a random mix of flaws that leaves a way to every backend, and later mends them.
// Throws a Violation if a client hangs.
void run_sick_paths(World& world, Fleet& fleet);

}  // namespace hover::sim
