#pragma once

#include "control/changes/change.hpp"
#include "control/health/heir_reports.hpp"
#include "fleet/messages/messages.hpp"

namespace hover {

// Adds an evicted backend again once it serves. Its gate must have closed all that it held, since those clients may
// have been reset. If the machine is another, the heirs must have finished too, since only the removal lets them work.
class Readmission {
 public:
  void follow(const SignedSet& set, Instant now);
  void hear(Ipv4 gate, const PollAnswer& answer, Instant now);
  // The addition that is due, if any.
  [[nodiscard]] std::optional<Change> tick(const SignedSet& set, const HeirReports& heirs, Instant now) const;

  // Their gates have no turns, so poll them about once a second.
  [[nodiscard]] std::vector<Ipv4> evicted() const;
  // How many were evicted at this counter or later.
  [[nodiscard]] size_t evicted_since(uint64_t counter) const;

 private:
  struct Evicted {
    uint64_t changed_at = 0;
    Instant seen_at;
    std::optional<Instant> serves_since;
    Instant heard_at = Instant::min();
    uint64_t life = 0;
  };

  absl::btree_map<Ipv4, Evicted> evicted_;
};

}  // namespace hover
