// The one decision that a balancer makes for each packet. It makes no system call and allocates nothing, and the socket
// threads, XDP and the simulation all run this same code. The file builds upward to decide_datagram().
#pragma once

#include "packet/balancer/floods/screen.hpp"
#include "packet/balancer/paths/relay.hpp"
#include "packet/balancer/tables.hpp"
#include "packet/tcp/cookie.hpp"
#include "packet/tcp/offer.hpp"
#include "packet/tcp/stamp.hpp"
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

// The flows of an eighth of a patch fall back together. If a dead backend's scattered, each bucket would gain dozens of
// claimants. In larger groups they would put the shares of 10,000 backends over 10% off. In format 1 they do scatter,
// since every balancer must choose as 0.5.0's do.
HOVER_INLINE uint32_t bits_for_attempt(const Tables& tables, FlowHash hash, uint32_t attempt) {
  constexpr uint64_t within_group = ~uint64_t{0} >> (Claim::patch_bits + 3);
  if (attempt == 0) return hash.high();
  return remix((hash.bits & ~(within_group * (1 - tables.is_in_format_1.get()))) + attempt) >> 32;
}

// Under balancing by load many SYNs are passed on. They go to the slots beside their own, so that few gates claim each
// range of the hash.
HOVER_INLINE uint32_t first_slot_of_round(const Tables& tables, FlowHash hash, uint32_t round, uint32_t size) {
  if (tables.is_by_load.get() != 0) return (scale(hash.high(), size) ^ round) % size;
  return scale(bits_for_attempt(tables, hash, round * attempts_per_round), size);
}

// A SYN gets `syn_rounds` gates, unless it was promised another. Each round hashes into the table until it finds one
// that accepts, and ends with the standby list. `bounce` is the label that came back from the last round's gate, if
// there was one.
HOVER_INLINE Verdict place_syn(const Tables& tables, FlowHash hash, DoorIndex door, const Label& bounce = {}) {
  if (!door) return Verdict::drop(Drop::not_service);
  const uint32_t round = bounce.leg == Leg::bounce ? bounce.round() + 1 : 0;
  const LiveTable live = LiveTable::unpack(tables.live_table.get());
  const Stretch slots = tables.slots_of(door.pool, live);
  if (slots.size == 0 || (round >= syn_rounds && !bounce.may_be_passed_on())) return Verdict::drop(Drop::no_backend);
  // Only the standby list leaves full gates out. A SYN with no rounds to spare, as after a detour, goes there at once.
  const bool seeks_room =
      round >= first_plain_round || (round != 0 && !bounce.may_be_passed_on() && tables.may_lack_room.get() != 0);
  const uint32_t first_slot = first_slot_of_round(tables, hash, round, slots.size);
  for (uint32_t step = 0; step < attempts_per_round; ++step) {
    const uint32_t attempt = round * attempts_per_round + step;
    const uint32_t bits = bits_for_attempt(tables, hash, attempt);
    const uint32_t slot = step == 0 ? first_slot : scale(bits, slots.size);
    const bool last = step + 1 == attempts_per_round;
    const BackendId backend =
        last || seeks_room ? tables.on_standby(door, bits) : tables.in_slot(live.buffer, slots.first + slot);
    if (round != 0 && backend == bounce.backend && !last) continue;
    if (tables.is_open(door, backend)) {
      const Route route = tables.route(backend);
      if (!route.next_hop) break;  // It has just left the set.
      Verdict verdict = forward(live, backend, route, Evidence::table);
      verdict.label.attempt = attempt;
      return verdict;
    }
  }
  return Verdict::drop(Drop::no_backend);
}

HOVER_INLINE Verdict place_syn(const Tables& tables, const Arrival& arrival, const Label& bounce = {}) {
  return place_syn(tables, arrival.hash, arrival.to.door, bounce);
}

