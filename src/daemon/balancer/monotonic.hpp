#pragma once

#include <chrono>

namespace hover {

// CLOCK_MONOTONIC, which the XDP program reads too.
[[nodiscard]] inline uint64_t monotonic_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace hover
