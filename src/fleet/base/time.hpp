#pragma once

#include <chrono>

namespace hover {

// State machines are told the time. It is monotonic, and means nothing on another host.
using Instant = std::chrono::steady_clock::time_point;
using Duration = std::chrono::steady_clock::duration;

using namespace std::chrono_literals;

}  // namespace hover
