// SPDX-License-Identifier: MIT OR GPL-2.0
// Which destinations take the host's default route. A route lookup is a sixth of all that a gate adds to a packet and
// its reply, so those destinations share one. See journal/whole-path.md.
#pragma once

#include "packet/address.hpp"
#include "packet/shared.hpp"

namespace hover {

// For one address family. The process writes it, and zeroed memory covers nothing.
struct DefaultWay {
  static constexpr uint32_t most_exceptions = 24;

  struct Network {
    Address address;
    Address mask;

    [[nodiscard]] HOVER_INLINE bool contains(const Address& one) const {
      return (((one.head ^ address.head) & mask.head) | ((one.tail ^ address.tail) & mask.tail)) == 0;
    }
  };

  Shared<uint64_t> holds_until_ms;
  uint64_t exception_count;
  Network exceptions[most_exceptions];  // Those that have a route of their own.

  [[nodiscard]] HOVER_INLINE bool covers(const Address& to, uint64_t now_ms) const {
    if (now_ms >= holds_until_ms.get()) return false;
#pragma GCC unroll 1
    for (uint32_t index = 0; index < most_exceptions; ++index) {
      if (index >= exception_count) break;
      if (exceptions[bounded(index, most_exceptions)].contains(to)) return false;
    }
    return true;
  }
};

}  // namespace hover
