// Where a TCP segment goes that is no SYN: by its stamp, a tracking entry, a cookie, a claim or a lookup, and never on
// a guess.
#pragma once

#include "packet/balancer/placement/choice.hpp"
#include "packet/tcp/cookie.hpp"
#include "packet/tcp/offer.hpp"
#include "packet/tcp/stamp.hpp"

namespace hover {

// Whether the gate has this hash's slot in the table or in the one before, though it may have fallen ill or begun to
// drain since it was sent a SYN.
HOVER_INLINE bool has_or_had_slot(const Tables& tables, const Arrival& arrival, BackendId gate) {
  const auto has_it_in = [&](uint32_t buffer) __attribute__((always_inline)) {
    const LiveTable table{.size = LiveTable::unpack(tables.live_table.get()).size, .buffer = buffer};
    const Stretch slots = tables.slots_of(arrival.to.door.pool, table);
    return tables.in_slot(buffer, slots.first + scale(arrival.hash.high(), slots.size)) == gate;
  };
  return has_it_in(0) || has_it_in(1);
}

// Whether the cookie that a segment answers names a recent choice of the table's, or a gate that has answered SYNs in
// its bucket, or whether its SYN may have been passed on to another gate.
template <typename View>
HOVER_INLINE bool may_end_handshake(const View& view, const Arrival& arrival) {
  bool member = false;
  bool is_likely = false;
  for_each_cookie_owner(arrival.hash, arrival.packet, [&](BackendId gate) __attribute__((always_inline)) {
    const Route route = view.tables().route(gate);
    is_likely |= route.contested;  // Only the control thread knows which gates bear that id.
    if (!route.next_hop) return;
    member = true;
    is_likely |= claims_bucket(view, arrival.hash, gate) || has_or_had_slot(view.tables(), arrival, gate);
  });
  if (!member || is_likely) return is_likely;
  const BackendId placed = place_syn(view.tables(), arrival).label.backend;
  bool is_placed = false;
  for_each_cookie_owner(arrival.hash, arrival.packet,
                        [&](BackendId gate) __attribute__((always_inline)) { is_placed |= gate == placed; });
  const uint32_t passes_on =
      view.tables().surplus[bounded(index_of(placed), max_backends)].get() | view.tables().may_lack_room.get();
  if (is_placed || passes_on == 0) return is_placed;
  return view.tables().recent_syns.find(arrival.hash, arrival.packet.seq - 1).is_known;
}

// In a flood, most of the packets that look worth a lookup are fakes that do so by chance.
template <typename View>
HOVER_INLINE bool outlasts_flood(const View& view, Credits& credits, FlowHash hash) {
  return credits.calm.left() != 0 || (view.tables().turned_away.comes_again(hash) && credits.second_tries.spend());
}

// A mid-stream packet with no evidence is never sent on a guess. This is also where a flood of them dies.
template <typename View>
HOVER_INLINE Verdict ask_for_lookup(const View& view, const Arrival& arrival, bool is_claimed) {
  Credits& credits = view.credits(arrival.to.service);
  view.tables().loads.strays.count(arrival.to.service, arrival.hash.low() + arrival.packet.seq);
  if (is_claimed) {
    if (outlasts_flood(view, credits, arrival.hash)) return {.slow_task = SlowTask::reserved_lookup};
  } else if (may_end_handshake(view, arrival)) {
    if (outlasts_flood(view, credits, arrival.hash) && credits.handshakes.spend())
      return {.slow_task = SlowTask::handshake_lookup};
  } else {
    (void)credits.calm.spend();
  }
  if (credits.best_effort.spend()) return {.slow_task = SlowTask::best_effort_lookup};
  return Verdict::drop(Drop::over_budget);
}

// The table's choice, if this is a first segment without timestamps that answers its cookie. Any other segment does so
// once in 2^26.
HOVER_INLINE Verdict answered_choice(const Tables& tables, const Arrival& arrival) {
  const Packet& packet = arrival.packet;
  if (!may_answer_cookie(packet) || packet.timestamp_at != 0) return {};
  const Cookie cookie = Cookie::read(packet.ack - 1, arrival.hash, packet.seq - 1);
  if (!tables.route(cookie.backend).next_hop || !cookie.is_possible() || Offer::unpack(cookie.offer, true).timestamps)
    return {};
  if (cookie.seal != tables.sealing(cookie.backend).seal(tables.key, arrival.hash, packet.seq - 1, cookie.offer))
    return {};
  const Verdict placed = place_syn(tables, arrival);
  return placed.label.backend == cookie.backend ? placed : Verdict{};
}

// So a new client needs no lookup. But a fleet sees 2^26 segments, so this is only for a flow that no gate claims.
template <typename View>
HOVER_INLINE Verdict follow_cookie(const View& view, const Arrival& arrival, Verdict choice) {
  if (view.tables().is_unfiltered(arrival.hash)) return {};
  const Tracked entry = Tracked::make(arrival.hash, Numbers::of(arrival.packet), choice.label.backend);
  if (!track_if_room(view, arrival.hash, entry)) return {};
  choice.label.evidence = Evidence::tracked;
  choice.label.attempt = 0;
  return choice;
}

// A gate that is thought dead still gets its packets, but it would bounce none, so the evidence for it is checked.
template <typename View>
HOVER_INLINE Verdict follow(const View& view, BackendId backend, Route route, Evidence evidence) {
  Verdict verdict = forward(view.tables(), backend, route, evidence);
  if (route.silent && view.credits().doubts.spend()) [[unlikely]]
    verdict.slow_task = SlowTask::doubt;
  return verdict;
}

HOVER_INLINE bool is_stamp(const Tables& tables, uint32_t echo, FlowHash hash) {
  return Stamp::is_one(echo, hash) && tables.stamps.get() != 0;
}

HOVER_INLINE bool carries_stamp(const Tables& tables, const Arrival& arrival) {
  return is_stamp(tables, arrival.packet.timestamp_echo, arrival.hash);
}

// So a client that has moved here needs no lookup. Another connection on its 5-tuple may have no claim yet, so a gate
// must be there to bounce the packet. A RST, and a stamp that has led nowhere, are rare enough to be looked up.
template <typename View>
HOVER_INLINE Verdict follow_claim(const View& view, const Arrival& arrival, ClaimCell claim) {
  Tables& tables = view.tables();
  const Packet& packet = arrival.packet;
  if (!claim.numbers().fit(packet.seq, packet.ack) || !tables.claims.is_current(claim.holder())) return {};
  const Route route = tables.route(claim.gate());
  if (!route.next_hop || route.silent || !may_answer_cookie(packet) || carries_stamp(tables, arrival) ||
      tables.is_unfiltered(arrival.hash)) {
    return {};
  }
  const bool is_foreign = packet.timestamp_at != 0;
  const Numbers numbers{Proof::seq_and_ack, packet.seq, packet.ack};
  // Without an entry, the next foreign timestamp might pass for a stamp.
  if (is_foreign) tables.foreign_flows.add(arrival.hash);
  if (!track_if_room(view, arrival.hash, Tracked::make(arrival.hash, numbers, claim.gate(), is_foreign)) && is_foreign)
    return {};
  return forward(tables, claim.gate(), route, Evidence::tracked);
}

// A backend that a packet points to.
struct Lead {
  BackendId backend = {};
  Evidence evidence = Evidence::table;  // Which stands for none. With `lookup`, only that can tell if it is right.

