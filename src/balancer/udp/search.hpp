#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "balancer/claims/claim_index.hpp"
#include "balancer/outbox.hpp"
#include "packet/balancer/udp/decide.hpp"

namespace hover {

// Finds the owner of a datagram that the packet path could not place. It lists the gates that may own it, from the best
// evidence to the worst, and offers it to the first. If that bounces it, the label says how far the list has got. So
// nothing is held here, and no gate's process need be running. See journal/udp/offers.md.
class UdpSearch {
 public:
  // By then a client that waits for its backend counts as broken, so it loses nothing by a move.
  static constexpr Duration time_to_give_up = 10s;

  UdpSearch(const TableView& view, const ClaimIndex& claims, Outbox& outbox)
      : view_(view), claims_(claims), outbox_(outbox) {}

  // For SlowTask::udp_search.
  void take(const Arrival& arrival, ByteView bytes);
  // From a gate's answer to a poll.
  void hear(BackendId gate, uint32_t quic_id_lengths);
  // `first` is the engine that routers' packets meet first.
  void tick(Duration elapsed, Engine first, Instant now);

 private:
  struct Step {
    BackendId gate{};
    Fit least = Fit::none;
    bool is_claimant = false;
  };
  using Steps = absl::InlinedVector<Step, 12>;

  [[nodiscard]] Steps steps_for(const Arrival& arrival, const UdpTraits& traits) const;
  void add_former_gates(Steps& steps, const Arrival& arrival) const;
  void add_claimants(Steps& steps, FlowHash hash, Fit least) const;
  void add_placements(Steps& steps, const Arrival& arrival, uint32_t rounds, Fit least) const;
  [[nodiscard]] bool may_be_dead(BackendId gate) const;
  void watch_gates(Instant now);

  TableView view_;
  const ClaimIndex& claims_;
  Outbox& outbox_;
  absl::flat_hash_map<BackendId, uint32_t> id_lengths_;
  absl::flat_hash_map<BackendId, Instant> unreached_since_;
  Instant watch_at_;
  uint32_t ticks_ = 0;
};

}  // namespace hover
