// SPDX-License-Identifier: MIT OR GPL-2.0
// A stamp is a backend's id, masked by the flow's keyed hash, in the low bits of the server's TCP timestamp. The client
// echoes it in every segment, so the segment itself says where it belongs.
#pragma once

#include "packet/hash.hpp"

namespace hover {

// A timestamp that names a backend.
//
//   | count, high: 2 bits | check: 10 bits | count, low: 6 bits | backend: 14 bits |
//
// The flow's hash masks the backend and the check. The count's carry goes to the top of the word, so the count can wrap
// for ever, and any advance of under 128 is forward for the client (PAWS, RFC 7323).
struct Stamp {
  static constexpr uint32_t counts = 256;

  BackendId backend = {};
  uint32_t count = 0;

  [[nodiscard]] HOVER_INLINE uint32_t write(FlowHash hash) const {
    const uint32_t name = (index_of(backend) ^ hash.low()) % max_backends;
    return count % counts / 64 << 30 | check_for(name, hash) << 20 | count % 64 << 14 | name;
  }

  // One value in 1,024 passes by chance, and never two in a row.
  HOVER_INLINE static bool is_one(uint32_t timestamp, FlowHash hash) {
    return timestamp != 0 && (timestamp >> 20) % 1024 == check_for(timestamp, hash);
  }

  // It means nothing unless is_one().
  HOVER_INLINE static Stamp read(uint32_t timestamp, FlowHash hash) {
    return {backend_id(timestamp ^ hash.low()), timestamp >> 30 << 6 | (timestamp >> 14) % 64};
  }

 private:
  HOVER_INLINE static uint32_t check_for(uint32_t name, FlowHash hash) { return ((hash.low() >> 14) - name) % 1024; }
};

// The latest timestamp no later than `clock` that no balancer takes for a stamp.
HOVER_INLINE uint32_t unstamped(uint32_t clock, FlowHash hash) { return clock - (Stamp::is_one(clock, hash) ? 1 : 0); }

}  // namespace hover
