// The backend that the Maglev table chooses for a new connection.
#pragma once

#include "packet/balancer/verdict.hpp"

namespace hover {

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

}  // namespace hover
