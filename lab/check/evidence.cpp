#include "lab/check/evidence.hpp"

#include <future>

#include "lab/check/record_file.hpp"
#include "lab/check/spans.hpp"

namespace hover::lab {
namespace {

JoinedConnection join(const Call& call, const RunEvidence& evidence) {
  JoinedConnection connection{.call = &call, .backend = call.backend};
  const Micros handshake_over = connection.connected() ? call.connected_at() : call.ended_at();
  // A router reads its clock once for a batch, so its times can be early. The sequence number tells this call's SYNs
  // from those of the 5-tuple's last client.
  const Micros earliest = call.at - one_second;
  connection.syns = evidence.syns.of(call.flow, earliest, handshake_over);
  while (!connection.syns.empty() && connection.syns.front().seq != connection.syns.back().seq) {
    connection.syns = connection.syns.subspan(1);
  }
  if (!connection.connected() || connection.syns.empty()) return connection;

  // An idle client never hears its backend's name. It took the first SYN-ACK that fitted.
  for (const SynAck& syn_ack : evidence.syn_acks.of(call.flow, earliest, handshake_over)) {
    if (syn_ack.ack != connection.syns.back().seq + 1) continue;
    if (call.backend != 0 && syn_ack.backend != call.backend) continue;
    connection.syn_ack = &syn_ack;
    connection.backend = syn_ack.backend;
    break;
  }
  return connection;
}

}  // namespace

RunEvidence RunEvidence::read(const Folder& folder) {
  const auto path = folder.records();
  std::vector<std::future<void>> loads;
  const auto load =
      [&]<template <typename...> typename Holder, typename Record, typename... Rest>(Holder<Record, Rest...>& holder) {
        loads.push_back(std::async(std::launch::async, [&] { holder = Holder<Record>(read_records<Record>(path)); }));
      };
  RunEvidence evidence;
  evidence.plan = Plan::load(folder);
  evidence.facts = read_facts(folder);
  std::apply([&](auto&... holder) { (load(holder), ...); },
             std::tie(evidence.calls, evidence.stalls, evidence.comebacks, evidence.syns, evidence.syn_acks,
                      evidence.resets, evidence.moves, evidence.losses, evidence.lookups, evidence.server_events,
                      evidence.deliveries, evidence.moved_wait_bins, evidence.wait_bins, evidence.wait_tallies,
                      evidence.ecmp_changes, evidence.tallies, evidence.table_uses, evidence.hindrances, evidence.loads,
                      evidence.cpu_uses, evidence.quic_calls));
  for (const auto& loading : loads) loading.wait();
  for (auto& loading : loads) loading.get();
  return evidence;
}

uint32_t RunEvidence::balancer_before(FlowId flow, Micros time) const {
  const auto sent = syns.of(flow, start_of_time, time);
  if (sent.empty()) return 0;
  const auto moved = moves.of(flow, sent.back().at, time);
  return moved.empty() ? sent.back().balancer : moved.back().balancer;
}

std::vector<JoinedConnection> join_connections(const RunEvidence& evidence) {
  std::vector<JoinedConnection> connections;
  connections.reserve(evidence.calls.all().size());
  for (const Call& call : evidence.calls.all()) connections.push_back(join(call, evidence));
  return connections;
}

}  // namespace hover::lab
