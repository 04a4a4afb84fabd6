// A drain's id, which `Backend::drain` holds. It is the counter of the set that began the drain, under 20 bits of
// deadline and a flag. So whoever knows of a drain knows its deadline, and a new deadline is a new drain.
// Without the flag, the bits above the counter are an epoch and the deadline is the fleet's.
#pragma once

#include <optional>

#include "fleet/base/time.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

inline constexpr unsigned drain_counter_bits = 43;
inline constexpr uint64_t drain_has_deadline = uint64_t{1} << 63;

// Names the drains that `version` begins.
[[nodiscard]] inline uint64_t drain_id(const Version& version, std::optional<uint32_t> deadline_s = std::nullopt) {
  if (!deadline_s) return version.epoch << 44 | version.counter;
  return drain_has_deadline | uint64_t{*deadline_s} << drain_counter_bits | version.counter;
}

[[nodiscard]] inline uint64_t drain_counter(uint64_t drain) {
  return drain & ((uint64_t{1} << drain_counter_bits) - 1);
}

[[nodiscard]] inline Duration deadline_of(uint64_t drain, Duration fleet_deadline) {
  if ((drain & drain_has_deadline) == 0) return fleet_deadline;
  return std::chrono::seconds((drain & ~drain_has_deadline) >> drain_counter_bits);
}

}  // namespace hover
