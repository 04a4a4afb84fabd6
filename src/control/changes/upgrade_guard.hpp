// When `hover upgrade finish` may raise a fleet's level.
#pragma once

#include "control/view.hpp"

namespace hover {

// Why the fleet is not ready, or nothing if it is. A node of an earlier release could not follow what is then turned
// on. A silent node may be one, so it is passed over only with `force`.
[[nodiscard]] std::optional<std::string> obstacle_to_finishing(const FleetView& fleet, bool force);

}  // namespace hover