// The way that holds this flow's entry, if any does.
HOVER_INLINE uint64_t way_of(const TrackingBucket& bucket, FlowHash hash) {
  uint64_t place = 0;
  // No branch: a mispredicted one would wait for the cache miss before anything else could start.
  // If racing writers have left two entries, the first is the one that a lookup corrects.
  for (uint32_t way = TrackingBucket::ways; way-- > 0;) {
    uint64_t matches = static_cast<int64_t>(((bucket.words[way].get() ^ hash.bits) >> 32) - 1) >> 63;
    asm("" : "+r"(matches));  // Or the compiler sees a mask, and makes it a branch again.
    place ^= (place ^ way) & matches;
  }
  return bounded(place, TrackingBucket::ways);
}

// The entry for a segment, which it moves along as the connection does. A 5-tuple's next connection often begins near
// the last one's sequence number, so only the two numbers together tell them apart.
//
// An ACK can leap by a whole window, and a silent gate cannot confirm that in a lookup. So its entry is found with that
// much slack. Check Tracked::is_evidence_for() before following what this returns.
template <typename View>
HOVER_INLINE Tracked find_tracked(const View& view, FlowHash hash, const Numbers& numbers) {
  if (numbers.proof > Proof::seq) return {};
  TrackingBucket& bucket = bucket_of(view, hash);
  const uint64_t place = way_of(bucket, hash);
  const Tracked found = bucket.get(place);
  if (!found || found.hash_high() != hash.high() || !found.fits_seq(numbers.seq)) return {};
  if (numbers.proof == Proof::seq || !found.fits_ack(numbers.ack)) [[unlikely]] {
    if (!view.tables().route(found.backend()).silent) return {};
    return (numbers.proof == Proof::seq ? found.is_current() : found.may_leap_to(numbers.ack)) ? found : Tracked{};
  }
  if ((found.seq_steps_to(numbers.seq) > 0 || found.ack_steps_to(numbers.ack) > 0) && found.is_current()) [[unlikely]]
    bucket.replace(place, found, found.moved_to(numbers));
  return found;
}

// For a sign that the flow's connection near `seq` has ended. The sign may be a fake or a late copy, so the entry
// stays, and a live connection pays one lookup.
template <typename View>
HOVER_INLINE void outdate_tracked(const View& view, FlowHash hash, uint32_t seq) {
  TrackingBucket& bucket = bucket_of(view, hash);
  const uint64_t place = way_of(bucket, hash);
  const Tracked found = bucket.get(place);
  if (found.hash_high() == hash.high() && found.fits_seq(seq)) bucket.replace(place, found, found.outdated());
}

template <typename View>
HOVER_INLINE bool filter_holds(const View& view, FilterEntry entry) {
  return (filter_word_of(view, entry).get() & entry.mask) == entry.mask;
}

template <typename View>
HOVER_INLINE bool may_be_claimed(const View& view, Claim claim) {
  return filter_holds(view, FilterEntry::exact(claim));
}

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
    is_likely |= filter_holds(view, FilterEntry::whole_bucket({arrival.hash.high()}, gate)) ||
                 has_or_had_slot(view.tables(), arrival, gate);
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
HOVER_INLINE Verdict ask_for_lookup(const View& view, const Arrival& arrival) {
  Credits& credits = view.credits(arrival.to.service);
  view.tables().loads.strays.count(arrival.to.service, arrival.hash.low() + arrival.packet.seq);
  if (may_be_claimed(view, Claim::exact(arrival.hash.high()))) {
    if (outlasts_flood(view, credits, arrival.hash)) return {.slow_task = SlowTask::reserved_lookup};
  } else if (may_end_handshake(view, arrival)) {
    if (outlasts_flood(view, credits, arrival.hash) && credits.handshakes.spend())
      return {.slow_task = SlowTask::handshake_lookup};
  } else {
    (void)credits.calm.spend();
    // For its first moments a balancer has only outlines, which every packet fits.
    if (view.tables().is_unfiltered(arrival.hash)) [[unlikely]] {
      const bool again = view.tables().turned_away.comes_again(arrival.hash) && credits.early.spend();
      if (again || credits.passed_up.spend()) return {.slow_task = SlowTask::reserved_lookup};
    }
  }
  if (credits.best_effort.spend()) return {.slow_task = SlowTask::best_effort_lookup};
  return Verdict::drop(Drop::over_budget);
}

