#pragma once

#include <cstdint>

namespace hover {

// Names this machine by what a copy of its disk does not carry: its first Ethernet address, and its firmware's ids.
// If none of them lasts, a reboot passes for another machine. Throws Error if it has an id that cannot be read.
[[nodiscard]] uint64_t machine_id();

}  // namespace hover
