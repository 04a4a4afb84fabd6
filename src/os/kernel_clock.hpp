// The clocks that BPF programs read. A process in a time namespace is shown others.
#pragma once

#include "fleet/base/time.hpp"

namespace hover {

// The host's own CLOCK_MONOTONIC.
[[nodiscard]] Duration kernel_time();

// How far this process's CLOCK_BOOTTIME, and so now(), is ahead of the host's.
[[nodiscard]] Duration boot_time_lead();

}  // namespace hover
