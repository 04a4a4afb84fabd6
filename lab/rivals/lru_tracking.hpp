#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "fleet/base/time.hpp"
#include "packet/hash.hpp"

namespace hover::lab {

// Katran's connection table. A SYN, or any packet that misses, takes the table's answer and is remembered, at the
// expense of the flow that has been quiet for longest. Past a fixed rate of new flows, none is remembered.
class LruTracking {
 public:
  static constexpr int most_new_flows_per_second = 125'000;

  explicit LruTracking(size_t capacity) : capacity_(capacity), index_(capacity) {}

  [[nodiscard]] Ipv4 place(FlowHash flow, bool is_syn, Ipv4 from_table, Instant now) {
    if (const auto found = index_.find(flow.bits); found != index_.end()) {
      by_use_.splice(by_use_.begin(), by_use_, found->second);
      if (is_syn) found->second->backend = from_table;
      return found->second->backend;
    }
    if (!from_table || under_flood(now)) return from_table;
    if (index_.size() == capacity_) {
      index_.erase(by_use_.back().flow);
      by_use_.pop_back();
    }
    index_[flow.bits] = by_use_.insert(by_use_.begin(), {flow.bits, from_table});
    return from_table;
  }

 private:
  struct Entry {
    uint64_t flow;
    Ipv4 backend;
  };

  bool under_flood(Instant now) {
    if (now - second_began_ > 1s) {
      second_began_ = now;
      new_flows_ = 0;
    }
    return ++new_flows_ > most_new_flows_per_second;
  }

  size_t capacity_;
  std::list<Entry> by_use_;  // The latest first.
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> index_;
  Instant second_began_;
  int new_flows_ = 0;
};

}  // namespace hover::lab
