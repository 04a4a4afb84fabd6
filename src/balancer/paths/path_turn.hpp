// PathTable::turn, by which a flow moves on to another path while its delivery is unconfirmed.
#pragma once

#include "fleet/base/time.hpp"
#include "packet/paths.hpp"

namespace hover {

inline constexpr Duration turn_length = 200ms;

// TCP doubles its timeout, so once that was a whole lap of the paths, an even pace would give every later repeat the
// lost one's path. So each lap ends by skipping some: 4, 3 and 2 in rotation.
[[nodiscard]] constexpr uint32_t path_turn_at(Instant now) {
  const uint64_t steps = now.time_since_epoch() / turn_length;
  const uint64_t laps = steps / path_count;
  return static_cast<uint32_t>(steps + 3 * laps + (laps % 3 == 0 ? 0 : 1));
}

}  // namespace hover
