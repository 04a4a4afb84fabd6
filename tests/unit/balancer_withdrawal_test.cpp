// A balancer leaves its clients only to balancers that would serve them better.
#include "unit/balancer_rig.hpp"
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct Withdrawal : ::testing::Test, BalancerRig {
  Withdrawal() : BalancerRig(4, 8) { let_gates_count(); }

  size_t ready_after(Duration time) {
    for (; time > Duration{}; time -= tick_interval) {
      for (size_t node = 0; node < nodes.size(); ++node) {
        if (nodes[node].machine->ready()) counts.at(node).forwarded += packets_per_s * tick_interval / 1s / ready();
        nodes[node].machine->set_engine_counts(counts.at(node));
      }
      run_for(tick_interval);
    }
    return ready();
  }
  [[nodiscard]] size_t ready() const {
    return std::ranges::count_if(nodes, [](const Node& node) { return node.machine->ready(); });
  }
  void afflict(size_t count, HostFault::Extent extent) {
    for (size_t node = 0; node < count; ++node) nodes[node].machine->set_fault({extent, "a fault"});
  }
  // Nothing that the first `count` balancers send reaches the first `lost` gates, or a balancer.
  void cut_off(size_t count, size_t lost) {
    network = [=](Ipv4 from, Ipv4 to) {
      const bool is_cut = from.value >= balancer_at(0).value && from.value < balancer_at(count).value &&
                          to.value >= balancer_at(0).value && to.value < gate_at(lost).value;
      return is_cut ? std::nullopt : std::optional(Duration{});
    };
  }
  void leave_routed(size_t count) {
    for (size_t node = 0; node < nodes.size(); ++node) nodes[node].machine->set_has_session(node < count);
  }
  void deafen(size_t count) {
    for (size_t node = 0; node < nodes.size(); ++node) nodes[node].blocked_port = node < count ? control_port : 0;
  }
  void lose_to_every_gate(uint64_t percent) {
    network = [percent, draws = uint64_t{0}](Ipv4 /*from*/, Ipv4 to) mutable {
      return to.value >= gate_at(0).value && remix(++draws) % 100 < percent ? std::nullopt : std::optional(Duration{});
    };
  }
  void expect_all_stay() {
    for (int spell = 0; spell < 200; ++spell) ASSERT_EQ(ready_after(100ms), 4);
  }

  uint64_t packets_per_s = 0;  // In the whole fleet.
  std::array<PacketCounts, 4> counts;
};

TEST_F(Withdrawal, AFaultOfOneFamilyTakesOutAtMostHalfOfTheBalancers) {
  for (const auto& [faulty, ready] : {std::pair{1, 3}, {2, 2}, {3, 4}, {4, 4}}) {
    afflict(faulty, HostFault::Extent::some_doors);
    EXPECT_EQ(ready_after(2s), ready) << faulty;
    EXPECT_EQ(ready_after(10s), ready) << faulty;
  }
}

TEST_F(Withdrawal, AFaultOfBothFamiliesTakesABalancerOutWhileAnyOtherIsSound) {
  afflict(3, HostFault::Extent::every_door);
  EXPECT_EQ(ready_after(1s), 1);
  afflict(4, HostFault::Extent::every_door);
  EXPECT_EQ(ready_after(2s), 4);
  EXPECT_EQ(nodes[0].machine->fault(), "a fault");
}

TEST_F(Withdrawal, OneThatCanSendNothingLeavesAndComesBack) {
  network = [](Ipv4 from, Ipv4 /*to*/) { return from == balancer_at(0) ? std::nullopt : std::optional(Duration{}); };
  EXPECT_EQ(ready_after(5s), 3);
  network = [](Ipv4, Ipv4) { return Duration{}; };
  EXPECT_EQ(ready_after(2s), 4);
}

