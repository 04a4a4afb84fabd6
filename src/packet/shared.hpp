// SPDX-License-Identifier: MIT OR GPL-2.0
// Memory that a process shares with its packet threads and with BPF programs, with no lock.
#pragma once

#include "packet/address.hpp"

namespace hover {

// A word that others read or write at the same time. BPF has no atomic loads or stores; aligned volatile ones are
// indivisible on every target that we run on.
template <typename Word>
class Shared {
 public:
  [[nodiscard]] HOVER_INLINE Word get() const { return word_; }
  HOVER_INLINE void set(Word word) { word_ = word; }
  // Returns false, and changes nothing, if another writer came first.
  [[nodiscard]] HOVER_INLINE bool replace(Word old, Word word) {
    return __sync_val_compare_and_swap(&word_, old, word) == old;
  }
  // Returns what it was.
  HOVER_INLINE Word increment() { return __sync_fetch_and_add(&word_, 1); }
  HOVER_INLINE void set_bits(Word bits) { __sync_fetch_and_or(&word_, bits); }

 private:
  volatile Word word_;
};

// The hosts that may send to the data port.
class TrustedHosts {
 public:
  [[nodiscard]] HOVER_INLINE bool contains(Ipv4 host) const {
    for (const auto& cell : rows_[row_of(host)]) {
      if (cell.get() == 0) break;
      if (cell.get() == host.value) return true;
    }
    return false;
  }

  HOVER_INLINE void add(Ipv4 host) {
    for (auto& cell : rows_[row_of(host)]) {
      if (cell.get() == 0 && cell.replace(0, host.value)) return;
      if (cell.get() == host.value) return;
    }
  }

  // A reader may just then miss another host of the row.
  void remove(Ipv4 host) {
    auto& row = rows_[row_of(host)];
    uint32_t used = 0;
    for (const auto& cell : row) used += cell.get() != 0 ? 1 : 0;
    for (uint32_t way = 0; way < used; ++way) {
      if (row[way].get() != host.value) continue;
      row[way].set(row[used - 1].get());
      return row[used - 1].set(0);
    }
  }

  void for_each(auto visit) const {
    for (const auto& row : rows_) {
      for (const auto& cell : row) {
        if (cell.get() != 0) visit(Ipv4{cell.get()});
      }
    }
  }

 private:
  HOVER_INLINE static uint32_t row_of(Ipv4 host) { return host.value * 0x9e3779b1U >> 22; }

  Shared<uint32_t> rows_[1024][8];
};

// Every index is in range already; this shows it to the BPF verifier.
HOVER_INLINE uint64_t bounded(uint64_t index, uint64_t size) {
  asm volatile("" : "+r"(index), "+r"(size));
  return index < size ? index : 0;
}

// An allowance that the control thread tops up. Racing spenders may overdraw it a little. Once it is spent it is only
// read, so a flood does not bounce its cache line between cores.
class Credit {
 public:
  [[nodiscard]] HOVER_INLINE bool spend() {
    const uint32_t left = left_.get();
    if (left != 0) left_.set(left - 1);
    return left != 0;
  }
  [[nodiscard]] uint32_t left() const { return left_.get(); }
  void set(uint32_t left) { left_.set(left); }

 private:
  Shared<uint32_t> left_;
};

}  // namespace hover
