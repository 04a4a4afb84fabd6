// What has lately changed in where a balancer sends SYNs. Every balancer sees the same changes, so one that gets only
// the copy of a SYN can tell where the first may have gone.
#pragma once

#include "packet/balancer/placement/doors.hpp"

namespace hover {

// The unit in which a balancer dates SYNs and changes. It is fine enough to end a wait between two tries of a client.
inline constexpr uint32_t beat_ms = 125;

// The lots of a split that have lately led to another pool's door than they do now.
struct FormerDoor {
  DoorIndex door;
  uint32_t from = 0;
  uint32_t end = 0;

  [[nodiscard]] HOVER_INLINE bool has(uint32_t lot) const { return lot - from < end - from; }

  [[nodiscard]] uint64_t pack() const {
    return ((uint64_t{door.pool} * DoorIndex::count + door.value) * lots + from) * lots + end;
  }
  HOVER_INLINE static FormerDoor unpack(uint64_t word) {
    const auto door = static_cast<uint32_t>(word / lots / lots);
    return {{door % DoorIndex::count, door / DoorIndex::count},
            static_cast<uint32_t>(word / lots % lots),
            static_cast<uint32_t>(word % lots)};
  }

 private:
  static constexpr uint32_t lots = 1U << 13;
  static_assert(Split::whole < lots);
};

// In zeroed memory nothing has changed.
class Moves {
 public:
  static constexpr uint32_t max_slots = 1U << 20;
  // How many are remembered for each slot, for each of a service's doors, and for each pool.
  static constexpr uint32_t former_gates = 2;
  static constexpr uint32_t former_doors = Split::ways;
  static constexpr uint32_t former_tables = 4;

  using Mark = uint32_t;  // | the beat at which it ends: 18 | backend: 14 |

  // The gate that a slot of the Maglev table was taken from.
  struct Former {
    BackendId gate = {};
    bool is_recent = false;
  };

  // One of a list of what has been replaced. The latest comes first.
  struct Entry {
    uint64_t what = 0;  // 46 bits.
    bool is_recent = false;
  };

  // Pools share the marks, so a slot's may be of another pool's gate.
  HOVER_INLINE static uint32_t slot_for(uint32_t pool, uint32_t slot) {
    return ((pool * 0x9e3779b1U >> 12) + slot) % max_slots;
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
  // A packed FormerDoor.
  [[nodiscard]] HOVER_INLINE Entry former_door(uint32_t entrance, uint32_t ago) const {
    return entry_in(splits_[bounded(entrance, DoorTable::numbers)][bounded(ago, former_doors)]);
  }
  // Where a table of another size is kept.
  [[nodiscard]] HOVER_INLINE Entry former_table(uint32_t pool, uint32_t ago) const {
    return entry_in(tables_[bounded(pool, pool_numbers)][bounded(ago, former_tables)]);
  }
  // Whether flows have lately drawn another pool, or their pool has had a table of another size.
  [[nodiscard]] HOVER_INLINE bool has_shifted(const Destination& to) const {
    return any() && (former_door(to.entrance, 0).is_recent || former_table(to.door.pool, 0).is_recent);
  }
  [[nodiscard]] HOVER_INLINE bool has_peers() const { return has_peers_.get(); }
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
  // A door has one entry, which then spans its earlier lots too.
  void note_split(uint32_t entrance, FormerDoor former) {
    uint32_t place = 0;
    for (; place + 1 < former_doors && former_door(entrance, place).is_recent; ++place) {
      const FormerDoor earlier = FormerDoor::unpack(former_door(entrance, place).what);
      if (earlier.door.pool != former.door.pool || earlier.door.value != former.door.value) continue;
      former.from = earlier.from < former.from ? earlier.from : former.from;
      former.end = earlier.end > former.end ? earlier.end : former.end;
      break;
    }
    put_first(splits_[entrance], place, former.pack());
  }
  void note_table(uint32_t pool, uint64_t kept_at) { put_first(tables_[pool], former_tables - 1, kept_at); }
  void note_reopening(uint32_t pool) { reopenings_[pool].set(note()); }
  void set_has_peers(bool has_peers) { has_peers_.set(has_peers); }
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
  static constexpr uint32_t beat_bits = 18;

  // It is huge once the mark has ended.
  [[nodiscard]] HOVER_INLINE uint32_t beats_left(Mark mark) const {
    return (mark - beat_.get() * max_backends) / max_backends;
  }
  [[nodiscard]] HOVER_INLINE Entry entry_in(const Shared<uint64_t>& cell) const {
    const uint64_t word = cell.get();
    return {word >> beat_bits, is_recent(static_cast<Mark>(word * max_backends))};
  }
  // The entry at `replaced` goes.
  void put_first(Shared<uint64_t>* list, uint32_t replaced, uint64_t what) {
    for (; replaced > 0; --replaced) list[replaced].set(list[replaced - 1].get());
    list[0].set(what << beat_bits | note() / max_backends);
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
  Shared<bool> has_peers_;
  uint32_t count_;
  Shared<uint64_t> doors_[max_backends];  // | the bits of the doors that changed: 32 | mark: 32 |
  Shared<Mark> pools_[max_backends];
  Shared<Mark> reopenings_[pool_numbers];
  Shared<uint64_t> splits_[DoorTable::numbers][former_doors];  // With the next: | what: 46 | its mark's beat: 18 |
  Shared<uint64_t> tables_[pool_numbers][former_tables];
  Shared<uint64_t> slots_[max_slots];  // Two marks, the later in the low half.
};

}  // namespace hover
