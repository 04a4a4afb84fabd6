// Where the packet path notes the probes that routers have brought back. See balancer/withdrawal/router_link.hpp.
#pragma once

#include "packet/shared.hpp"
#include "packet/tcp/reply_probe.hpp"

namespace hover {

struct RouterProbes {
  static constexpr uint32_t cells = 4096;

  Shared<uint32_t> secret;           // This balancer's probes acknowledge it, so that no outsider can forge one.
  Shared<uint32_t> any_came;         // Of any balancer's. The control thread clears it.
  Shared<uint32_t> returned[cells];  // The sequence numbers of its own.

  // A balancer's probe is like a gate's, but has no stamp.
  HOVER_INLINE static bool is_one(const Packet& packet) { return is_reply_probe(packet) && packet.timestamp_echo == 0; }

  HOVER_INLINE void note(const Packet& probe) {
    if (any_came.get() == 0) any_came.set(1);
    if (probe.ack == secret.get()) returned[bounded(probe.seq % cells, cells)].set(probe.seq);
  }

  [[nodiscard]] bool has_returned(uint32_t seq) const { return returned[seq % cells].get() == seq; }
};

}  // namespace hover
