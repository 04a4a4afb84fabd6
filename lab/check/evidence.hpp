#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "lab/check/records.hpp"
#include "lab/fleet/facts.hpp"
#include "lab/fleet/plan.hpp"

namespace hover::lab {

// Records of one type, in order of flow and then of time. Those of one batch share a time, and keep their order.
template <typename Record>
class ByFlow {
 public:
  ByFlow() = default;
  explicit ByFlow(std::vector<Record> records) : records_(std::move(records)) {
    std::ranges::stable_sort(records_, {}, key);
  }

  // A flow's records from `from` to `to`, both included.
  [[nodiscard]] std::span<const Record> of(FlowId flow, Micros from, Micros to) const {
    const auto first = std::ranges::lower_bound(records_, std::pair(flow, from), {}, key);
    const auto is_past = [&](const Record& record) { return record.flow != flow || record.at > to; };
    return {first, std::find_if(first, records_.end(), is_past)};
  }

  [[nodiscard]] const std::vector<Record>& all() const { return records_; }

 private:
  static std::pair<FlowId, Micros> key(const Record& record) { return {record.flow, record.at}; }

  std::vector<Record> records_;
};

// What one machine needs of all that was written down in a run (parcels.hpp).
struct RunEvidence {
  [[nodiscard]] static RunEvidence read(const Folder& folder);

  // The balancer that the flow's last packet before `time` went to, or 0.
  [[nodiscard]] uint32_t balancer_before(FlowId flow, Micros time) const;

  Plan plan;
  std::vector<Fact> facts;  // In order of time.
  ByFlow<Call> calls;
  ByFlow<Stall> stalls;
  ByFlow<Comeback> comebacks;
  ByFlow<Syn> syns;
  ByFlow<SynAck> syn_acks;
  ByFlow<Reset> resets;
  ByFlow<Move> moves;
  ByFlow<Loss> losses;
  ByFlow<LookupSeen> lookups;
  ByFlow<ServerEvent> server_events;
  std::vector<Delivery> deliveries;
  std::vector<QuicCall> quic_calls;
  std::vector<WaitBin> wait_bins;
  std::vector<MovedWaitBin> moved_wait_bins;
  std::vector<WaitTally> wait_tallies;
  std::vector<EcmpChange> ecmp_changes;
  std::vector<RouterTally> tallies;
  std::vector<TableUse> table_uses;
  std::vector<Hindrance> hindrances;
  std::vector<MachineLoad> loads;
  std::vector<CpuUse> cpu_uses;
};

// A client's call, joined with the handshake that the router saw.
struct JoinedConnection {
  const Call* call = nullptr;
  std::span<const Syn> syns;        // Those that went on to a balancer.
  const SynAck* syn_ack = nullptr;  // The first from its backend, if it connected.
  uint32_t backend = 0;             // 0 if none is known.

  [[nodiscard]] bool connected() const { return call->ending != Ending::never_connected; }
  // When the client sent the SYN that `syn_ack` answers. The router's times can be early.
  [[nodiscard]] Micros accepted_syn_at() const {
    return std::max(call->at, syns[std::min(syn_ack->syn, syns.size() - 1)].at);
  }
  // When its backend is known to have had it.
  [[nodiscard]] Micros held_from() const { return syn_ack != nullptr ? syn_ack->at : call->connected_at(); }
};

// One for each call, in the same order. They point into the evidence.
[[nodiscard]] std::vector<JoinedConnection> join_connections(const RunEvidence& evidence);

}  // namespace hover::lab
