// What has lately changed in where a balancer sends SYNs. Every balancer sees the same changes, so one that gets only
// the copy of a SYN can tell where the first may have gone.
#pragma once

#include "packet/balancer/placement/doors.hpp"

namespace hover {

// The unit in which a balancer dates SYNs and changes. It is fine enough to end a wait between two tries of a client.
inline constexpr uint32_t beat_ms = 125;

// In zeroed memory nothing has changed.
class Moves {
 public:
  static constexpr uint32_t max_slots = 1U << 20;

  using Mark = uint32_t;  // | the beat at which it ends: 18 | backend: 14 |

  // The gate that a slot of the Maglev table was taken from.
  struct Former {
    BackendId gate = {};
    bool is_recent = false;
  };

  // Pools share the marks, so a slot's may be of another pool's gate.
  HOVER_INLINE static uint32_t slot_for(uint32_t pool, uint32_t slot) {
    return ((pool * 0x9e3779b1U >> 12) + slot) % max_slots;
  }

  // A bit for each 32nd part of a split's lots that those from `first` to just before `end` touch.
  static uint32_t ranges_of(uint32_t first, uint32_t end) {
    return (uint64_t{2} << (end - 1) / lots_per_range) - (uint64_t{1} << first / lots_per_range);
  }

  [[nodiscard]] HOVER_INLINE bool is_recent(Mark mark) const { return mark != 0 && beats_left(mark) <= recent_beats; }
  [[nodiscard]] HOVER_INLINE bool any() const { return is_recent(latest_.get()); }
  // Whether some balancer may not know of the latest change yet, or this one of the SYNs answered before it.
  [[nodiscard]] HOVER_INLINE bool is_spreading() const { return is_spreading_.get(); }
  // Of a slot's last move, or with `moves_ago` 1 of the move before.
  [[nodiscard]] HOVER_INLINE Former of_slot(uint32_t slot, uint32_t moves_ago) const {
    const uint32_t mark = slots_[bounded(slot, max_slots)].get() >> 32 * moves_ago;
    return {backend_id(mark), is_recent(mark)};
  }
  [[nodiscard]] HOVER_INLINE bool has_changed_doors(BackendId gate) const {
    return is_recent(doors_[bounded(index_of(gate), max_backends)].get());
  }
  [[nodiscard]] HOVER_INLINE bool has_changed_door(BackendId gate, DoorIndex door) const {
    const uint64_t word = doors_[bounded(index_of(gate), max_backends)].get();
    return (word >> 32 & door.bit()) != 0 && is_recent(word);
  }
  [[nodiscard]] HOVER_INLINE bool has_changed_doors_within(BackendId gate, uint32_t ms) const {
    const Mark mark = doors_[bounded(index_of(gate), max_backends)].get();
    return mark != 0 && recent_beats - beats_left(mark) < ms / beat_ms;
  }
  [[nodiscard]] HOVER_INLINE bool has_changed_pool(BackendId gate) const {
    return is_recent(pools_[bounded(index_of(gate), max_backends)].get());
  }
  // Whether a gate of the pool has just taken back SYNs that were falling to others.
  [[nodiscard]] HOVER_INLINE bool has_reopened(uint32_t pool) const {
    return is_recent(reopenings_[bounded(pool, pool_numbers)].get());
  }
  // Whether this balancer has joined a busy fleet, or returned to it, so lately that it may have missed a change.
  [[nodiscard]] HOVER_INLINE bool is_new() const { return is_new_.get(); }
  // Whether the flow may have drawn another pool lately, or its pool has had a table of another size. The slots' marks
  // show neither, so only the control thread can tell where its SYN went.
  [[nodiscard]] HOVER_INLINE bool has_shifted(const Destination& to, FlowHash hash) const {
    if (!any()) return false;
    const uint64_t split = splits_[bounded(to.entrance, DoorTable::numbers)].get();
    return (is_recent(split) && (split >> 32 >> Split::lot_of(hash) / lots_per_range & 1) != 0) ||
           is_recent(sizes_[bounded(to.door.pool, pool_numbers)].get());
  }
  // Whether routers may be sending flows to other balancers than they did a moment ago.
  [[nodiscard]] HOVER_INLINE bool is_rehashing() const { return is_rehashing_.get(); }
  // Whether a recent change was to this slot, or to the doors of the gate that has it.
  [[nodiscard]] HOVER_INLINE bool touches(uint32_t slot, BackendId gate) const {
    return any() && (of_slot(slot, 0).is_recent || of_slot(slot, 1).is_recent || has_changed_doors(gate));
  }

  void note_slot(uint32_t slot, BackendId former) {
    slots_[slot].set(slots_[slot].get() << 32 | note() | index_of(former));
  }
  void note_doors(BackendId gate, uint32_t doors = UINT32_MAX) { note_bits(doors_[index_of(gate)], doors); }
  void note_pool(BackendId gate) {
    note_doors(gate);
    pools_[index_of(gate)].set(latest_.get());
  }
  Mark note_split(uint32_t entrance, uint32_t ranges) {
    note_bits(splits_[entrance], ranges);
    return latest_.get();
  }
  void note_reopening(uint32_t pool) { reopenings_[pool].set(note()); }
  Mark note_size(uint32_t pool) {
    sizes_[pool].set(note());
    return latest_.get();
  }
  void set_new(bool is_new) { is_new_.set(is_new); }
  void set_rehashing(bool is_rehashing) { is_rehashing_.set(is_rehashing); }

  // How many changes have been noted.
  [[nodiscard]] uint32_t count() const { return count_; }
  void note_spread() { is_spreading_.set(false); }

  void set_clock(uint64_t now_ms) {
    beat_.set(now_ms / beat_ms);
    if (!any()) latest_.set(0);
  }

 private:
  // A handshake of 4 s, and the longest round of polls.
  static constexpr uint32_t recent_beats = 8'000 / beat_ms;
  static constexpr uint32_t lots_per_range = Split::whole / 32;

  // It is huge once the mark has ended.
  [[nodiscard]] HOVER_INLINE uint32_t beats_left(Mark mark) const {
    return (mark - beat_.get() * max_backends) / max_backends;
  }
  void note_bits(Shared<uint64_t>& cell, uint32_t bits) {
    if (const uint64_t before = cell.get(); is_recent(before)) bits |= before >> 32;
    cell.set(uint64_t{bits} << 32 | note());
  }
  Mark note() {
    ++count_;
    is_spreading_.set(true);
    latest_.set((beat_.get() + recent_beats) * max_backends);
    return latest_.get();
  }

  Shared<uint32_t> beat_;
  Shared<Mark> latest_;
  Shared<bool> is_spreading_;
  Shared<bool> is_rehashing_;
  Shared<bool> is_new_;
  uint32_t count_;
  Shared<uint64_t> doors_[max_backends];  // | the bits of the doors that changed: 32 | mark: 32 |
  Shared<Mark> pools_[max_backends];
  Shared<Mark> sizes_[pool_numbers];
  Shared<Mark> reopenings_[pool_numbers];
  Shared<uint64_t> splits_[DoorTable::numbers];  // | ranges_of() the lots that changed pool: 32 | mark: 32 |
  Shared<uint64_t> slots_[max_slots];            // Two marks, the later in the low half.
};

}  // namespace hover
