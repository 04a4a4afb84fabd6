// Where a SYN goes: to the table's choice, unless another gate may have answered a copy of it.
#pragma once

#include "packet/balancer/placement/former.hpp"
#include "packet/balancer/tcp/stream.hpp"

namespace hover {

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
  return view.tables().moves.is_spreading() || claims_bucket(view, hash, gate);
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
HOVER_INLINE bool follows_loss(const Tables& tables, const FlowHash& hash, const RecentTable& table, uint32_t placed) {
#pragma GCC unroll 1
  for (uint32_t attempt = 0; attempt < table_attempts; advance(attempt)) {
    const RecentTable::Slot slot = table.slot_for(tables, hash, attempt);
#pragma GCC unroll 2
    for (uint32_t moves_ago = 0; moves_ago < Moves::former_gates; ++moves_ago) {
      const Moves::Former former = tables.moves.of_slot(slot.marks, moves_ago);
      if (!former.is_recent) break;
      if (is_or_was_in(tables, table.door, former.gate) && was_just_lost(tables, former.gate)) return true;
    }
    if (index_of(slot.gate) == placed) return false;
    if (was_just_lost(tables, slot.gate)) return true;
    if (tables.is_open(table.door, slot.gate)) return false;
  }
  return false;
}

// Where a SYN's earlier copies may have gone, if they came by another balancer. It is offered to those gates in the
// order of their ids, as each bounces it, so nothing need be remembered in between. The table's choice comes last.
struct Trail {
  static constexpr uint16_t nobody = max_backends;

  uint16_t placed = nobody;  // The table's choice.
  uint16_t next = nobody;    // The gate whose turn it is.
  bool is_whole = true;      // Or else it may have gone by a standby list.
  bool follows_loss = false;

  HOVER_INLINE static Trail before(const Verdict& placed) {
    return {placed.next_hop ? static_cast<uint16_t>(index_of(placed.label.backend)) : nobody};
  }

  [[nodiscard]] HOVER_INLINE bool would_take(const Tables& tables, const Arrival& syn, BackendId gate) const {
    if (index_of(gate) < syn.next_claimant || index_of(gate) >= next || index_of(gate) == placed) return false;
    const Route route = tables.route(gate);
    return route.next_hop && !route.silent;
  }
};

template <typename View>
HOVER_INLINE void add_former_gates(const View& view, const Arrival& syn, const RecentTable& table, Trail& trail) {
  const bool is_whole =
      for_each_recent_choice(view.tables(), syn.hash, table, [&](BackendId gate) __attribute__((always_inline)) {
        if (trail.would_take(view.tables(), syn, gate) && may_have_answered(view, syn.hash, gate))
          trail.next = index_of(gate);
      });
  if (!is_whole) trail.is_whole = false;
}

// XDP's view has its own version, which does the same in parts that are verified apart.
inline Trail retrace(const TableView& view, const Arrival& syn, const Verdict& placed) {
  Trail trail = Trail::before(placed);
  for_each_recent_table(view.tables(), syn, [&](const RecentTable& table) {
    add_former_gates(view, syn, table, trail);
    trail.follows_loss = trail.follows_loss || follows_loss(view.tables(), syn.hash, table, trail.placed);
  });
  return trail;
}

// Sends a SYN to a gate that is to take it only if it knows it already.
HOVER_INLINE Verdict note_offered(Tables& tables, const Arrival& syn, BackendId gate) {
  tables.recent_syns.add(syn.hash, syn.packet.seq, gate, true);
  return forward(tables, gate, tables.route(gate), Evidence::tracked);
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

// Whether the balancer that sent a copy to the lost gate may be gone, so that the SYN must wait. One gate after another
// may be lost, so its first wait is noted, under a name of its own. After 3.6 s the peers' word is enough.
HOVER_INLINE bool must_wait_for_loss(Tables& tables, const Arrival& arrival) {
  if (!tables.moves.is_rehashing()) return false;
  const FlowHash name{~arrival.hash.bits};
  const RecentSyns::Memory first = tables.recent_syns.find(name, arrival.packet.seq);
  if (first.is_known) return first.is_recent;
  tables.recent_syns.add(name, arrival.packet.seq, {});
  return true;
}

// Has the peers asked whether they sent a copy to the lost gate.
template <typename View>
HOVER_INLINE Verdict seek_copy(const View& view, const Arrival& arrival) {
  if (must_wait_for_loss(view.tables(), arrival) || !view.credits(arrival.to.service).sought_syns.spend())
    return Verdict::drop(Drop::out_of_order);
  return {.slow_task = SlowTask::claimed_syn};
}

// Only the control thread knows which gates claim a hash. A SYN that it has no time for goes without those offers.
template <typename View>
HOVER_INLINE bool may_ask_for_claimants(const View& view, const Arrival& arrival) {
  Credits& credits = view.credits(arrival.to.service);
  return (arrival.bounced && credits.roaming_syns.spend()) || credits.claimed_syns.spend();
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
  return note_offered(tables, arrival, gate);
}

// A client that still dials so long after a gate got its SYN is offered to no former choice. Nor is it to a claimant
// that has kept its offer: a late copy does not keep coming, but a new client does if it cannot hear that socket's
// challenge.
template <typename View>
HOVER_INLINE bool is_past_offers(const View& view, const Arrival& arrival, const RecentSyns::Memory& last) {
  return last.is_known && !last.is_recent && (last.was_offered || !may_be_claimed(view, arrival.hash));
}

// XDP's view has its own version, which spares the verifier.
inline Verdict afresh(const TableView& /*view*/, const Verdict& verdict) { return verdict; }

// For a SYN that has had its offers. If its place has moved, a peer may have had a copy answered by another table.
template <typename View>
HOVER_INLINE Verdict place_insistent(const View& view, const Arrival& arrival, const Verdict& placed, bool has_moved) {
  if (has_moved && view.tables().moves.has_peers() && view.credits(arrival.to.service).sought_syns.spend())
    return {.slow_task = SlowTask::claimed_syn};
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
  const bool is_claimed = may_be_claimed(view, arrival.hash);
  if (is_claimed) outdate_tracked(view, arrival.hash, arrival.packet.seq);
  if (label.leg == Leg::bounce) return note_placed(view, arrival, placed);
  const bool insists = is_past_offers(view, arrival, last);
  const bool may_be_copy = insists || !last.is_known || last.was_offered;
  const Trail trail = may_be_copy ? retrace(view, arrival, placed) : Trail{};
  const bool has_moved = trail.next != Trail::nobody;
  const bool is_in_doubt =
      may_be_copy && (tables.moves.is_new() || (!trail.is_whole && tables.moves.has_reopened(arrival.to.door.pool)));
  if (insists) return place_insistent(view, arrival, placed, has_moved || trail.follows_loss || is_in_doubt);
  if (trail.follows_loss && may_be_peers(last, arrival) && (tables.moves.has_peers() || tables.moves.is_rehashing()))
    return seek_copy(view, arrival);
  if ((is_claimed || is_in_doubt) && may_ask_for_claimants(view, arrival)) return {.slow_task = SlowTask::claimed_syn};
  if (has_moved) return note_offered(tables, arrival, backend_id(trail.next));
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
  if (may_be_claimed(view, arrival.hash) || tables.recent_syns.find(arrival.hash, arrival.packet.seq).is_known ||
      tables.moves.touches(Moves::slot_for(door.pool, slot), gate) || tables.moves.is_new() ||
      tables.moves.has_shifted(arrival.to)) {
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
