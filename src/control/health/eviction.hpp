#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/changes/change.hpp"
#include "fleet/messages/status.hpp"

namespace hover {

// Removes by force the backends that have been silent for longer than the operator allows. It is off by default, since
// a partition looks the same as a crash, and its clients would have survived it (journal/wills.md).
//
// A backend is silent if neither this controller, nor any balancer, nor an heir hears its gate, or even its programs.
// Time counts only while this process runs, most balancers report to it, and at most a third of the fleet and of the
// pool are lost.
class Eviction {
 public:
  struct Outlook {
    size_t balancers = 0;       // All that may be running, heard or not.
    uint64_t resting_from = 0;  // As in Change. Those backends were lost lately.
  };

  // From a balancer.
  void hear(Ipv4 balancer, const Status& status, Instant now);
  // From a gate, or from one of its heirs.
  void hear(Ipv4 gate) { silences_.erase(gate); }

  // The removal that is due, if any. Call it about twice a second.
  [[nodiscard]] std::optional<Change> tick(const SharedSet& set, const Outlook& outlook, Instant now);

 private:
  struct Silence {
    Duration whole{};
    Duration counted{};
  };

  void hear(BackendId id);

  SharedSet set_;  // Null while eviction is off.
  absl::flat_hash_map<Ipv4, Instant> reported_at_;
  absl::flat_hash_map<Ipv4, Silence> silences_;
  Instant last_tick_;
};

}  // namespace hover