  HOVER_INLINE explicit operator bool() const { return evidence != Evidence::table; }
  [[nodiscard]] HOVER_INLINE bool needs_lookup() const { return evidence == Evidence::lookup; }
};

// Ranks a mid-stream packet's evidence. A foreign timestamp passes for a given member's stamp once in 2^24 values, so
// the entry of a connection that is known to have such timestamps comes first. Any other entry may be of the 5-tuple's
// last connection, and comes after a stamp.
template <typename View>
HOVER_INLINE Lead best_lead(const View& view, FlowHash hash, uint32_t echo, const Numbers& numbers) {
  const Tables& tables = view.tables();
  const Lead stamp{Stamp::read(echo, hash).backend, Evidence::stamp};
  const Route named = is_stamp(tables, echo, hash) ? tables.route(stamp.backend) : Route{};
  const bool is_stamped = named.next_hop && !named.contested;
  if (is_stamped && !tables.foreign_flows.may_hold(hash)) [[likely]]
    return stamp;
  const Tracked entry = find_tracked(view, hash, numbers);
  if (entry && (entry.is_foreign() || !is_stamped))
    return {entry.backend(), entry.is_evidence_for(numbers) ? Evidence::tracked : Evidence::lookup};
  return is_stamped ? stamp : Lead{};
}

// What decide_mid_stream() makes of nearly every router's packet: its best lead is a gate that answers polls directly.
// For any other packet the verdict has no next hop.
template <typename View>
HOVER_INLINE Verdict follow_plain_evidence(const View& view, FlowHash hash, uint32_t echo, const Numbers& numbers) {
  const Lead lead = best_lead(view, hash, echo, numbers);
  if (!lead || lead.needs_lookup()) return {};
  const Route route = view.tables().route(lead.backend);
  return route.silent || route.detour ? Verdict{}
                                      : forward(view.tables(), lead.backend, {route.next_hop}, lead.evidence);
}

// A bounce comes to the last balancer on the way, whose entry may be newer than the first one's. A stamp is still
// tried if its gate can answer no lookup, since its programs may be running. No packet can go round for ever: the entry
// is followed only to a gate that would bounce it back here, and such a stamp comes last.
template <typename View>
HOVER_INLINE Lead lead_after_bounce(const View& view, const Arrival& arrival, const Label& label) {
  const Tables& tables = view.tables();
  const BackendId named = Stamp::read(arrival.packet.timestamp_echo, arrival.hash).backend;
  if (carries_stamp(tables, arrival) && tables.route(named).silent)
    return label.evidence == Evidence::tracked && label.backend != named ? Lead{named, Evidence::stamp} : Lead{};
  const Numbers numbers = Numbers::of(arrival.packet);
  const Tracked entry = find_tracked(view, arrival.hash, numbers);
  if (!entry.is_evidence_for(numbers) || entry.backend() == label.backend || tables.route(entry.backend()).detour)
    return {};
  return {entry.backend(), Evidence::tracked};
}

template <typename View>
HOVER_INLINE Verdict decide_mid_stream(const View& view, const Arrival& arrival, const Label& label) {
  const Packet& packet = arrival.packet;
  const Lead lead = arrival.bounced ? lead_after_bounce(view, arrival, label)
                                    : best_lead(view, arrival.hash, packet.timestamp_echo, Numbers::of(packet));
  // A fake would have to guess the entry's hash and sequence number, so a flood cannot come this way.
  if (lead.needs_lookup()) return {.slow_task = SlowTask::reserved_lookup};
  const Route route = lead ? view.tables().route(lead.backend) : Route{};
  // The entry may be of the 5-tuple's last connection, and a silent gate might not bounce the new one's segment.
  const bool may_be_new = !lead || (route.silent && lead.evidence == Evidence::tracked);
  const Verdict choice = may_be_new && !arrival.bounced ? answered_choice(view.tables(), arrival) : Verdict{};
  if (route.next_hop && (!choice.next_hop || choice.label.backend == lead.backend))
    return follow(view, lead.backend, route, lead.evidence);
  // A rebooted gate may claim nothing. Only evidence gets a packet as far as a bounce, so a flood cannot come this way.
  if (arrival.bounced) return {.slow_task = SlowTask::reserved_lookup};
  const ClaimCell claim = view.find_claim(arrival.hash);
  // A segment that answers a cookie may be of a new connection, whatever else it fits.
  if (!lead && bool{claim} != bool{choice.next_hop}) {
    const Verdict verdict = claim ? follow_claim(view, arrival, claim) : follow_cookie(view, arrival, choice);
    if (verdict.next_hop) return verdict;
  }
  return ask_for_lookup(view, arrival, bool{claim});
}

// A gate's probe goes back to the gate whose stamp it echoes, even while stamps are off. It never draws a lookup.
HOVER_INLINE Verdict return_reply_probe(const Tables& tables, const Arrival& arrival) {
  const uint32_t echo = arrival.packet.timestamp_echo;
  const BackendId gate = Stamp::read(echo, arrival.hash).backend;
  const Route route = tables.route(gate);
  if (arrival.bounced || !Stamp::is_one(echo, arrival.hash) || !route.next_hop) return Verdict::drop(Drop::no_owner);
  return forward(tables, gate, route, Evidence::stamp);
}

// Turns a verdict that asks for a lookup to the flow's deputy, if there is one. Only a router's packet is handed over,
// so none goes round. It is no part of decide_arrival(), where the verifier would check it for every way to a verdict.
HOVER_INLINE void hand_to_deputy(const Tables& tables, FlowHash hash, const Label& label, Verdict& verdict) {
  if (verdict.slow_task == SlowTask::none || verdict.slow_task > SlowTask::best_effort_lookup ||
      label.leg != Leg::to_gate)
    return;
  const Ipv4 deputy = tables.deputies.of(hash);
  if (!deputy) return;
  verdict.next_hop = deputy;
  verdict.label.leg = Leg::fragment;
  verdict.slow_task = SlowTask::none;
}

}  // namespace hover
