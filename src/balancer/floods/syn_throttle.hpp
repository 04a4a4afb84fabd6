#pragma once

#include "balancer/floods/service_meter.hpp"
#include "fleet/base/time.hpp"
#include "packet/balancer/floods/syn_sieve.hpp"
#include "packet/drop.hpp"

namespace hover {

// Running totals of the polls to gates that were thought alive.
struct PollTally {
  uint64_t sent = 0;
  uint64_t answered = 0;
  uint64_t lost = 0;  // They got no answer in time, though a later one did. So a dead gate's do not count.
};

// Decides what part of a SYN flood the sieve sheds. XDP can see no queue, and the one that overflows may be a gate's
// or the network's. But polls and their answers pass through them all. So while polls are lost in a flood, ever fewer
// first SYNs pass, and when none is lost, slowly more. A fleet that can carry its flood sheds nothing.
// What passes is shared fairly, so only the services with the most SYNs lose any.
class SynThrottle {
 public:
  explicit SynThrottle(SynSieve& sieve) : sieve_(sieve) {}

  // `opened` is the running total of the connections that the gates have opened, and `balancers` share their SYNs.
  void tick(Duration elapsed, const PollTally& polls, const PacketCounts& packets, uint64_t opened, size_t balancers);

 private:
  struct Totals {
    PollTally polls;
    uint64_t packets = 0;  // Forwarded or shed.
    uint64_t opened = 0;
  };

  SynSieve& sieve_;
  ServiceMeter syns_;
  Totals before_;
  Duration counted_for_{};
  double passing_ = 1;
};

}  // namespace hover
