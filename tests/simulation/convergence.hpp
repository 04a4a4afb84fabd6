// What must hold once the faults have stopped.
#pragma once

#include "simulation/operator.hpp"

namespace hover::sim {

// What keeps the fleet from being at rest with the set that the operator was promised, if anything does.
[[nodiscard]] std::optional<Violation> find_unrest(const World& world, Fleet& fleet, const Operator& staff);
// Only its first part: every change is acknowledged, and the controllers hold one set.
[[nodiscard]] std::optional<Violation> find_unrest_of_controllers(Fleet& fleet, const Operator& staff);

// The fifth promise: the balancers that run place SYNs alike, and by weight among the backends that run.
void check_shares(const World& world, Fleet& fleet, const Operator& staff);

// Some balancer whose table is not by load, or differs from the others'.
[[nodiscard]] std::optional<Violation> find_odd_table(const Fleet& fleet);

}  // namespace hover::sim
