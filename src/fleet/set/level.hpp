// What every node of a fleet is known to understand.
#pragma once

#include <cstdint>

namespace hover {

// A release may use what the one before cannot follow only once the set's level has reached its own. Until then any
// node may go back. `hover upgrade finish` raises the level, and a new fleet starts at the current one.
using Level = uint32_t;
inline constexpr Level current_level = 1;  // 0.6.1 has 0.

}  // namespace hover
