// SPDX-License-Identifier: MIT OR GPL-2.0
// What a gate's programs find out for its process about whether a client would be served.
#pragma once

#include "packet/gate/service_table.hpp"
#include "packet/gate/tcp/socket_view.hpp"
#include "packet/tcp/offer.hpp"
#include "packet/tcp/reply_probe.hpp"

namespace hover {

// A listener's queue of connections.
struct QueueView {
  Listener listener = Listener::none;
  bool unattended = false;  // No thread sleeps on it: the server is busy, or frozen.
  uint8_t percent_full = 0;
  uint32_t oldest =
      0;  // Names the connection that has waited longest, at any listener of the port. Zero if there is none.
  uint32_t waiting = 0;  // At all of them.
};

// A probe is a handshake that the gate plays to its own kernel, as it does for a splice. But its last ACK stands one
// short, as a keepalive does, so TCP answers that too and the server sees nothing. The gate then resets it.
enum class ProbeAnswer : uint8_t { none, answered, diverted };

inline constexpr uint32_t max_probes = 2 * Service::max_ports;

// A probe's first sequence number holds its index in the low bits. It also has this bit if the SYN has timestamps, as
// every second one does: a host that answers with a cookie agrees to SACK only then.
inline constexpr uint32_t probe_has_timestamps = 1 << 15;

// A firewall may limit each address's rate. So beside 203.0.113.1 and 2001:db8:ffff::1, which are caller 0, probes can
// come from 203.0.113.128/25 and 2001:db8:ff80::/41. All are reserved for examples.
inline constexpr uint8_t first_spare_caller = 128;

// Probes take these ports in turn. Each then needs a new entry in a firewall's table of connections, as a client does.
inline constexpr uint16_t first_probe_port = 6080;
inline constexpr uint16_t probe_ports = 64;

HOVER_INLINE Flow probe_flow(bool ipv4, uint16_t service_port, uint8_t caller = 0, uint8_t turn = 0) {
  const uint16_t port = first_probe_port + turn % probe_ports;
  const uint64_t network = 0x2001'0db8'ff00'0000 | (caller != 0 ? caller << 16 | 1 : 0xff << 16);
  const Address ipv6{__builtin_bswap64(network), __builtin_bswap64(1)};
  return {ipv4 ? Address::of({0xcb007100U | (caller != 0 ? caller : 1)}) : ipv6, port, service_port};
}

HOVER_INLINE bool is_probe(const Flow& flow) {
  const bool ipv4 = flow.client.is_ipv4();
  const uint8_t caller = ipv4 ? flow.client.tail >> 56 : flow.client.head >> 40;
  const uint8_t turn = flow.client_port - first_probe_port;
  const Flow at_any_address{flow.client, flow.client_port, flow.service_port};
  return at_any_address == probe_flow(ipv4, flow.service_port, 0, turn) ||
         at_any_address == probe_flow(ipv4, flow.service_port, caller | first_spare_caller, turn);
}

// Where to ask the host's routes for a way to. A reply probe must leave the host as a client's reply would.
HOVER_INLINE Address routed_as(const Packet& reply) {
  return is_reply_probe(reply) ? probe_flow(reply.source.is_ipv4(), 0).client : reply.destination;
}

// The segment size, the window and the SACK option in each door's answer to its probe, which has passed the listener,
// the routes and the firewall. A gate announces no more.
class SegmentLimits {
 public:
  // `index` is the probe's. Doors take other indexes when the listeners change.
  HOVER_INLINE void set(uint64_t index, const Flow& flow, uint16_t size, uint16_t window) {
    windows_[index].set(window);
    sizes_[index].set(size);
    const uint64_t earlier = index_for(flow);
    doors_[index].set(door_key(flow));
    if (earlier != index) doors_[earlier].set(0);
  }
  HOVER_INLINE void set_sack(uint64_t index, bool timestamps, bool sack) {
    declines_sack_[timestamps ? 1 : 0][index].set(!sack);
  }
  HOVER_INLINE void apply(const Flow& flow, Offer& offer) const {
    const uint64_t index = index_for(flow);
    const uint16_t limit = sizes_[index].get();
    if (limit != 0 && limit < offer.mss) offer.mss = limit;
    limit_sack(index, offer);
  }
  // For the options of a new socket, whose segment size is the client's own.
  HOVER_INLINE void apply_sack(const Flow& flow, Offer& offer) const { limit_sack(index_for(flow), offer); }
  HOVER_INLINE void narrow(const Flow& flow, uint16_t& window) const {
    const uint16_t limit = windows_[index_for(flow)].get();
    if (limit != 0 && limit < window) window = limit;
  }

 private:
  static constexpr uint32_t places = max_probes + 1;  // The last has no limits, for a door that has not answered yet.

  [[nodiscard]] HOVER_INLINE uint64_t index_for(const Flow& flow) const {
    const uint64_t door = door_key(flow);
    uint64_t index = 0;
#pragma GCC unroll 1
    for (; index < max_probes; ++index) {
      if (doors_[index].get() == door) break;
    }
    return bounded(index, places);
  }

  HOVER_INLINE void limit_sack(uint64_t index, Offer& offer) const {
    if (declines_sack_[bounded(offer.timestamps ? 1 : 0, 2)][index].get()) offer.sack = false;
  }

  Shared<uint64_t> doors_[places];
  Shared<bool> declines_sack_[2][places];  // To clients without timestamps, and to those with.
  Shared<uint16_t> sizes_[places];
  Shared<uint16_t> windows_[places];
};

}  // namespace hover
