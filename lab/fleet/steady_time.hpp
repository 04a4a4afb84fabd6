#pragma once

#include "fleet/base/time.hpp"

namespace hover::lab {

// The clock that std::this_thread::sleep_until goes by. The daemons' now() also counts a suspended host's time.
[[nodiscard]] inline Instant steady_now() { return std::chrono::steady_clock::now(); }

[[nodiscard]] inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

[[nodiscard]] inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace hover::lab
