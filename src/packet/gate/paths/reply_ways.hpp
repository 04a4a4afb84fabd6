// SPDX-License-Identifier: MIT OR GPL-2.0
// Which way a gate's replies leave: directly, or through balancers that relay them. The process decides that
// (gate/reply_path.hpp) and the programs follow it. The table outlives the process.
#pragma once

#include "packet/gate/tcp/socket_view.hpp"
#include "packet/hash.hpp"
#include "packet/shared.hpp"
#include "packet/tcp/reply_probe.hpp"

namespace hover {

// The relays of one family's replies. With none, replies leave directly.
struct Relays {
  static constexpr uint32_t most = 8;

  Shared<uint32_t> count;
  Shared<uint32_t> addresses[most];
  Shared<uint32_t> repeat_called;     // With `repeat_port`, the door of the latest reply that went unacknowledged.
  Shared<uint64_t> heard_ms[most];    // When each last brought a packet.
  Shared<uint64_t> checked_until_ms;  // The process renews this while it runs.
  Shared<uint32_t> longest_repeat;    // The size of a reply that went unacknowledged. The process clears it.
  Shared<uint32_t> repeat_port;

  HOVER_INLINE void note_repeat(uint32_t called, uint16_t port, uint32_t size = 1) {
    repeat_called.set(called);
    repeat_port.set(port);
    if (size > longest_repeat.get()) longest_repeat.set(size);
  }

  HOVER_INLINE void hear(Ipv4 balancer, uint64_t now_ms) {
    for (uint32_t place = 0; place < most; ++place) {
      if (addresses[place].get() == balancer.value && heard_ms[place].get() != now_ms) heard_ms[place].set(now_ms);
    }
  }

  // No address stands for the direct way. `timeouts` are those that the sending socket has had in a row.
  //
  // While the process is down nothing probes the relays. A relay that has stopped bringing packets is then passed over,
  // and a socket that keeps timing out tries every way in turn.
  [[nodiscard]] HOVER_INLINE Ipv4 choose(FlowHash hash, uint32_t timeouts, uint64_t now_ms) const {
    constexpr uint32_t longest_lull_ms = 250;
    constexpr uint32_t timeouts_until_every_way = 3;
    const uint32_t size = count.get();
    if (size == 0) return {};
    const uint32_t first = hash.high() / 2 + timeouts;
    uint64_t best = first % size % most;  // With bounded(), the verifier would take three times as long.
    if (now_ms < checked_until_ms.get()) return {addresses[best].get()};
    if (timeouts >= timeouts_until_every_way) {
      const uint32_t place = first % (size + 1);
      return {place == size ? 0 : addresses[bounded(place, most)].get()};
    }
#pragma GCC unroll 1
    for (uint32_t step = 1; step < most; ++step) {
      const uint64_t place = (first + step) % size % most;
      if (heard_ms[place].get() > heard_ms[best].get() + longest_lull_ms) best = place;
    }
    return {addresses[best].get()};
  }
};

static_assert(sizeof(Relays) == 120, "Other releases take this table over as it is.");

struct ReplyWays {
  static constexpr uint32_t probe_cells = 512;

  Relays relays[2];                        // For IPv4, and for IPv6.
  Shared<uint32_t> returned[probe_cells];  // The sequence numbers of the probes that have come back.

  [[nodiscard]] HOVER_INLINE Relays& relays_to(const Address& client) {
    return client.is_ipv4() ? relays[0] : relays[1];
  }
  [[nodiscard]] HOVER_INLINE bool has_relays() const { return (relays[0].count.get() | relays[1].count.get()) != 0; }

  HOVER_INLINE void hear(Ipv4 balancer, uint64_t now_ms) {
    for (Relays& family : relays) family.hear(balancer, now_ms);
  }

  // A probe names its own way in its acknowledgement number.
  [[nodiscard]] HOVER_INLINE Ipv4 relay_for(const Packet& packet, FlowHash hash, uint32_t timeouts, uint64_t now_ms) {
    return is_reply_probe(packet) ? Ipv4{packet.ack} : relays_to(packet.source).choose(hash, timeouts, now_ms);
  }

  // A tail loss probe counts as a repeat, since it comes a timeout sooner than any other sign.
  HOVER_INLINE void note_reply(const SocketView& sender, const Packet& reply, uint32_t size) {
    const bool takes_room = reply.payload_size() != 0 || reply.has(tcp::fin);
    if (sender.state == SocketState::open && takes_room && after(sender.send_next, reply.seq))
      relays_to(reply.destination).note_repeat(reply.called, reply.source_port, size);
  }
  HOVER_INLINE void note_return(uint32_t seq) { returned[bounded(seq % probe_cells, probe_cells)].set(seq); }
  [[nodiscard]] bool has_returned(uint32_t seq) const { return returned[seq % probe_cells].get() == seq; }
};

}  // namespace hover
