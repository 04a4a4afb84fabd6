// The peers that make a balancer's lookups while its own process is starved of CPU. Zeroed memory names none.
#pragma once

#include "packet/hash.hpp"
#include "packet/shared.hpp"

namespace hover {

struct Deputies {
  static constexpr uint32_t count = 16;

  Shared<uint32_t> peers[count];

  // A flow keeps to one deputy, which tracks it after the first packet.
  [[nodiscard]] HOVER_INLINE Ipv4 of(FlowHash hash) const { return {peers[bounded(hash.low() % count, count)].get()}; }
};

}  // namespace hover
