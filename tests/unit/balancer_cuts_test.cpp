// A cut on a busy way is found between polls, and neither a dead link nor a queue passes for one.
#include <set>

#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

// Three balancers keep the round of polls that 96 would.
struct Cuts : ::testing::Test, BalancerRig {
  static constexpr size_t busy_gates = 20;

  Cuts() : BalancerRig(3, 1'800, 1800ms) {
    for (size_t gate = 0; gate < busy_gates; ++gate) gates[gate].arrivals = std::make_unique<Arrivals>();
    for (ScriptedGate& gate : gates) gate.answers_knocks = true;
    run_for(2s);
  }

  Route route_to(size_t gate) { return nodes[0].view.tables().route(backend_id(gate)); }

  // The first balancer sends each busy gate 100 packets a second.
  void carry_for(Duration time) {
    const Bytes packet = build_segment(segment(0));
    for (const Instant end = now + time; now < end; run_for(10ms)) {
      Outbox outbox{&nodes[0].view.tables()};
      for (size_t gate = 0; gate < busy_gates; ++gate)
        outbox.send(forward(*outbox.tables, backend_id(gate), route_to(gate), Evidence::stamp), packet);
      for (const Datagram& sent : outbox.packets) count(balancer_at(0), sent);
    }
  }
};

TEST_F(Cuts, ABusyWayIsLeftWithinHalfASecond) {
  Duration longest{};
  for (size_t gate = 0; gate < busy_gates; ++gate) {
    carry_for(130ms);
    ASSERT_FALSE(route_to(gate).detour);
    network = [=](Ipv4 from, Ipv4 to) {
      return from == balancer_at(0) && to == gate_at(gate) ? std::nullopt : std::optional(Duration{});
    };
    const Instant cut_at = now;
    while (!route_to(gate).detour && now < cut_at + 3s) carry_for(10ms);
    longest = std::max(longest, now - cut_at);
  }
  RecordProperty("longest_ms", static_cast<int>(longest / 1ms));
  EXPECT_LE(longest, 500ms);
}

TEST_F(Cuts, AnIdleWayCostsOnlyItsPollsAndABusyOneCostsTheGatesProcessNoMore) {
  size_t datagrams = 0;
  network = [&](Ipv4 from, Ipv4 to) {
    datagrams += from == balancer_at(0) && to == gate_at(0) ? 1 : 0;
    return Duration{};
  };
  run_for(3600ms);
  EXPECT_EQ(datagrams, 2);
  const size_t polls = gates[0].polls;
  carry_for(3600ms);
  EXPECT_EQ(gates[0].polls - polls, 2 * nodes.size());
}

TEST_F(Cuts, ADeadLinkThatThePollsTakeCostsNoLastingDetour) {
  is_on_dead_path = [](Ipv4 from, const Datagram& sent) {
    return from == balancer_at(0) && sent.to == gate_at(0) && sent.path == 0;
  };
  carry_for(6s);
  EXPECT_FALSE(route_to(0).detour);
  const SickPaths sick = nodes[0].machine->paths().sick_paths();
  ASSERT_EQ(sick.total, 1);
  EXPECT_EQ(sick.listed[0].dead_paths, 1);
}

TEST(Queues, ThatHoldPacketsForSecondsPassForLossOnlyOnce) {
  BalancerRig rig(1, 4);
  rig.let_gates_count();
  Tables& tables = rig.nodes[0].view.tables();
  // For how many ticks the way reads as sick.
  const auto carry = [&](Duration wait) {
    rig.packets_wait = wait;
    int sick = 0;
    for (int tick = 0; tick < 800; ++tick) {
      Outbox outbox{&tables};
      outbox.send(forward(tables, {}, tables.route({}), Evidence::stamp), build_segment(rig.segment(0)));
      rig.count(BalancerRig::balancer_at(0), outbox.packets.front());
      rig.run_for(10ms);
      sick += rig.nodes[0].machine->paths().is_sick({}) ? 1 : 0;
    }
    return sick;
  };
  EXPECT_EQ(carry(0s), 0);
  EXPECT_LE(carry(2s), 220);
  for (const Duration wait : {0s, 1s, 0s, 4s, 0s, 2s}) EXPECT_EQ(carry(wait), 0) << wait / 1s;
  EXPECT_GT(carry(1h), 0) << "a real loss is still found";
}

TEST(LargeFleet, EveryGateWhoseProcessIsDownIsReportedToTheControllers) {
  BalancerRig rig(1, 1'300);
  std::set<BackendId> heard;
  rig.is_sent = [&](const Received& sent) {
    if (const auto* status = std::get_if<Status>(&sent.message))
      heard.insert(status->programs_heard.begin(), status->programs_heard.end());
    return true;
  };
  for (BalancerRig::ScriptedGate& gate : rig.gates) {
    gate.up = false;
    gate.answers_knocks = true;
  }
  rig.run_for(6s);
  EXPECT_EQ(heard.size(), rig.gates.size());
}

}  // namespace
}  // namespace hover::testing
