// Overload sheds work and never adds any, and no one party takes more than its share.
#include <random>

#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct BudgetTest : ::testing::Test, BalancerRig {
  BudgetTest() : BalancerRig(3, 200) {}

  // By the busiest balancer.
  size_t polls_and_relays_in(Duration time) {
    for (Node& node : nodes) node.polls_and_relays = 0;
    run_for(time);
    size_t most = 0;
    for (const Node& node : nodes) most = std::max(most, node.polls_and_relays);
    return most;
  }

  void expect_bounded_and_then_whole(decltype(network) trouble) {
    const size_t quiet = polls_and_relays_in(2s);
    std::swap(network, trouble);
    for (int spell = 0; spell < 5; ++spell) EXPECT_LE(polls_and_relays_in(2s), 2 * quiet);
    std::swap(network, trouble);
    EXPECT_LE(polls_and_relays_in(2s), 2 * quiet);
    for (size_t node = 0; node < nodes.size(); ++node) {
      EXPECT_EQ(load(node).silent_backends, 0);
      EXPECT_EQ(load(node).detoured_backends, 0);
    }
  }

  static bool is_gate(Ipv4 address) { return !(address < gate_at(0)); }

  std::mt19937 random{1};
};

TEST_F(BudgetTest, LossAtMostDoublesThePolls) {
  for (const unsigned percent : {10, 50, 90}) {
    expect_bounded_and_then_whole([&](Ipv4 from, Ipv4 to) {
      return (is_gate(from) || is_gate(to)) && random() % 100 < percent ? std::nullopt : std::optional(Duration{});
    });
  }
}

TEST_F(BudgetTest, AnswersThatAreSecondsLateAtMostDoubleThePolls) {
  expect_bounded_and_then_whole(
      [&](Ipv4 from, Ipv4 /*to*/) { return is_gate(from) ? static_cast<int>(random() % 900) * 1ms : 0ms; });
}

TEST_F(BudgetTest, ABalancerCutOffFromEveryGateDetoursThemAllWithinTheBudget) {
  const auto cut = [&](Ipv4 from, Ipv4 to) {
    return from == balancer_at(0) && is_gate(to) ? std::nullopt : std::optional(Duration{});
  };
  expect_bounded_and_then_whole(cut);
  network = cut;
  run_for(3s);
  EXPECT_EQ(load().detoured_backends, gates.size());
  EXPECT_EQ(load().silent_backends, 0);
}

TEST_F(BudgetTest, HalfOfTheGatesCrashingAreLeftOutInTwoSecondsWithinTheBudget) {
  const size_t quiet = polls_and_relays_in(2s);
  for (size_t gate = 0; gate < gates.size(); gate += 2) gates[gate].up = false;
  EXPECT_LE(polls_and_relays_in(1900ms), 2 * quiet);
  EXPECT_EQ(load().silent_backends, gates.size() / 2);
  EXPECT_LE(polls_and_relays_in(2s), quiet);
}

TEST_F(BudgetTest, ABalancerThatRunsOnlyNowAndThenStaysReadyAndThinksNobodySilent) {
  network = [](Ipv4 /*from*/, Ipv4 /*to*/) { return 1ms; };
  for (const Duration gap : {300ms, 1200ms, 4000ms}) {
    tick_interval = gap;
    for (int tick = 0; tick < 30; ++tick) {
      run_for(gap);
      ASSERT_TRUE(nodes[0].machine->ready());
      ASSERT_EQ(load().silent_backends, 0);
    }
  }
}

TEST_F(BudgetTest, AnswersThatABalancerDropsItselfMakeNoGateSilent) {
  network = [&](Ipv4 from, Ipv4 to) -> std::optional<Duration> {
    if (to != balancer_at(0) || from == controller) return 0ms;
    nodes[0].machine->handle_lost_answers();
    return std::nullopt;
  };
  run_for(5s);
  EXPECT_EQ(load().silent_backends, 0);
}