TEST_F(Withdrawal, NobodyLeavesWhenEveryControlPortIsBlocked) {
  deafen(4);
  expect_all_stay();
  EXPECT_EQ(nodes[0].machine->fault(), "nothing reaches its control port");
  afflict(4, HostFault::Extent::every_door);
  expect_all_stay();
  deafen(0);
  expect_all_stay();
}

TEST_F(Withdrawal, DeafBalancersLeaveOnlyWhileOneThatHearsGetsTraffic) {
  for (const auto& [deaf, ready] : {std::pair{1, 3}, {2, 2}, {3, 1}, {4, 4}, {3, 1}}) {
    deafen(deaf);
    for (int spell = 0; spell < 20; ++spell) ASSERT_GE(ready_after(100ms), 1) << deaf;
    EXPECT_EQ(ready_after(1s), ready) << deaf;
    EXPECT_EQ(ready_after(10s), ready) << deaf;
  }
  leave_routed(3);
  EXPECT_EQ(ready_after(2s), 4);
}

TEST_F(Withdrawal, DeafBalancersFindEachOtherAfterARestart) {
  deafen(4);
  for (size_t node = 0; node < nodes.size(); ++node) start_balancer(node);
  EXPECT_EQ(ready_after(5s), 4);
  expect_all_stay();
}

TEST_F(Withdrawal, OneThatLacksAGateAndADetourLeavesWhileOthersGetTraffic) {
  cut_off(1, 1);
  EXPECT_EQ(ready_after(5s), 3);
  EXPECT_FALSE(nodes[0].machine->ready());
  leave_routed(1);
  EXPECT_EQ(ready_after(1s), 4);
}

TEST_F(Withdrawal, MostBalancersOfABusyFleetDoNotLeaveForOneGate) {
  packets_per_s = 12'000;
  cut_off(3, 1);
  expect_all_stay();
}

TEST_F(Withdrawal, InAQuietFleetTheyDoUntilItGetsBusy) {
  packets_per_s = 8'000;
  cut_off(3, 1);
  EXPECT_EQ(ready_after(6s), 1);
  packets_per_s = 18'000;
  for (int spell = 0; spell < 100; ++spell) ASSERT_EQ(ready_after(100ms), 1);
  packets_per_s = 200'000;
  EXPECT_EQ(ready_after(2s), 4);
  expect_all_stay();
}

// A client that speaks at the cut tries again after about 6.5 s, and then not until 13.
TEST(QuietFleet, ABalancerThatHearsOnlyReferenceGatesLeavesWellBeforeAClientsSixthTry) {
  for (Duration age = 500ms; age < 6s; age += 330ms) {
    SmallFleet fleet(2, 8);
    for (size_t i = 0; i < 2; ++i) {
      fleet.start_balancer(i);
      fleet.balancers[i].machine->set_has_session(true);
    }
    fleet.run_for(age);
    fleet.cut(SmallFleet::balancer_address(0), SmallFleet::backend_address(0));
    fleet.cut(SmallFleet::balancer_address(1), SmallFleet::balancer_address(0));
    fleet.cut(SmallFleet::balancer_address(0), SmallFleet::balancer_address(1));
    fleet.run_for(std::max<Duration>(4500ms, 6200ms - age));
    EXPECT_FALSE(fleet.balancers[0].machine->ready()) << age / 1ms;
    EXPECT_TRUE(fleet.balancers[1].machine->ready()) << age / 1ms;
  }
}

TEST(QuietFleet, AnIdleStandbyKeepsNobodyOutWhileAnotherBalancerIsBusy) {
  std::vector<Ipv4> balancers;
  for (uint32_t number = 1; number <= 12; ++number) balancers.push_back({number});
  Peers peers(balancers[0], balancers);
  hover::Withdrawal withdrawal(peers);
  Instant now{1h};
  for (const uint16_t with_room : {2, 1}) {
    for (const Instant end = now + 5s; now < end; now += 100ms) {
      peers.note_better({99}, {2, with_room}, now);
      withdrawal.review({.losses = {.gates = {backend_id(0)}, .members = 8}}, now);
    }
    EXPECT_EQ(withdrawal.has_left(), with_room == 2);
  }
}

