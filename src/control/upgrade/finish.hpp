// When `hover upgrade finish` may move a fleet to format 2.
#pragma once

#include "control/view.hpp"

namespace hover {

// Why the fleet is not ready, or nothing if it is. A node of an earlier release could read no later change. A silent
// node may be one, so it is passed over only with `force`.
[[nodiscard]] std::optional<std::string> obstacle_to_finishing(const FleetView& fleet, bool force);

}  // namespace hover
