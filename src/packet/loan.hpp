// What a gate lends to its shortcut, as flat memory. The gate writes it under its lock, while packet threads and BPF
// programs read it, and move the positions on, with none.
#pragma once

#include "packet/position.hpp"
#include "packet/shared.hpp"
#include "packet/stamp.hpp"

namespace hover {

// A number on TCP's circle that several writers move forward. None may undo another's step: a gate that fell behind
// its kernel would refuse the phone's ACKs.
class Ratchet {
 public:
  [[nodiscard]] HOVER_INLINE uint32_t get() const { return word_; }
  void reset(uint32_t value) { word_ = value; }

  // A try fails only to another writer's step, and a connection has two writers at most.
  HOVER_INLINE void advance(uint32_t value) {
    for (int tries = 0; tries < 3; ++tries) {
      const uint32_t seen = word_;
      if (!after(value, seen) || __sync_val_compare_and_swap(&word_, seen, value) == seen) return;
    }
  }

 private:
  volatile uint32_t word_;
};

// What the gate found when it last saw the connection. The shortcut passes only packets that would change none of it.
struct Terms {
  StampChoice stamp;
  bool passes = false;
  bool timestamps = false;          // The kernel's segments carry them.
  bool stamped = false;             // So echoes must be hidden from the kernel.
  bool foreign_timestamps = false;  // As the connection is claimed.

  [[nodiscard]] uint32_t pack() const {
    return stamp.bits | uint32_t{passes} << 16 | uint32_t{timestamps} << 17 | uint32_t{stamped} << 18 |
           uint32_t{foreign_timestamps} << 19;
  }
  HOVER_INLINE static Terms unpack(uint32_t word) {
    const auto bit = [&](int at) { return (word >> at & 1) != 0; };
    return {{static_cast<uint16_t>(word)}, bit(16), bit(17), bit(18), bit(19)};
  }
};

// One connection on loan. Until the gate recalls it, its position here is the true one.
struct alignas(64) Loan {
  // A TSval as the kernel wrote it, and as the phone saw it.
  struct Timestamp {
    uint32_t clock;
    uint32_t sent;
  };

  Flow flow;
  Shared<uint64_t> timestamp;
  Shared<uint32_t> terms;
  Shared<uint32_t> sent_acked;  // A lost write leaves it too low, which only widens the window until the next ACK.
  Ratchet sent_next;
  Ratchet received_next;
  Ratchet window;
  uint8_t window_scale;
  Shared<uint8_t> resets_sent;  // By the shortcut in the kernel, so the gate need not.

  // `sent_acked` is read first and written last, so that it is never seen ahead of `sent_next`.
  [[nodiscard]] HOVER_INLINE Position position() const {
    const uint32_t acked = sent_acked.get();
    return {sent_next.get(), acked, received_next.get(), window.get()};
  }
  HOVER_INLINE void advance(const Position& to) {
    sent_next.advance(to.sent_next);
    received_next.advance(to.received_next);
    window.advance(to.window);
    sent_acked.set(to.sent_acked);
  }

  [[nodiscard]] HOVER_INLINE Timestamp last_timestamp() const {
    const uint64_t word = timestamp.get();
    return {static_cast<uint32_t>(word >> 32), static_cast<uint32_t>(word)};
  }
  HOVER_INLINE void note_timestamp(Timestamp last) { timestamp.set(uint64_t{last.clock} << 32 | last.sent); }
};
static_assert(sizeof(Loan) == 64);

// One row of the index. A cell is empty, or holds 10 bits of a flow's hash and the number of its loan.
struct alignas(64) LoanRow {
  static constexpr uint32_t ways = 16;
  static constexpr uint32_t number_bits = 22;

  HOVER_INLINE static uint32_t tag_of(uint32_t hash_high) { return hash_high % 1023 + 1; }
  HOVER_INLINE static uint32_t number_in(uint32_t cell) { return cell % (1U << number_bits); }
  static uint32_t cell_for(uint32_t hash_high, uint32_t number) { return tag_of(hash_high) << number_bits | number; }

  Shared<uint32_t> cells[ways];
};

// The part of fixed size. The index and the loans follow it.
struct alignas(64) LoanHeader {
  static constexpr uint32_t current_layout = 0x57484c01;  // "WHL", then 1. A gate reads no loans of another.

  uint32_t layout;  // These three are written before the first packet.
  FlowKey key;
  Service service;
  Shared<uint16_t> stamp;  // A StampChoice. Changing it suspends every loan that was made under another.
  TrustedHosts balancers;
};

// A view of the whole. Zeroed memory is a valid, empty one.
class LoanTable {
 public:
  static constexpr uint32_t max_capacity = 1U << LoanRow::number_bits;

  static constexpr uint64_t size_for(uint32_t capacity) {
    return sizeof(LoanHeader) + rows_for(capacity) * sizeof(LoanRow) + capacity * sizeof(Loan);
  }

  HOVER_INLINE LoanTable(void* memory, uint32_t capacity)
      : header_(static_cast<LoanHeader*>(memory)), capacity_(capacity) {}

  [[nodiscard]] HOVER_INLINE LoanHeader& header() const { return *header_; }
  [[nodiscard]] HOVER_INLINE uint32_t capacity() const { return capacity_; }

  [[nodiscard]] HOVER_INLINE LoanRow& row_of(uint32_t hash_high) const {
    return rows()[bounded(scale(hash_high, rows_for(capacity_)), rows_for(capacity_))];
  }
  [[nodiscard]] HOVER_INLINE Loan& loan(uint32_t number) const {
    return reinterpret_cast<Loan*>(rows() + rows_for(capacity_))[bounded(number, capacity_)];
  }

  [[nodiscard]] HOVER_INLINE Loan* find(const Flow& flow, uint32_t hash_high) const {
    for (const auto& cell : row_of(hash_high).cells) {
      const uint32_t word = cell.get();
      if (word >> LoanRow::number_bits != LoanRow::tag_of(hash_high)) continue;
      if (Loan& found = loan(LoanRow::number_in(word)); found.flow == flow) return &found;
    }
    return nullptr;
  }

 private:
  // Half full, at which one connection in 1,300 finds no room in its row.
  HOVER_INLINE static constexpr uint32_t rows_for(uint32_t capacity) { return capacity / (LoanRow::ways / 2) + 1; }

  [[nodiscard]] HOVER_INLINE LoanRow* rows() const { return reinterpret_cast<LoanRow*>(header_ + 1); }

  LoanHeader* header_;
  uint32_t capacity_;
};

}  // namespace hover
