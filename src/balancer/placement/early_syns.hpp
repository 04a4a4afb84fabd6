#pragma once

#include <vector>

#include "balancer/health/poller.hpp"
#include "balancer/placement/syn_search.hpp"

namespace hover {

// Holds the SYNs that a starting balancer gets before the claims of their buckets. Only those claims say which gates
// may have answered a copy (journal/syn-copies.md).
class EarlySyns {
 public:
  EarlySyns(const Tables& tables, const ClaimIndex& claims, const Poller& poller, DropCounts& drops)
      : tables_(tables), claims_(claims), poller_(poller), drops_(drops) {}

  [[nodiscard]] bool is_early(const Arrival& syn) const {
    return tables_.moves.is_new() && tables_.is_unfiltered(syn.hash) && syn.hash.high() >= told_below_;
  }

  void hold(const Arrival& syn, ByteView bytes, Instant now) {
    if (waiting_.size() == most_waiting) return drops_.count(Drop::queue_full);
    waiting_.push_back({{syn, {bytes.begin(), bytes.end()}}, now + longest_wait});
  }

  // Returns those that need wait no longer. A gate that would be offered no SYN is not waited for.
  [[nodiscard]] std::vector<SynSearch::Held> tick(Instant now) {
    if (tables_.moves.is_new() && tables_.unfiltered_buckets.get() != 0)
      told_below_ = claims_.told_below([&](BackendId gate) { return poller_.has_only_missed(gate); });
    std::vector<SynSearch::Held> due;
    for (Waiting& one : std::exchange(waiting_, {})) {
      if (now > one.until) {
        drops_.count(Drop::out_of_order);
      } else if (is_early(one.syn.arrival)) {
        waiting_.push_back(std::move(one));
      } else {
        one.syn.arrival.direct(tables_);
        due.push_back(std::move(one.syn));
      }
    }
    return due;
  }

 private:
  static constexpr Duration longest_wait = 750ms;  // It ends before the client's next try.
  static constexpr size_t most_waiting = 4'096;

  struct Waiting {
    SynSearch::Held syn;
    Instant until;
  };

  const Tables& tables_;
  const ClaimIndex& claims_;
  const Poller& poller_;
  DropCounts& drops_;
  uint64_t told_below_ = 0;
  std::vector<Waiting> waiting_;
};

}  // namespace hover
