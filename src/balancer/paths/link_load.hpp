#pragma once

#include "balancer/peers.hpp"

namespace hover {

// Tells a full link from a broken one, and learns how much this balancer's can carry.
//
// By itself a balancer cannot tell them apart: TCP repeats what either loses, so both end up delivering the usual
// amount out of more than that. But routers spread the load evenly, and faults are not even. So a loss is congestion if
// most peers have it too, if this balancer has begun to deliver far more than they do, or, until peers can say, if a
// surge came just before it. Moving packets cures none of those.
// journal/paths/congestion.md has the reasons.
class LinkLoad {
 public:
  struct Reading {
    uint64_t forwarded = 0;  // Packets, since it started.
    double loss = 0;         // The share that its link loses, either way.
    Duration round{};        // Of polls. A loss is known up to that much later.
  };

  explicit LinkLoad(const Peers& peers) : peers_(peers) {}

  // Call it about ten times a second.
  void review(const Reading& reading, Instant now);

  [[nodiscard]] double packets_per_s() const { return rate_; }
  [[nodiscard]] bool is_losing() const { return is_losing_; }
  [[nodiscard]] bool is_congested() const { return is_congested_; }
  // Whether a new loss would be put down to the load.
  [[nodiscard]] bool may_be_full() const { return is_congested_ || reviewed_at_ < surges_until_; }
  // As in Fitness.
  [[nodiscard]] std::optional<uint32_t> spare_packets_per_s() const;
  // What probes may add to the load.
  [[nodiscard]] double probes_per_s() const;

 private:
  void follow_capacity(double delivered, Duration elapsed, Instant now);
  [[nodiscard]] bool is_explained_by_load(double loss, Instant now) const;

  const Peers& peers_;
  uint64_t forwarded_ = 0;
  double rate_ = 0;  // These three are moving averages.
  double delivered_ = 0;
  double usual_ = 0;                // It stands still during a loss.
  std::optional<double> capacity_;  // The most that it has delivered since its last loss began, if that was lately.
  Instant reviewed_at_ = Instant::max();
  Instant lost_at_ = Instant::min();
  Instant surges_until_ = Instant::min();
  Instant congested_until_ = Instant::min();
  bool is_losing_ = false;
  bool is_congested_ = false;
  bool was_congested_ = false;  // Since it learned that capacity.
};

}  // namespace hover
