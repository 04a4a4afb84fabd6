// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/shared.hpp"

namespace hover {

// Copies of packets, which any number of BPF programs and threads add and one thread takes. Each has a Note, and up to
// `Longest` bytes. BPF's own rings would not serve the threads, and take records of a fixed size only. Zeroed memory is
// an empty ring.
template <typename Note, uint32_t Capacity, uint32_t Longest>
class PacketRing {
 public:
  // `copy(to, size)` writes the packet's first bytes. If the ring is full, the packet is counted as lost.
  template <typename Copy>
  HOVER_INLINE void add(const Note& note, uint64_t length, Copy copy) {
    const uint64_t kept = bounded((length < Longest ? length : Longest) - 1, Longest) + 1;
    uint64_t place = 0;
    if (!reserve(room_for(kept), place)) return lost_.set(lost_.get() + 1);
    Entry& entry = entry_at(place);
    entry.note = note;
    copy(reinterpret_cast<uint8_t*>(&entry + 1), bounded(kept - 1, Longest) + 1);
    entry.kept.set_bits(kept);  // Being atomic, it also keeps the bytes ahead of it.
  }

  // Calls `visit(note, bytes, size)` for each copy that is waiting.
  void take(auto visit) {
    for (const uint64_t end = head_.get(); tail_.get() != end;) {
      Entry& entry = entry_at(tail_.get());
      const uint64_t kept = entry.kept.get();
      if (kept == 0) return;  // Its writer is not done.
      __atomic_thread_fence(__ATOMIC_ACQUIRE);
      visit(entry.note, reinterpret_cast<const uint8_t*>(&entry + 1), kept);
      __builtin_memset(static_cast<void*>(&entry), 0, room_for(kept));
      __atomic_thread_fence(__ATOMIC_RELEASE);
      tail_.set(tail_.get() + room_for(kept));
    }
  }

  [[nodiscard]] uint64_t lost() const { return lost_.get(); }

 private:
  struct Entry {
    Shared<uint64_t> kept;
    Note note;
  };

  static constexpr int max_tries = 4;

  HOVER_INLINE static constexpr uint64_t room_for(uint64_t kept) { return (sizeof(Entry) + kept + 7) / 8 * 8; }
  HOVER_INLINE Entry& entry_at(uint64_t place) { return *reinterpret_cast<Entry*>(&words_[place % Capacity / 8]); }

  HOVER_INLINE bool reserve(uint64_t room, uint64_t& place) {
    for (int tries = 0; tries < max_tries; ++tries) {
      place = head_.get();
      if (place + room > tail_.get() + Capacity) return false;
      if (head_.replace(place, place + room)) return true;
    }
    return false;
  }

  alignas(64) Shared<uint64_t> head_;
  Shared<uint64_t> tail_;
  Shared<uint64_t> lost_;
  uint64_t words_[(Capacity + sizeof(Entry) + Longest) / 8];  // An entry near the end runs on, and does not wrap.
};

}  // namespace hover