TEST_F(Withdrawal, MostBalancersLeaveForAQuarterOfTheGates) {
  cut_off(3, 2);
  EXPECT_EQ(ready_after(6s), 1);
  EXPECT_EQ(ready_after(10s), 1);
  EXPECT_TRUE(nodes[3].machine->ready());
}

TEST_F(Withdrawal, NobodyYieldsToBalancersThatGetNoTraffic) {
  leave_routed(1);
  cut_off(1, 7);
  expect_all_stay();
  afflict(1, HostFault::Extent::every_door);
  expect_all_stay();
}

TEST_F(Withdrawal, WithoutSessionsOnlyBalancersThatProbesReachAreYieldedTo) {
  leave_routed(0);
  routed = {0};
  run_for(3s);
  afflict(1, HostFault::Extent::every_door);
  expect_all_stay();
  routed = {0, 1};
  EXPECT_EQ(ready_after(3s), 3);
}

TEST_F(Withdrawal, PacketsStandInForASession) {
  leave_routed(0);
  cut_off(1, 1);
  for (uint64_t packets = 1; packets <= 5; ++packets) {
    for (Node& node : nodes) node.machine->set_engine_counts({.forwarded = packets});
    run_for(1s);
  }
  EXPECT_FALSE(nodes[0].machine->ready());
}

TEST_F(Withdrawal, OneThatAloneReachesAGateStays) {
  network = [](Ipv4 from, Ipv4 to) {
    const bool is_first = from == balancer_at(0);
    const bool is_cut = is_first ? to.value > balancer_at(0).value && to.value < gate_at(2).value : to == gate_at(2);
    return is_cut ? std::nullopt : std::optional(Duration{});
  };
  expect_all_stay();
}

// They never find the gate silent.
TEST_F(Withdrawal, NobodyYieldsToBalancersThatLoseTheirAnswers) {
  gates[0].up = false;
  for (int spell = 0; spell < 200; ++spell) {
    for (size_t node = 1; node < nodes.size(); ++node) nodes[node].machine->handle_lost_answers();
    ASSERT_EQ(ready_after(100ms), 4);
  }
}

TEST_F(Withdrawal, NobodyLeavesForLossyGates) {
  network = [draws = uint64_t{0}](Ipv4 /*from*/, Ipv4 to) mutable {
    return to.value >= gate_at(4).value && remix(++draws) % 10 < 8 ? std::nullopt : std::optional(Duration{});
  };
  expect_all_stay();
}

TEST_F(Withdrawal, OneWithAShutDataPortLeavesUnlessAllHaveOne) {
  nodes[0].blocked_port = data_port;
  EXPECT_EQ(ready_after(4s), 3);
  EXPECT_EQ(nodes[0].machine->fault(), "nothing reaches its data port");
  for (Node& node : nodes) node.blocked_port = data_port;
  EXPECT_EQ(ready_after(3s), 4);
  expect_all_stay();
}

TEST_F(Withdrawal, OneWithALossyLinkLeavesOnceAndReturnsWhenItIsMended) {
  uint64_t percent = 5;
  network = [&, draws = uint64_t{0}](Ipv4 from, Ipv4 /*to*/) mutable {
    return from == balancer_at(0) && remix(++draws) % 100 < percent ? std::nullopt : std::optional(Duration{});
  };
  expect_all_stay();
  percent = 30;
  run_for(4s);
  for (int spell = 0; spell < 200; ++spell) ASSERT_EQ(ready_after(100ms), 3);
  percent = 0;
  EXPECT_EQ(ready_after(3s), 4);
}

