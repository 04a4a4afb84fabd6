// Retraces where a flow would have been placed in the last seconds, when the table, the split or health was different.
#pragma once

#include "packet/balancer/placement/choice.hpp"

namespace hover {

// The attempts of a first round that use the table. The last uses the standby list.
inline constexpr uint32_t table_attempts = attempts_per_round - 1;

// Steps a loop's counter. The compiler would otherwise test it first, which makes a jump that Linux 6.1 refuses.
HOVER_INLINE void advance(uint32_t& counter) {
  ++counter;
  asm volatile("" : "+r"(counter));
}

// A table that may have placed a flow in the last seconds, and the door of its pool at which the flow came.
struct RecentTable {
  DoorIndex door;
  Stretch slots;  // Counted through all the buffers.

  struct Slot {
    BackendId gate = {};
    uint32_t marks = 0;  // For Moves::of_slot().
  };
  [[nodiscard]] HOVER_INLINE Slot slot_for(const Tables& tables, FlowHash hash, uint32_t attempt) const {
    const uint32_t slot = scale(bits_for_attempt(tables, hash, attempt), slots.size);
    const auto* all = reinterpret_cast<const Shared<BackendId>*>(tables.maglev);
    return {all[bounded(slots.first + slot, sizeof tables.maglev / sizeof *all)].get(),
            Moves::slot_for(door.pool, slot)};
  }
};

// Calls `visit(table)` for each, of the flow's pool and of any other that it has lately drawn.
template <typename Visit>
HOVER_INLINE void for_each_recent_table(const Tables& tables, const Arrival& arrival, Visit visit) {
  const Moves& moves = tables.moves;
  if (!moves.any()) return;
#pragma GCC unroll 1
  for (uint32_t doors_ago = 0; doors_ago <= Moves::former_doors; advance(doors_ago)) {
    DoorIndex door = arrival.to.door;
    if (doors_ago != 0) {
      const Moves::Entry entry = moves.former_door(arrival.to.entrance, doors_ago - 1);
      if (!entry.is_recent) break;
      const FormerDoor former = FormerDoor::unpack(entry.what);
      if (!former.has(Split::lot_of(arrival.hash))) continue;
      door = former.door;
    }
#pragma GCC unroll 1
    for (uint32_t sizes_ago = 0; sizes_ago <= Moves::former_tables; advance(sizes_ago)) {
      const LiveTable live = LiveTable::unpack(tables.live_table.get());
      Stretch slots = tables.slots_of(door.pool, live);
      if (sizes_ago != 0) {
        const Moves::Entry entry = moves.former_table(door.pool, sizes_ago - 1);
        if (!entry.is_recent) break;
        slots = Stretch::unpack_short(entry.what);
      }
      slots.first += (sizes_ago == 0 ? live.buffer : Tables::retired_buffer) * Tables::all_slots;
      if (slots.size != 0) visit(RecentTable{door, slots});
    }
  }
}

HOVER_INLINE bool is_or_was_in(const Tables& tables, const DoorIndex& door, BackendId gate) {
  return tables.is_in(door.pool, gate) || tables.moves.has_changed_pool(gate);
}

HOVER_INLINE bool may_have_been_shut(const Tables& tables, const DoorIndex& door, BackendId gate) {
  return !tables.is_open(door, gate) || tables.moves.has_changed_door(gate, door);
}

// Calls `visit(gate)` for each gate that the table may have chosen for the flow, and perhaps twice. Returns false if
// the flow may have gone by the standby list.
template <typename Visit>
HOVER_INLINE bool for_each_recent_choice(const Tables& tables, const FlowHash& hash, const RecentTable& table,
                                         Visit visit) {
  const DoorIndex& door = table.door;
#pragma GCC unroll 1
  for (uint32_t attempt = 0; attempt < table_attempts; advance(attempt)) {
    const RecentTable::Slot slot = table.slot_for(tables, hash, attempt);
    bool is_last = !may_have_been_shut(tables, door, slot.gate);
#pragma GCC unroll 2
    for (uint32_t moves_ago = 0; moves_ago < Moves::former_gates; ++moves_ago) {
      const Moves::Former former = tables.moves.of_slot(slot.marks, moves_ago);
      if (!former.is_recent) break;
      if (may_have_been_shut(tables, door, former.gate)) is_last = false;
      if (is_or_was_in(tables, door, former.gate)) visit(former.gate);
    }
    const bool was_open = tables.is_open(door, slot.gate) || tables.moves.has_changed_door(slot.gate, door);
    if (was_open && is_or_was_in(tables, door, slot.gate)) visit(slot.gate);
    if (is_last) return true;
  }
  return false;
}

}  // namespace hover
