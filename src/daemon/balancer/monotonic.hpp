#pragma once

#include "os/kernel_clock.hpp"

namespace hover {

// CLOCK_MONOTONIC, which the XDP program reads too.
[[nodiscard]] inline uint64_t monotonic_ns() { return kernel_time() / 1ns; }

}  // namespace hover