TEST_F(Withdrawal, OneWhoseLinkLosesWhatComesInLeaves) {
  network = [draws = uint64_t{0}](Ipv4 /*from*/, Ipv4 to) mutable {
    return to == balancer_at(0) && remix(++draws) % 100 < 30 ? std::nullopt : std::optional(Duration{});
  };
  run_for(4s);
  for (int spell = 0; spell < 200; ++spell) ASSERT_EQ(ready_after(100ms), 3);
  EXPECT_EQ(nodes[0].machine->fault(), "its link loses many packets");
}

// Many polls are answered too late, but nothing is lost.
TEST_F(Withdrawal, NobodyLeavesForSlowAnswers) {
  network = [draws = uint64_t{0}](Ipv4 from, Ipv4 to) mutable {
    const bool is_slow = from.value >= gate_at(0).value && to == balancer_at(0) && remix(++draws) % 100 < 40;
    return std::optional<Duration>(is_slow ? 150ms : 0ms);
  };
  expect_all_stay();
}

TEST_F(Withdrawal, OneWhoseLinkFlapsSoonStaysOut) {
  bool is_lossy = false;
  network = [&, draws = uint64_t{0}](Ipv4 from, Ipv4 /*to*/) mutable {
    return is_lossy && from == balancer_at(0) && remix(++draws) % 100 < 30 ? std::nullopt : std::optional(Duration{});
  };
  size_t returns = 0;
  for (int flap = 0; flap < 12; ++flap) {
    is_lossy = true;
    EXPECT_EQ(ready_after(5s), 3);
    is_lossy = false;
    returns += ready_after(5s) - 3;
  }
  EXPECT_LE(returns, 2);
  EXPECT_EQ(ready_after(25s), 4);
}

TEST_F(Withdrawal, AFaultyBalancerStaysOutWhileGatesAreDownForAll) {
  afflict(1, HostFault::Extent::some_doors);
  gates[0].up = false;
  EXPECT_EQ(ready_after(6s), 3);
  afflict(1, HostFault::Extent::every_door);
  for (size_t gate = 0; gate < 5; ++gate) gates[gate].up = false;
  EXPECT_EQ(ready_after(6s), 3);
}

TEST_F(Withdrawal, AFaultyBalancerStaysOutWhileAllLoseAFewPackets) {
  afflict(1, HostFault::Extent::some_doors);
  run_for(2s);
  lose_to_every_gate(8);
  for (int spell = 0; spell < 300; ++spell) ASSERT_EQ(ready_after(100ms), 3);
}

TEST_F(Withdrawal, NobodyLeavesForALossThatAllShare) {
  for (const uint64_t percent : {10, 15, 20, 30, 40, 50, 60}) {
    SCOPED_TRACE(percent);
    lose_to_every_gate(percent);
    for (int spell = 0; spell < 3; ++spell) expect_all_stay();
  }
}

TEST_F(Withdrawal, OneThatLosesMostPacketsStaysOut) {
  network = [draws = uint64_t{0}](Ipv4 from, Ipv4 /*to*/) mutable {
    return from == balancer_at(0) && remix(++draws) % 100 < 65 ? std::nullopt : std::optional(Duration{});
  };
  run_for(4s);
  for (int spell = 0; spell < 200; ++spell) ASSERT_EQ(ready_after(100ms), 3);
}

// One of 0.5.0 says that it is sound however many polls it misses.
TEST(Fitness, APeerThatMeasuresNoLossIsNoBetterThanALossyBalancer) {
  EXPECT_FALSE(Fitness{.is_sound = true}.does_better_than({.members = 8, .loss_percent = 20, .is_sampled = true}));
  EXPECT_FALSE(Fitness{.is_sound = true}.does_better_than({.members = 8, .loss_percent = 60, .is_sampled = true}));
}

// The gates' programs go on carrying connections.
TEST_F(Withdrawal, NobodyLeavesWhenEveryGateFallsSilent) {
  for (ScriptedGate& gate : gates) gate.up = false;
  for (int spell = 0; spell < 100; ++spell) ASSERT_EQ(ready_after(100ms), 4);
}

}  // namespace
}  // namespace hover::testing
