#pragma once

#include "control/health/gate_watch.hpp"
#include "control/health/node_watch.hpp"
#include "control/placement/load_weighting.hpp"

namespace hover {

// Signs weights by load and sends them to the balancers, and has the gates told their bounds. Every controller follows
// the counts, so that any can take over, but only the lowest address that has a quorum speaks.
class WeightSigner {
 public:
  struct Watches {
    GateWatch& gates;
    const NodeWatch& balancers;
    const NodeWatch& controllers;
  };

  WeightSigner(Ipv4 self, Channel& channel, const Watches& watches)
      : self_(self), channel_(channel), watches_(watches) {}

  void tick(const SignedSet& set, const SigningKey& key, uint64_t unix_ms, Instant now);
  // Sends the speaker's weights to the balancers, which the speaker itself may not reach.
  void pass_on(const WeightsPart& part, Instant now);

 private:
  [[nodiscard]] bool is_speaker(Instant now) const;
  void send(Instant now);

  Ipv4 self_;
  Channel& channel_;
  Watches watches_;
  Policy policy_;
  LoadWeighting load_weighting_;
  Date date_;
  std::vector<WeightsPart> parts_;  // Of the latest weights.
  Instant observe_at_ = Instant::min();
  Instant sign_at_ = Instant::min();
  Instant send_at_ = Instant::min();
};

}  // namespace hover
