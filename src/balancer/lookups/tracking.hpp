#pragma once

#include <deque>

#include "balancer/claims/claim_index.hpp"
#include "fleet/base/time.hpp"

namespace hover {

// Makes a tracking entry. Entries have no timer: in a full bucket, one that its gate no longer claims gives way, or
// failing that one at random. Returns whether it only carries on the same connection's.
bool track(const TableView& view, const ClaimIndex& claims, FlowHash hash, Tracked fresh);

// Goes round the entries, and outdates those whose gates do not claim them. ClaimIndex does that as a claim ends, but
// an entry may never have had one, or a snapshot may have left it out (journal/loose-entries.md).
class EntrySweep {
 public:
  EntrySweep(const TableView& view, const ClaimIndex& claims) : view_(view), claims_(claims) {}

  // Every gate that answers has given the claims that it had at `claims_heard_at`.
  void tick(Duration elapsed, Instant claims_heard_at, Instant now);

 private:
  // An entry that its gate did not claim. The connection may have been too new for that.
  struct Suspect {
    uint32_t bucket = 0;
    uint32_t way = 0;
    Tracked entry;
    Instant found_at;
  };

  TableView view_;
  const ClaimIndex& claims_;
  std::deque<Suspect> suspects_;
  uint32_t next_bucket_ = 0;
  double buckets_due_ = 0;
};

}  // namespace hover
