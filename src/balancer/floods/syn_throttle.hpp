#pragma once

#include "balancer/floods/service_meter.hpp"
#include "fleet/base/time.hpp"
#include "packet/balancer/floods/syn_sieve.hpp"
#include "packet/drop.hpp"

namespace hover {

// Running totals of the polls to gates that were thought alive, and of those that got no answer in time.
struct PollTally {
  uint64_t sent = 0;
  uint64_t missed = 0;
};

// Decides what part of a SYN flood the sieve sheds. XDP can see no queue, and the one that overflows may be a gate's
// or the network's. But polls and their answers pass through them all. So while polls are lost in a flood, ever fewer
// first SYNs pass, and when none is lost, slowly more. A fleet that can carry its flood sheds nothing.
// What passes is shared fairly, so only the services with the most SYNs lose any.
class SynThrottle {
 public:
  explicit SynThrottle(SynSieve& sieve) : sieve_(sieve) {}

  void tick(Duration elapsed, const PollTally& polls, const PacketCounts& packets);

 private:
  struct Totals {
    PollTally polls;
    uint64_t packets = 0;  // Forwarded or shed.
  };

  SynSieve& sieve_;
  ServiceMeter syns_;
  Totals before_;
  Duration counted_for_{};
  double passing_ = 1;
};

}  // namespace hover
