// What has lately changed in where a balancer sends SYNs. Every balancer sees the same changes, so one that gets only
// the copy of a SYN can tell where the first may have gone.
#pragma once

#include "packet/hash.hpp"
#include "packet/shared.hpp"

namespace hover {

// In zeroed memory nothing has changed.
class Moves {
 public:
  static constexpr uint32_t max_slots = 1U << 20;

  // The gate that a slot of the Maglev table was taken from.
  struct Former {
    BackendId gate = {};
    bool is_recent = false;
  };

  // Pools share the marks, so a slot's may be of another pool's gate.
  HOVER_INLINE static uint32_t slot_for(uint32_t pool, uint32_t slot) {
    return ((pool * 0x9e3779b1U >> 12) + slot) % max_slots;
  }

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
  // Whether a recent change was to this slot, or to the doors of the gate that has it.
  [[nodiscard]] HOVER_INLINE bool touches(uint32_t slot, BackendId gate) const {
    return any() && (of_slot(slot, 0).is_recent || of_slot(slot, 1).is_recent || has_changed_doors(gate));
  }

  void note_slot(uint32_t slot, BackendId former) {
    slots_[slot].set(slots_[slot].get() << 32 | note() | index_of(former));
  }
  void note_doors(BackendId gate) { doors_[index_of(gate)].set(note()); }

  // How many changes have been noted.
  [[nodiscard]] uint32_t count() const { return count_; }
  void note_spread() { is_spreading_.set(false); }

  void set_second(uint32_t second) {
    second_.set(second);
    if (!any()) latest_.set(0);
  }

 private:
  // A handshake of 4 s, and the longest round of polls.
  static constexpr uint32_t recent_seconds = 8;

  // A mark: | the second at which it ends: 18 | backend: 14 |
  [[nodiscard]] HOVER_INLINE bool is_recent(uint32_t mark) const {
    return mark != 0 && (mark - second_.get() * max_backends) / max_backends <= recent_seconds;
  }
  uint32_t note() {
    ++count_;
    is_spreading_.set(true);
    latest_.set((second_.get() + recent_seconds) * max_backends);
    return latest_.get();
  }

  Shared<uint32_t> second_;
  Shared<uint32_t> latest_;
  Shared<bool> is_spreading_;
  uint32_t count_;
  Shared<uint32_t> doors_[max_backends];
  Shared<uint64_t> slots_[max_slots];  // Two marks, the later in the low half.
};

}  // namespace hover
