// What a balancer's decision takes and gives, for any protocol.
#pragma once

#include "packet/balancer/tables.hpp"
#include "packet/tunnel.hpp"

namespace hover {

// Work that a packet makes for the control thread. The lookups come first.
enum class SlowTask : uint8_t {
  none,
  reserved_lookup,     // A claim, or the evidence that it was bounced on, says that the packet is probably real.
  handshake_lookup,    // It answers the cookie of a gate that its SYN may have gone to.
  best_effort_lookup,  // Nothing speaks for it.
  doubt,               // It has gone to a silent gate. See whether another claims it.
  claimed_syn,         // Some gate may hold its 5-tuple. Offer it there first.
  message,             // It is a peer's poll, which comes this way to try it.
  route_fragment,      // Send it to the balancer that gathers its packet.
  gather_fragment,     // This is that balancer.
  relay_reply,         // The packet's own thread sends it on to its client.
  udp_search,          // It is a datagram that several gates may own. Offer it to the next of them.
};

// A packet is forwarded if there is a `next_hop`, goes to the control thread if there is an `errand`, and is dropped
// for `reason` if there is neither.
struct Verdict {
  Ipv4 next_hop;
  Label label;
  SlowTask slow_task = SlowTask::none;
  Drop reason = Drop::none;

  HOVER_INLINE static Verdict drop(Drop why) { return {.reason = why}; }

  [[nodiscard]] HOVER_INLINE Fate fate() const {
    if (next_hop && label.leg != Leg::fragment) return Fate::forwarded;
    return reason != Drop::none ? Fate::dropped : Fate::held;
  }
};

// From this round on, a SYN looks beyond its pool's table, which may name little but gates that have since filled up.
inline constexpr uint32_t first_plain_round = 12;

// A packet on its way through the decision.
struct Arrival {
  Packet packet;
  FlowHash hash;
  Destination to;
  uint32_t packet_at = 0;      // Where the client's packet starts in the datagram.
  uint16_t next_claimant = 0;  // A SYN has been offered to the claimants below this id.
  bool bounced = false;
  uint8_t refusals = 0;  // For a SYN that a gate could have answered, and bounced: the rounds that it has had.

  // Once `packet` is parsed, call these three in turn. The first returns whether it is for any service.
  [[nodiscard]] HOVER_INLINE bool recognise(const Tables& tables) {
    packet.called = tables.called_at(packet.destination);
    return packet.kind == PacketKind::fragment ? tables.serves(packet.destination)
                                               : tables.serves(packet.destination, packet.destination_port);
  }
  HOVER_INLINE void complete(const FlowKey& key, const Label& label) {
    hash = hash_flow(key, packet.inbound_flow());
    bounced = label.leg == Leg::bounce;
    refusals = bounced && label.evidence == Evidence::table ? label.round() + 1 : 0;
    next_claimant = label.leg == Leg::bounce || label.leg == Leg::detour ? index_of(label.backend) + 1 : 0;
  }
  HOVER_INLINE void direct(const Tables& tables) {
    to = tables.destination_of(packet.inbound_flow(), hash);
    if (refusals == 0 || !to.door) return;
    const Split& others = tables.overflows[bounded(to.entrance, DoorTable::numbers)];
    if (tables.is_full(to.door)) {
      to.door = others.draw(hash);
    } else if (refusals >= first_plain_round && tables.is_capped[bounded(to.door.pool, pool_numbers)].get()) {
      to.door = others.draw_except(hash, to.door.pool);
    }
  }
};

HOVER_INLINE Verdict forward(LiveTable live, BackendId backend, Route route, Evidence evidence) {
  return {route.next_hop, {backend, route.detour ? Leg::detour : Leg::to_gate, evidence, 0, live.counter}};
}

HOVER_INLINE Verdict forward(const Tables& tables, BackendId backend, Route route, Evidence evidence) {
  return forward(LiveTable::unpack(tables.live_table.get()), backend, route, evidence);
}

}  // namespace hover
