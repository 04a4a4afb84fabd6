#pragma once

#include <string_view>
#include <vector>

#include "lab/scenario/random.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// The nodes that a target such as `backend:3`, `backend:0-9`, `balancer:all`, `gate:any` or `backend:5%` names, in
// index order. `action` decides which part of the lineup the last three forms choose from. Throws Error.
[[nodiscard]] std::vector<Node> resolve_target(std::string_view target, Action action, const Lineup& lineup,
                                               Random& random);

}  // namespace hover::lab