TEST_F(BudgetTest, ABacklogOfHellosDrawsOnePoll) {
  gates[0].channel = Channel(gate_at(0), {ControlKey{{5}}}, 99);
  network = [](Ipv4 from, Ipv4 /*to*/) { return from == gate_at(0) ? 10ms : 0ms; };
  for (uint32_t client = 0; client < 5'000; ++client) {
    if (tables_choice(segment(client)) == 0) offer(segment(client));
  }
  gates[0].polls = 0;
  run_for(20ms);
  EXPECT_LE(gates[0].polls, 1 + nodes.size());
}

TEST_F(BudgetTest, HellosThatAreReadAfterTheGatesAnswerDrawNoPolls) {
  gates[0].channel = Channel(gate_at(0), {ControlKey{{5}}}, 99);
  Duration backlog{};
  network = [&](Ipv4 from, Ipv4 /*to*/) { return from == gate_at(0) ? backlog += 10ms : 0ms; };
  for (uint32_t client = 0; client < 20'000; ++client) {
    if (tables_choice(segment(client)) == 0) send(segment(client));
  }
  ASSERT_GE(backlog, 100ms);
  network = [](Ipv4 /*from*/, Ipv4 /*to*/) { return 0ms; };
  gates[0].polls = 0;
  run_for(100ms);
  EXPECT_LE(gates[0].polls, 2 + nodes.size());
}

TEST_F(BudgetTest, ALookupAsksAGateThreeTimesAtMostAndTakesALateAnswer) {
  own(7, segment(0));
  run_for(500ms);
  network = [](Ipv4 from, Ipv4 /*to*/) { return from == gate_at(7) ? 750ms : 0ms; };
  run_for(3s);
  send(segment(0));
  run_for(1s);
  EXPECT_LE(gates[7].asked.size(), 3);
  EXPECT_EQ(gates[7].packets.size(), 1);
}

TEST_F(BudgetTest, SilenceDoesNotMultiplyAFloodsQuestions) {
  for (uint32_t fake = 0; fake < 5'000; ++fake) {
    for (size_t gate = 0; gate < 5; ++gate)
      gates[(fake + gate) % 200].claims.hold(claim_of(segment(fake)).whole_bucket());
  }
  run_for(500ms);
  network = [](Ipv4 from, Ipv4 /*to*/) { return is_gate(from) ? 700ms : 0ms; };
  for (uint32_t fake = 0; fake < 5'000; ++fake) {
    send(segment(fake));
    if (fake % 10 == 0) run_for(10ms);
  }
  run_for(1s);
  EXPECT_GT(load().lookups, 4'000);
  EXPECT_LE(total(&ScriptedGate::asked), load().lookups + 6 * 3'000 + 600)
      << "six seconds of the budgets, and their burst";
}

TEST_F(BudgetTest, OneFlowWithVaryingNumbersLeavesRoomForOthers) {
  gates[0].claims.hold(claim_of(segment(0)));
  for (uint32_t client = 1; client <= 200; ++client) own(client % 200, segment(client));
  run_for(500ms);
  Segment wild = segment(0);
  for (uint32_t tick = 1; tick <= 200; ++tick) {
    for (int packet = 0; packet < 700; ++packet) {
      std::tie(wild.seq, wild.ack) = std::pair(random(), random());
      offer(wild);
    }
    send(segment(tick));
    run_for(10ms);
  }
  EXPECT_EQ(total(&ScriptedGate::packets), 200);
  EXPECT_LT(load().lookups, 300);
}

TEST_F(BudgetTest, ACrashedGatesClientsLeaveRoomForOthers) {
  constexpr uint32_t clients = 40'000;
  for (uint32_t client = 1; client <= clients; ++client) gates[1].claims.hold(claim_of(segment(client)));
  own(0, segment(0));
  run_for(1s);
  gates[1].up = false;
  for (uint32_t client = 1; client <= clients; ++client) offer(segment(client));
  send(segment(0));
  EXPECT_EQ(gates[0].packets.size(), 1);
}

}  // namespace
}  // namespace hover::testing
