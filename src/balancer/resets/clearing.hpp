#pragma once

#include <absl/container/btree_map.h>

#include "balancer/lookups/questions.hpp"

namespace hover {

// Tells an heir which of the 5-tuples that it means to reset have a live connection (gate/resets/reset_checks.hpp).
// A claim may be chance, or left from before a reboot, so each claimant is asked.
class Clearing {
 public:
  Clearing(const Tables& tables, const ClaimIndex& claims, Poller& poller, Channel& channel)
      : tables_(tables), claims_(claims), channel_(channel), questions_(poller) {}

  void take(const Received& message, const AskResetCheck& ask, Instant now);
  void take(BackendId gate, const LookupAnswer& answer);
  void tick(Instant now);

 private:
  struct Pending {
    Ipv4 heir;
    Ipv4 via;
    ResetCheck answer;
    Instant until;
    std::vector<std::pair<BackendId, uint32_t>> awaited;  // With the flow's place.
  };

  void reply(Pending& pending);

  const Tables& tables_;
  const ClaimIndex& claims_;
  Channel& channel_;
  Questions questions_;
  absl::btree_map<uint64_t, Pending> pending_;  // By number, and so oldest first.
  uint64_t begun_ = 0;
};

}  // namespace hover
