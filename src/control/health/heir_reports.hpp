#pragma once

#include <absl/container/btree_map.h>

#include "fleet/base/time.hpp"
#include "fleet/messages/checkup.hpp"

namespace hover {

// What heirs have lately said of the lists that they hold for silent gates.
class HeirReports {
 public:
  void hear(Ipv4 heir, const std::vector<SilentList>& lists, Instant now) {
    if (lists.empty()) by_heir_.erase(heir);
    if (!lists.empty()) by_heir_[heir] = {lists, now};
  }

  // Each gate's lists, added up.
  [[nodiscard]] absl::btree_map<Ipv4, SilentList> by_gate(Instant now) const {
    absl::btree_map<Ipv4, SilentList> sums;
    for (const auto& [heir, report] : by_heir_) {
      if (now - report.second > report_life) continue;
      for (const auto& [gate, untold, needs_removal] : report.first) {
        SilentList& sum = sums[gate];
        sum = {gate, sum.untold + untold, sum.needs_removal || needs_removal};
      }
    }
    return sums;
  }

 private:
  static constexpr Duration report_life = 5s;

  absl::btree_map<Ipv4, std::pair<std::vector<SilentList>, Instant>> by_heir_;
};

}  // namespace hover