// Makes a tracking entry, unless that would push out one that a gate may claim.
template <typename View>
HOVER_INLINE bool track_if_room(const View& view, FlowHash hash, Tracked fresh) {
  TrackingBucket& bucket = bucket_of(view, hash);
  for (uint32_t way = 0; way < TrackingBucket::ways; ++way) {
    if (const Tracked old = bucket.get(way); !old || old.hash_high() == hash.high())
      return bucket.replace(way, old, fresh);
  }
  for (uint32_t way = 0; way < TrackingBucket::ways; ++way) {
    const Tracked old = bucket.get(way);
    if (!may_be_claimed(view, Claim::exact(old.hash_high()))) return bucket.replace(way, old, fresh);
  }
  return false;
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

// So a new client needs no lookup. But a fleet sees 2^26 segments, so a connection that some gate may claim is never
// taken for new.
template <typename View>
HOVER_INLINE Verdict follow_cookie(const View& view, const Arrival& arrival, Verdict choice) {
  if (may_be_claimed(view, Claim::exact(arrival.hash.high())) || view.tables().is_unfiltered(arrival.hash)) return {};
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
  if (choice.next_hop && !lead) {
    if (const Verdict verdict = follow_cookie(view, arrival, choice); verdict.next_hop) return verdict;
  }
  return ask_for_lookup(view, arrival);
}

// Sends a SYN to a gate that is to take it only if it knows it already. None if that gate would not bounce it.
HOVER_INLINE Verdict offer_syn(const Tables& tables, BackendId gate) {
  const Route route = tables.route(gate);
  return route.silent ? Verdict{} : forward(tables, gate, route, Evidence::tracked);
}

// The table's first choice may be asked to pass a SYN on, if it is over its share. With caps or balancing by load, each
// gate is left to judge that. It gets the SYN all the same, since it may have answered a copy. That is extra work,
// which an overloaded balancer does without.
template <typename View>
HOVER_INLINE Verdict mark_surplus(const View& view, const Arrival& arrival, Verdict placed) {
  if (view.tables().syn_sieve.is_shedding(arrival.to.service)) return placed;
  if (view.tables().may_lack_room.get() != 0 && view.credits(arrival.to.service).roaming_syns.spend())
    placed.label.let_pass_on();
  const auto draw = static_cast<uint8_t>(RecentSyns::name_of(arrival.hash, arrival.packet.seq).low());
  if (draw < view.tables().surplus[bounded(index_of(placed.label.backend), max_backends)].get() &&
      !placed.label.is_later_round() && view.credits(arrival.to.service).surplus_syns.spend()) [[unlikely]] {
    placed.label.evidence = Evidence::surplus;
  }
  return placed;
}

template <typename View>
HOVER_INLINE Verdict note_placed(const View& view, const Arrival& arrival, const Verdict& placed) {
  if (!placed.next_hop) return placed;
  view.tables().recent_syns.add(arrival.hash, arrival.packet.seq, placed.label.backend);
  return mark_surplus(view, arrival, placed);
}

// For a gate that was lately the choice for this flow's SYN. Once the change has spread, only one that claims its
// bucket can have answered it or passed it on.
template <typename View>
HOVER_INLINE bool may_have_answered(const View& view, const FlowHash& hash, BackendId gate) {
  return view.tables().moves.is_spreading() || filter_holds(view, FilterEntry::whole_bucket({hash.high()}, gate));
}

// How many of a SYN's attempts the packet path retraces to find where its first copy went, and how many use the table.
inline constexpr uint32_t recent_attempts = 3;
inline constexpr uint32_t table_attempts = attempts_per_round - 1;

HOVER_INLINE bool is_or_was_in(const Tables& tables, const DoorIndex& door, BackendId gate) {
  return tables.is_in(door.pool, gate) || tables.moves.has_changed_pool(gate);
}

HOVER_INLINE bool may_have_been_shut(const Tables& tables, const DoorIndex& door, BackendId gate) {
  return !tables.is_open(door, gate) || tables.moves.has_changed_door(gate, door);
}

// Calls `visit(gate)` for those of the door's pool that may have answered this flow's SYN in the last seconds, when the
// table or their health was different. Returns false if it may have gone to one that so many attempts do not reach.
template <uint32_t attempts, typename View, typename Visit>
HOVER_INLINE bool for_each_recent_choice(const View& view, const FlowHash& hash, const DoorIndex& door, Visit visit) {
  const Tables& tables = view.tables();
  if (!tables.moves.any()) return true;
  const auto consider = [&](BackendId gate) __attribute__((always_inline)) {
    if (!is_or_was_in(tables, door, gate)) return;
    if (may_have_answered(view, hash, gate)) visit(gate);
  };
#pragma GCC unroll 1
  for (uint32_t attempt = 0; attempt < attempts; ++attempt) {
    // Whatever lasts from one attempt to the next takes up BPF's small stack.
    const LiveTable live = LiveTable::unpack(tables.live_table.get());
    const Stretch slots = tables.slots_of(door.pool, live);
    if (slots.size == 0) return true;
    const uint32_t slot = scale(bits_for_attempt(tables, hash, attempt), slots.size);
    const BackendId gate = tables.in_slot(live.buffer, slots.first + slot);
    const Moves::Former former = tables.moves.of_slot(Moves::slot_for(door.pool, slot), 0);
    const Moves::Former earlier = tables.moves.of_slot(Moves::slot_for(door.pool, slot), 1);
    const bool has_changed = tables.moves.has_changed_door(gate, door);
    const bool is_open = tables.is_open(door, gate);
    if (former.is_recent) consider(former.gate);
    if (earlier.is_recent) consider(earlier.gate);
    if (is_open || has_changed) consider(gate);
    if (is_open && !has_changed && !(former.is_recent && may_have_been_shut(tables, door, former.gate)) &&
        !(earlier.is_recent && may_have_been_shut(tables, door, earlier.gate))) {
      return true;
    }
  }
  return false;
}

template <typename View>
HOVER_INLINE bool may_have_moved(const View& view, const Arrival& arrival, const Verdict& placed) {
  bool found = view.tables().moves.has_shifted(arrival.to, arrival.hash);
  const bool are_all = for_each_recent_choice<recent_attempts>(
      view, arrival.hash, arrival.to.door, [&](BackendId gate) __attribute__((always_inline)) {
        found |= gate != placed.label.backend && offer_syn(view.tables(), gate).next_hop;
      });
  return found || (!are_all && view.tables().moves.has_reopened(arrival.to.door.pool));
}

// Whether a gate that may have answered a SYN can no longer be left to deal with its copy: it is silent, has left the
// set, or would answer although it is draining.
HOVER_INLINE bool is_lost_to_syns(const Tables& tables, BackendId gate) {
  const Route route = tables.route(gate);
  return route.silent || !route.next_hop || tables.ignores_drain[bounded(index_of(gate), max_backends)].get();
}

// The same, so lately that a client may still be waiting for an answer that it gave before. A client with a round trip
// of 3 s sends its last copy after just over 2 s, and finding a gate silent has used up some of that.
HOVER_INLINE bool was_just_lost(const Tables& tables, BackendId gate) {
  return is_lost_to_syns(tables, gate) &&
         tables.moves.has_changed_doors_within(gate, tables.route(gate).silent ? 2'125 : 2'625);
}

// Whether only a peer can know of a gate's answer to this SYN.
HOVER_INLINE bool may_be_peers(const RecentSyns::Memory& last, const Arrival& arrival) {
  return !last.is_known || (last.was_offered && !arrival.bounced);
}

// Whether a gate that would have had this flow's SYN has just been lost, and may have answered a copy that came by
// another balancer. None beyond the first open one is waited for, or the waits of a bad minute would add up.
template <uint32_t attempts>
HOVER_INLINE bool follows_loss(const Tables& tables, const FlowHash& hash, const DoorIndex& door,
                               const Verdict& placed) {
  if (!tables.moves.any()) return false;
#pragma GCC unroll 1
  for (uint32_t attempt = 0; attempt < attempts; ++attempt) {
    const LiveTable live = LiveTable::unpack(tables.live_table.get());
    const Stretch slots = tables.slots_of(door.pool, live);
    const uint32_t slot = scale(bits_for_attempt(tables, hash, attempt), slots.size);
    if (slots.size == 0) return false;
#pragma GCC unroll 1
    for (uint32_t moves_ago = 0; moves_ago < 2; ++moves_ago) {
      const Moves::Former former = tables.moves.of_slot(Moves::slot_for(door.pool, slot), moves_ago);
      if (former.is_recent && is_or_was_in(tables, door, former.gate) && was_just_lost(tables, former.gate))
        return true;
    }
    const BackendId gate = tables.in_slot(live.buffer, slots.first + slot);
    if (placed.next_hop && gate == placed.label.backend) return false;
    if (was_just_lost(tables, gate)) return true;
    if (tables.is_open(door, gate)) return false;
  }
  return false;
}

// Whether a SYN's copy must wait, if it cannot go to the gate that had it before. A gate that was only offered the SYN
// can have answered it only if an earlier copy came by another balancer.
HOVER_INLINE bool awaits_answer(const Tables& tables, const RecentSyns::Memory& last) {
  return last.is_awaited && (!last.was_offered || tables.moves.is_rehashing());
}

// For a SYN that this balancer has lately sent to a gate. Unless the verdict forwards or drops it, it is placed anew.
template <typename View>
HOVER_INLINE Verdict follow_last_copy(const View& view, const Arrival& arrival, const RecentSyns::Memory& last,
                                      const Verdict& placed) {
  Tables& tables = view.tables();
  if (placed.next_hop && last.gate == placed.label.backend) return note_placed(view, arrival, placed);
  if (is_lost_to_syns(tables, last.gate))
    return awaits_answer(tables, last) ? Verdict::drop(Drop::out_of_order) : Verdict{};
  if (!last.was_offered && tables.is_open(arrival.to.door, last.gate))
    tables.recent_syns.add(arrival.hash, arrival.packet.seq, last.gate);
  return forward(tables, last.gate, tables.route(last.gate), Evidence::tracked);
}

// Has the peers asked whether they sent a copy to the lost gate. If the one that did may be gone, the SYN waits.
template <typename View>
HOVER_INLINE Verdict seek_copy(const View& view, const Arrival& arrival) {
  if (view.tables().moves.is_rehashing() || !view.credits(arrival.to.service).sought_syns.spend())
    return Verdict::drop(Drop::out_of_order);
  return {.slow_task = SlowTask::claimed_syn};
}

// Unless the verdict refers or drops the SYN, it goes without offers. While they stay short, a SYN whose place has
// moved must come twice to get them, which a client's does and most fakes do not. One that has had an offer has paid
// already.
template <typename View>
HOVER_INLINE Verdict ask_for_offers(const View& view, const Arrival& arrival, bool has_moved) {
  Credits& credits = view.credits(arrival.to.service);
  const Verdict referral{.slow_task = SlowTask::claimed_syn};
  if ((arrival.bounced && credits.roaming_syns.spend()) || credits.claimed_syns.spend()) return referral;
  if (!has_moved || arrival.bounced) return {};
  if (credits.passed_up.spend()) return referral;
  if (!credits.lacks_offers.get()) return {};
  if (!view.tables().turned_away.comes_again(arrival.hash)) return Verdict::drop(Drop::over_budget);
  return credits.sought_syns.spend() ? referral : Verdict{};
}

// A SYN that is placed on a dead gate must wait out that gate's answer. So one that may be dead is first offered the
// SYN, and gets it for good once it has bounced it. Only a client's first try runs the risk of those two extra hops.
template <typename View>
HOVER_INLINE Verdict place_warily(const View& view, const Arrival& arrival, const Verdict& placed) {
  Tables& tables = view.tables();
  const BackendId gate = placed.label.backend;
  if (!placed.next_hop || !tables.is_overdue[bounded(index_of(gate), max_backends)].get() ||
      tables.route(gate).silent || !view.credits(arrival.to.service).surplus_syns.spend()) {
    return note_placed(view, arrival, placed);
  }
  tables.recent_syns.add(arrival.hash, arrival.packet.seq, gate, true);
  return offer_syn(tables, gate);
}

// A client that still dials so long after a gate got its SYN is offered to no former choice. Nor is it to a claimant
// that has kept its offer: a late copy does not keep coming, but a new client does if it cannot hear that socket's
// challenge.
template <typename View>
HOVER_INLINE bool is_past_offers(const View& view, const Arrival& arrival, const RecentSyns::Memory& last) {
  return last.is_known && !last.is_recent &&
         (last.was_offered || !may_be_claimed(view, Claim::exact(arrival.hash.high())));
}

// XDP's view has its own version, which spares the verifier.
inline Verdict afresh(const TableView& /*view*/, const Verdict& verdict) { return verdict; }

// For a SYN that has had its offers. If its place has moved, a peer may have had a copy answered by another table.
template <typename View>
HOVER_INLINE Verdict place_insistent(const View& view, const Arrival& arrival, const Verdict& placed, bool has_moved) {
  if (has_moved && view.credits(arrival.to.service).sought_syns.spend()) return {.slow_task = SlowTask::claimed_syn};
  return note_placed(view, arrival, placed);
}

// If two gates answer copies of one SYN, a NAT follows the second answer and the client the first. So a SYN is offered
// to the gate that had it before, or else to those that claim its 5-tuple or were lately the table's choice for it,
// before the table places it. If that gate is lost, the SYN waits (journal/syn-copies.md).
template <typename View>
HOVER_INLINE Verdict decide_syn(const View& view, const Arrival& arrival, Label label) {
  Tables& tables = view.tables();
  const bool is_fresh = label.leg != Leg::bounce;
  if (label.evidence == Evidence::tracked) label.leg = Leg::to_gate;  // An offer uses up no round.
  const Verdict& placed = afresh(view, place_syn(tables, arrival, label));
  if (placed.reason == Drop::not_service) return placed;
  const RecentSyns::Memory last = tables.recent_syns.find(arrival.hash, arrival.packet.seq);
  if (is_fresh && last.is_recent) {
    if (const Verdict verdict = follow_last_copy(view, arrival, last, placed); verdict.fate() != Fate::held)
      return verdict;
  }
  const bool is_claimed = may_be_claimed(view, Claim::exact(arrival.hash.high()));
  if (is_claimed) outdate_tracked(view, arrival.hash, arrival.packet.seq);
  if (label.leg == Leg::bounce) return note_placed(view, arrival, placed);
  const bool insists = is_past_offers(view, arrival, last);
  const bool is_lost = (insists || may_be_peers(last, arrival)) &&
                       follows_loss<recent_attempts>(tables, arrival.hash, arrival.to.door, placed);
  if (is_lost && !insists) return seek_copy(view, arrival);
  const bool may_be_copy = insists || !last.is_known || last.was_offered;
  const bool has_moved = is_lost || (may_be_copy && may_have_moved(view, arrival, placed));
  const bool is_in_doubt = has_moved || (may_be_copy && tables.moves.is_new());
  if (insists) return place_insistent(view, arrival, placed, is_in_doubt);
  if (is_claimed || is_in_doubt) {
    if (const Verdict verdict = ask_for_offers(view, arrival, has_moved);
        verdict.slow_task != SlowTask::none || verdict.reason != Drop::none)
      return verdict;
  }
  return last.is_known || arrival.bounced ? note_placed(view, arrival, placed) : place_warily(view, arrival, placed);
}

// What decide_syn() makes of nearly every router's SYN: the table's first choice is open, and no other gate can have
// seen it. For any other SYN the verdict has no next hop, and nothing has been changed.
template <typename View>
HOVER_INLINE Verdict place_new_syn(const View& view, const Arrival& arrival) {
  const Tables& tables = view.tables();
  const DoorIndex door = arrival.to.door;
  const LiveTable live = LiveTable::unpack(tables.live_table.get());
  const Stretch slots = tables.slots_of(door.pool, live);
  if (!door || slots.size == 0) return {};
  // These reads all miss the cache. Side by side, they wait together.
  const uint32_t slot = scale(arrival.hash.high(), slots.size);
  const BackendId gate = tables.in_slot(live.buffer, slots.first + slot);
  if (may_be_claimed(view, Claim::exact(arrival.hash.high())) ||
      tables.recent_syns.find(arrival.hash, arrival.packet.seq).is_known ||
      tables.moves.touches(Moves::slot_for(door.pool, slot), gate) || tables.moves.is_new() ||
      tables.moves.has_shifted(arrival.to, arrival.hash)) {
    return {};
  }
  const Route route = tables.route(gate);
  if (!route.next_hop || !tables.is_open(door, gate) || tables.is_overdue[bounded(index_of(gate), max_backends)].get())
    return {};
  return note_placed(view, arrival, forward(live, gate, route, Evidence::table));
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

// For a SYN that a peer sends by a detour. A gate bounces it to this balancer, which places it from then on. So only
// this one knows where a copy must go. Unless the verdict forwards or drops it, the SYN goes on by the changed `label`.
HOVER_INLINE Verdict relay_syn(Tables& tables, const Arrival& arrival, Label& label) {
  const RecentSyns::Memory last = tables.recent_syns.find(arrival.hash, arrival.packet.seq);
  const Route route = tables.route(last.gate);
  if (is_lost_to_syns(tables, last.gate) && awaits_answer(tables, last)) return Verdict::drop(Drop::out_of_order);
  // A peer that was paused or starved may not know that the gate is silent, so a new SYN counts as bounced.
  if (tables.route(label.backend).silent) return label.leg = Leg::bounce, Verdict{};
  if (!last.is_recent || route.silent || (last.gate == label.backend && label.evidence != Evidence::tracked)) {
    tables.recent_syns.add(arrival.hash, arrival.packet.seq, label.backend, label.evidence == Evidence::tracked);
  } else if (last.gate != label.backend && !route.detour) {
    return forward(tables, last.gate, route, Evidence::tracked);
  }
  // The gates that have passed it on for the peer would drop it now, so this one is not invited to.
  label.attempt %= Label::pass_on_bit;
  if (label.evidence == Evidence::surplus) label.evidence = Evidence::table;
  return {};
}

// Decides a parsed packet that came by `label`'s leg. One from a router has the default label.
template <typename View>
HOVER_INLINE Verdict decide_arrival(const View& view, const Arrival& arrival, Label label) {
  const Packet& packet = arrival.packet;
  const bool opens = packet.opens();  // Read once, so that a caller which knows it gets only the code for that case.
  if (packet.kind == PacketKind::fragment) {
    const uint64_t sender = packet.source.is_ipv4() ? packet.source.tail : packet.source.head;
    const uint64_t share = bounded(remix(sender ^ view.tables().key.first) % Credits::sources, Credits::sources);
    Credits& credits = view.credits();
    if (!credits.fragments_by_source[share].spend() && !credits.fragments.spend() &&
        !credits.fragments_by_address[bounded(packet.called % Credits::addresses, Credits::addresses)].spend()) {
      return Verdict::drop(Drop::over_budget);
    }
    return {.slow_task = label.leg == Leg::fragment ? SlowTask::gather_fragment : SlowTask::route_fragment};
  }
  if (label.leg == Leg::detour && opens) {
    if (const Verdict verdict = relay_syn(view.tables(), arrival, label); verdict.fate() != Fate::held) return verdict;
  }
  if (label.leg == Leg::detour) {
    const Route route = view.tables().route(label.backend);
    if (!route.next_hop || route.detour) return Verdict::drop(Drop::no_backend);  // One hop at most.
    label.leg = Leg::to_gate;
    return {route.next_hop, label};
  }
  if (opens) return decide_syn(view, arrival, label);
  // An ICMP error quotes the server's sequence number, which only the gate can check.
  if (packet.kind == PacketKind::too_big) return ask_for_lookup(view, arrival);
  if (RouterProbes::is_one(packet)) {
    view.tables().router_probes.note(packet);
    return Verdict::drop(Drop::probe);
  }
  if (is_reply_probe(packet)) return return_reply_probe(view.tables(), arrival);
  return decide_mid_stream(view, arrival, label);
}

// A packet is screened once, as it comes from a router. A block that is older than a service may cover its probes.
HOVER_INLINE bool is_screened(const Packet& packet, const Label& label) {
  return label.leg == Leg::to_gate && !is_reply_probe(packet);
}

// Who sent the packet that begins at `ip`. An ICMP error's `source` is the client that it quotes, and both are
// screened.
HOVER_INLINE Address sender_of(const uint8_t* ip, const uint8_t* end, const Packet& packet) {
  if (packet.kind != PacketKind::too_big || ip + 24 > end) return packet.source;
  return packet.destination.is_ipv4() ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8);
}

// Decides the bare IP packet in [begin, end), and fills in `arrival`.
template <typename View>
[[nodiscard]] HOVER_INLINE Verdict decide_packet(const View& view, const uint8_t* begin, const uint8_t* end,
                                                 Arrival& arrival, const Label& label = {}, const Screen& screen = {}) {
  const Drop fault = parse(begin, end, arrival.packet, Seek::except_in_syns);
  if (fault != Drop::none) return Verdict::drop(fault);
  if (!arrival.recognise(view.tables())) return Verdict::drop(Drop::not_service);
  if (const Packet& packet = arrival.packet; is_screened(packet, label)) {
    Drop reason = screen.judge(view.tables().key, packet.source, packet.opens());
    if (reason == Drop::none && packet.kind == PacketKind::too_big)
      reason = screen.judge(view.tables().key, sender_of(begin, end, packet), false);
    if (reason != Drop::none) return Verdict::drop(reason);
  }
  arrival.complete(view.tables().key, label);
  arrival.direct(view.tables());
  Verdict verdict = decide_arrival(view, arrival, label);
  hand_to_deputy(view.tables(), arrival.hash, label, verdict);
  return verdict;
}

// Checks a datagram that `source` sent to the data port: a router's bare packet, or a peer's or gate's labelled one.
[[nodiscard]] HOVER_INLINE Drop open_datagram(const Tables& tables, Ipv4 source, const uint8_t* begin,
                                              const uint8_t* end, Label& label, uint32_t& packet_at) {
  if (begin + 1 > end) return Drop::truncated;
  if (is_labelled(*begin) && *begin != control_format) {
    if (const Drop fault = read_label(begin, end, label); fault != Drop::none) return fault;
    if (label.leg == Leg::to_gate) return Drop::bad_tunnel;
    packet_at += label_size;
  }
  if (*begin == control_format && tables.is_deaf.get() != 0) return Drop::none;  // Its MAC is checked later.
  const bool is_from_gate = label.leg == Leg::bounce || label.leg == Leg::reply;
  const bool trusted = is_from_gate ? tables.route(label.backend).next_hop == source : tables.trusted.contains(source);
  return trusted ? Drop::none : Drop::untrusted_source;
}

template <typename View>
[[nodiscard]] HOVER_INLINE Verdict decide_datagram(const View& view, Ipv4 source, const uint8_t* begin,
                                                   const uint8_t* end, Arrival& arrival, const Screen& screen = {}) {
  Label label;
  const Drop fault = open_datagram(view.tables(), source, begin, end, label, arrival.packet_at);
  if (fault != Drop::none) return Verdict::drop(fault);
  if (*begin == control_format) {
    arrival.packet.source = Address::of(source);
    arrival.packet.length = end - begin;
    return {.slow_task = SlowTask::message};
  }
  if (label.leg == Leg::reply) {
    const Drop reason = parse_reply(view.tables(), begin + arrival.packet_at, end, arrival.packet);
    if (reason != Drop::none) return Verdict::drop(reason);
    arrival.hash = hash_flow(view.tables().key, arrival.packet.outbound_flow());
    return {.slow_task = SlowTask::relay_reply};
  }
  return decide_packet(view, begin + arrival.packet_at, end, arrival, label, screen);
}

}  // namespace hover
