#pragma once

#include <random>

#include "balancer/placement/steering.hpp"
#include "lab/bench/frames.hpp"
#include "packet/parse.hpp"

namespace hover::lab {

enum class Work : uint8_t {
  stamped,
  tracked,
  mix,  // Half IPv6, and 8% of the flows without timestamps. Of the packets 6% are bare keepalives, and 2% have SACKs.
  mix_foreign,  // The same, and 1% of the flows echo timestamps that are not stamps.
  quic,         // Short headers, of flows that are tracked.
  syn_flood,
  ack_flood,
};

// One benchmark's traffic, for a balancer of Kestrel's fleet: 1,800 backends that claim 9 million connections.
class Workload {
 public:
  static constexpr uint32_t backends = 1'800;
  static constexpr Ipv4 balancer{0x7f01'0001};
  static constexpr Ipv4 router{0x7f01'0002};

  // A flood has no `flows`: each packet is a new one. `zipf` is the skew of packets over flows, from 0 to under 1.
  Workload(Work work, uint32_t flows, double zipf);

  [[nodiscard]] Work work() const { return work_; }
  [[nodiscard]] bool is_mix() const { return work_ == Work::mix || work_ == Work::mix_foreign; }
  [[nodiscard]] const FleetConfig& config() const { return config_; }
  [[nodiscard]] const std::vector<Draw>& flows() const { return flows_; }

  // Leaves `view` as a running balancer that carries these flows would have it.
  void fill(const TableView& view);

  // A packet, and its flow's place in flows().
  struct Pick {
    Draw draw;
    uint32_t flow;
  };

  // From the `part`-th of `parts` equal shares of the flows, as a network card's queue would get.
  [[nodiscard]] Pick pick(uint32_t part = 0, uint32_t parts = 1);
  [[nodiscard]] Draw fake();

  // Whether the filter of the tables that were last filled says that some gate may hold this packet's 5-tuple.
  [[nodiscard]] bool looks_claimed(const Draw& draw) const;

 private:
  [[nodiscard]] bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  [[nodiscard]] double weight_of(size_t rank) const;  // In proportion to that flow's packets.
  void mix_flows();
  void track_quic(const TableView& view);
  [[nodiscard]] Draw random_client();
  [[nodiscard]] FlowHash hash_of(const Draw& draw) const;

  Work work_;
  double zipf_;
  FleetConfig config_;
  FlowKey key_{1, 2};
  SignedSet set_;
  BuiltTable table_;
  TableView filled_;
  std::vector<Draw> flows_;
  std::vector<uint32_t> keeping_alive_;  // The flows that send bare keepalives.
  std::mt19937_64 random_{1};
};

}  // namespace hover::lab
