// Where a SYN goes: to the table's choice, unless another gate may have answered a copy of it.
#pragma once

#include "packet/balancer/placement/choice.hpp"
#include "packet/balancer/tcp/stream.hpp"

namespace hover {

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

}  // namespace hover
