// SPDX-License-Identifier: MIT OR GPL-2.0
// How many marked packets have come from each balancer (packet/paths.hpp). The programs count, and the process gives
// out the rows. Zeroed memory is valid.
#pragma once

#include "packet/paths.hpp"
#include "packet/shared.hpp"

namespace hover {

class Arrivals {
 public:
  struct Row {
    Shared<uint32_t> balancer;
    Shared<uint32_t> counts[path_counters];
    uint32_t readings;
    uint64_t given_ms;  // When it became this balancer's.
    uint64_t read_ms;
  };

  HOVER_INLINE void count(Ipv4 balancer, uint32_t counter) {
    for (uint32_t way = 0; way < ways; ++way) {
      Row& row = row_at(balancer, way);
      if (row.balancer.get() != balancer.value) continue;
      row.counts[bounded(counter, path_counters)].increment();
      return;
    }
  }

  // A balancer that has no row takes the one that has gone unread for longest.
  const Row& read(Ipv4 balancer, uint64_t now_ms) {
    Row* chosen = &row_at(balancer, 0);
    for (uint32_t way = 1; way < ways && chosen->balancer.get() != balancer.value; ++way) {
      Row& row = row_at(balancer, way);
      if (row.balancer.get() == balancer.value || row.read_ms < chosen->read_ms) chosen = &row;
    }
    if (chosen->balancer.get() != balancer.value) chosen->given_ms = now_ms;
    chosen->balancer.set(balancer.value);
    chosen->read_ms = now_ms;
    ++chosen->readings;
    return *chosen;
  }

 private:
  static constexpr uint32_t rows = 1024;
  static constexpr uint32_t ways = 4;

  HOVER_INLINE Row& row_at(Ipv4 balancer, uint32_t way) {
    return rows_[bounded(((balancer.value * 0x9e3779b1U >> 22) + way) % rows, rows)];
  }

  Row rows_[rows];
};

}  // namespace hover
