// Many balancers share the watch: each polls rarely, and all act soon on what any of them sees.
#include <random>
#include <set>

#include "unit/balancer_rig.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

Duration round_of(size_t balancers, size_t gates) {
  PollSchedule poll_schedule(1, {});
  poll_schedule.resize(gates, balancers, balancers);
  return poll_schedule.round();
}

TEST(PollSchedule, TheRoundGrowsWithTheFleetUpToALimit) {
  EXPECT_EQ(round_of(3, 6), 100ms);
  EXPECT_EQ(round_of(16, 10'000), 400ms);
  EXPECT_EQ(round_of(256, 400), 400ms);
  EXPECT_EQ(round_of(48, 1'800), 1200ms);
  EXPECT_EQ(round_of(512, 16'000), Poll::longest_round);
}

TEST(PollSchedule, NoGateMissesItsTurnWhenTheSetGrows) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    PollSchedule poll_schedule(seed, Poll::longest_round);
    std::array<int, 6> turns{};
    for (Duration time{}; time <= poll_schedule.round(); time += 10ms) {
      poll_schedule.advance(10ms, time < 1s ? 5 : 6, [&](BackendId id) { ++turns.at(index_of(id)); });
    }
    EXPECT_EQ(std::count(turns.begin(), turns.begin() + 5, 0), 0) << seed;
  }
}

TEST(PollSchedule, EachBalancerGivesAGateOneTurnInARoundAndTogetherTheyLeaveNoLongGap) {
  std::vector<Duration> turns;
  for (uint64_t seed = 0; seed < 256; ++seed) {
    PollSchedule poll_schedule(seed, {});
    poll_schedule.resize(10'000, 256, 256);
    for (Duration time{}; time < poll_schedule.round(); time += 10ms) {
      poll_schedule.advance(10ms, 10'000, [&](BackendId id) {
        if (id == backend_id(77)) turns.push_back(time);
      });
    }
    ASSERT_EQ(turns.size(), seed + 1);
  }
  std::ranges::sort(turns);
  for (size_t i = 1; i < turns.size(); ++i) EXPECT_LT(turns[i] - turns[i - 1], 200ms);
}

TEST(HealthGossip, TwoPeersGiveAGateUpAndAnyoneThatItAnswersClearsIt) {
  const BackendId id = backend_id(3);
  const Condition well{.heard = true, .accepting = true};
  HealthGossip witness;
  HealthGossip other;
  for (HealthGossip* balancer : {&witness, &other}) {
    balancer->see(id, well);
    EXPECT_TRUE(balancer->hear({id, Hints::out_of_reach}));
    EXPECT_FALSE(balancer->is_lost(id));
    EXPECT_TRUE(balancer->hear({id, Hints::out_of_reach}));
    EXPECT_TRUE(balancer->is_lost(id));
  }
  witness.see(id, well);
  EXPECT_FALSE(witness.is_lost(id));
  EXPECT_FALSE(other.hear(witness.take_to_tell().hints.at(0)));
  EXPECT_FALSE(other.is_lost(id));
}

struct SharedWatch : BalancerRig {
  using BalancerRig::BalancerRig;

  // How many balancers, from the `first` on, send it SYNs.
  size_t users_of(size_t gate, size_t first = 0) {
    return std::count_if(nodes.begin() + static_cast<ptrdiff_t>(first), nodes.end(),
                         [&](const Node& node) { return node.view.tables().open_doors[gate].get() == all_doors; });
  }
  size_t polls_and_relays_in(Duration time) {
    for (Node& node : nodes) node.polls_and_relays = 0;
    run_for(time);
    return std::ranges::max_element(nodes, {}, &Node::polls_and_relays)->polls_and_relays;
  }
  void cut(auto is_cut) {
    network = [=](Ipv4 from, Ipv4 to) { return is_cut(from, to) ? std::nullopt : std::optional(Duration{}); };
  }
  void heal() {
    cut([](Ipv4 /*from*/, Ipv4 /*to*/) { return false; });
  }

  const uint32_t all_doors = nodes[0].view.tables().open_doors[0].get();
};

// With the round of 256 balancers, which these 32 cover an eighth as well.
struct LongRoundTest : ::testing::Test, SharedWatch {
  LongRoundTest() : SharedWatch(32, 100, Poll::longest_round) {}
};

TEST_F(LongRoundTest, EachKindOfFaultIsLeftOutByAllInTwoSecondsAndTakenBack) {
  ASSERT_EQ(users_of(7), nodes.size());
  gates[7].up = false;
  gates[37].ailments = {{{1883, true}, Ill::not_ready}};
  gates[67].blocked_port = data_port;
  run_for(1900ms);
  for (const size_t gate : {7, 37, 67}) EXPECT_EQ(users_of(gate), 0) << gate;
  EXPECT_EQ(users_of(8), nodes.size());

  gates[7].up = true;
  gates[67].blocked_port = 0;
  run_for(1s);
  for (const size_t gate : {7, 67}) EXPECT_EQ(users_of(gate), nodes.size()) << gate;
}

TEST_F(LongRoundTest, ACutOfOneWayIsDetouredWithinARoundAndEndsSoonAfterIt) {
  cut([](Ipv4 from, Ipv4 to) { return from == balancer_at(0) && to == gate_at(5); });
  run_for(Poll::longest_round + 120ms);
  EXPECT_EQ(load().detoured_backends, 1);
  EXPECT_EQ(users_of(5), nodes.size());
  heal();
  run_for(1100ms);
  EXPECT_EQ(load().detoured_backends, 0);
}

TEST_F(LongRoundTest, PeersThatGiveUpAHealthyGateCostItOnePollAtMost) {
  censor = [](Status& status) { status.reach.clear(); };
  for (size_t node = 0; node < 4; ++node) start_balancer(node);
  run_for(2s);
  cut([](Ipv4 from, Ipv4 to) { return from < balancer_at(4) && to == gate_at(5); });
  Duration left_out{};
  for (int tick = 0; tick < 600; ++tick) {
    run_for(10ms);
    if (nodes[9].view.tables().open_doors[5].get() != all_doors) left_out += 10ms;
  }
  EXPECT_EQ(load(0).silent_backends, 1) << "it knows of no detour";
  EXPECT_LE(left_out, PollSchedule::longest_step);
  EXPECT_EQ(users_of(5, 4), nodes.size() - 4);
}

TEST_F(LongRoundTest, OnlyAFewTellWhatAllSee) {
  std::set<Ipv4> tellers;
  is_sent = [&](const Received& sent) {
    if (const auto* news = part_of(sent.message, &Status::hints); news && !news->hints.empty())
      tellers.insert(sent.from);
    return true;
  };
  // Balancers that start together greet in the same tick.
  for (size_t node = 0; node < nodes.size(); ++node, run_for(10ms)) start_balancer(node);
  run_for(2s);
  EXPECT_EQ(tellers.size(), 0);
  gates[7].up = false;
  run_for(3s);
  EXPECT_EQ(users_of(7), 0);
  EXPECT_LE(tellers.size(), 8);
}

TEST_F(LongRoundTest, ALookupWaitsOutTheRoundForAnOrphansProof) {
  gates[5].claims.hold(claim_of(segment(0)));
  run_for(Poll::longest_round);
  send(segment(0));
  run_for(Poll::longest_round + 200ms);
  EXPECT_EQ(gates[5].orphans.size(), 1);
}

TEST_F(LongRoundTest, AGateThatCallsIsPolledAheadOfItsTurn) {
  gates[5].polls = 0;
  for (size_t node = 0; node < nodes.size(); ++node)
    gates[5].channel.send(balancer_at(node), Status{.greeting = Greeting{Role::gate}});
  run_for(1s);
  EXPECT_GE(gates[5].polls, nodes.size());
}

// Just large enough for a round of 800 ms.
struct LargeFleetTest : ::testing::Test, SharedWatch {
  LargeFleetTest() : SharedWatch(32, 800) {}
};

TEST_F(LargeFleetTest, NoTroubleMoreThanDoublesThePollsAndAllIsWellSoonAfter) {
  const size_t quiet = polls_and_relays_in(2s);
  EXPECT_NEAR(quiet, 2'000, 20);
  std::mt19937 random(1);
  cut([&](Ipv4 /*from*/, Ipv4 /*to*/) { return random() % 100 < 60; });
  for (int spell = 0; spell < 2; ++spell) EXPECT_LE(polls_and_relays_in(2s), 2 * quiet);
  cut([](Ipv4 from, Ipv4 to) { return from == balancer_at(0) && (!(to < gate_at(0)) || to.value % 2 == 0); });
  EXPECT_LE(polls_and_relays_in(2s), 2 * quiet);
  heal();
  EXPECT_LE(polls_and_relays_in(3s), 3 * quiet);
  for (size_t gate = 0; gate < gates.size(); ++gate) EXPECT_EQ(users_of(gate), nodes.size()) << gate;
  EXPECT_EQ(load().detoured_backends, 0);
}

TEST_F(LargeFleetTest, AThirdOfTheGatesAreLeftOutInTwoSecondsThoughAThirdOfTheBalancersGoWithThem) {
  cut([](Ipv4 from, Ipv4 to) { return std::min(from, to) < balancer_at(11); });
  for (size_t gate = 0; gate < gates.size(); gate += 3) gates[gate].up = false;
  run_for(2s);
  for (size_t gate = 0; gate < gates.size(); ++gate) ASSERT_EQ(users_of(gate, 11), gate % 3 == 0 ? 0 : 21) << gate;
}

TEST_F(LargeFleetTest, ARackIsLeftOutInTwoSecondsThoughTheNetworkLosesManyPackets) {
  constexpr size_t rack = 60;
  std::mt19937 random(1);
  cut([&](Ipv4 /*from*/, Ipv4 /*to*/) { return random() % 100 < 40; });
  for (size_t gate = 0; gate < rack; ++gate) gates[gate].up = false;
  run_for(2s);
  size_t users = 0;
  for (const Instant end = now + 1s; now < end; run_for(50ms)) {
    for (size_t gate = 0; gate < rack; ++gate) users += users_of(gate);
  }
  KNOWN_ISSUE("Health", EXPECT_EQ(users, 0));
}

TEST_F(LargeFleetTest, ABalancerCountsOnNoPeerThatSendsNoHints) {
  censor = [](Status& status) { status.hints.reset(); };
  start_balancer(0);
  run_for(1s);
  gates[7].up = false;
  EXPECT_NEAR(polls_and_relays_in(1100ms), 2'200, 100);
  EXPECT_EQ(load().silent_backends, 1);
}

}  // namespace
}  // namespace hover::testing
