// Whom heirs reset, and on what proof.
#include <gtest/gtest.h>

#include "support/will_rig.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

struct Heirs : ::testing::Test, ListRig {
  Heirs() : ListRig("aabbcc") {}

  static uint32_t number_of(uint32_t client) { return static_cast<uint32_t>(remix(client + 1)); }
  void fill(uint32_t clients) {
    for (uint32_t client = 0; client < clients; ++client) open(first, client, number_of(client));
    pass(1s);
  }
  void crash_and_remove() {
    first.process.reset();
    removed.insert(first.address);
  }
  // The clients that are sent their very number.
  size_t told_within(Duration time) {
    pass(time);
    return std::ranges::count_if(take_resets(), [](const auto& one) { return one.second == number_of(one.first); });
  }
  bool is_answered(const Orphan& orphan) {
    nodes[2].process->heir.take(orphan);
    pass(1s);
    return take_resets().contains({orphan.flow.client.tail, orphan.ack});
  }

  Node& first = nodes[0];
};

TEST_F(Heirs, SilenceResetsNobodyAndNorDoesARemovalWithoutAQuorum) {
  fill(100);
  first.process.reset();
  EXPECT_EQ(told_within(30s), 0);
  has_quorum = false;
  removed.insert(first.address);
  EXPECT_EQ(told_within(10s), 0);
  has_quorum = true;
  EXPECT_EQ(told_within(5s), 100);
}

TEST_F(Heirs, OneIsEnoughThoughTheZoneIsLostAndSoAreDatagrams) {
  loss_percent = 20;
  fill(1000);
  pass(5s);
  crash_and_remove();
  for (const int other : {1, 2, 3}) nodes[other].process.reset();
  EXPECT_EQ(told_within(15s), 1000);
}

TEST_F(Heirs, EachClientIsToldFourTimesInTwentySecondsEach) {
  fill(4000);
  crash_and_remove();
  EXPECT_EQ(told_within(23s), 4000);
  EXPECT_EQ(told_within(40s), 4000);
  EXPECT_EQ(told_within(30s), 4000);
  EXPECT_EQ(told_within(1min), 0);
  EXPECT_EQ(nodes[2].process->heir.told() + nodes[4].process->heir.told(), 16'000);
}

TEST_F(Heirs, TheyKeepTheBalancersPace) {
  fill(4000);
  pace = {.per_second = 1000, .has_partner = true};
  crash_and_remove();
  ASSERT_GT(told_within(2s), 0);
  EXPECT_NEAR(told_within(1s), 2 * 1000, 50);
  pace->per_second = 1;
  std::ignore = told_within(200ms);
  EXPECT_LE(told_within(5s), 12);
}

TEST_F(Heirs, OneThatIsAloneGoesStraightOnToTheOtherHalf) {
  fill(1000);
  pace = {.per_second = 5000};
  crash_and_remove();
  nodes[2].process.reset();
  EXPECT_EQ(told_within(3s), 1000);
}

TEST_F(Heirs, AControllersHintCutsTheWaitShortButProvesNothing) {
  fill(100);
  pace = {.per_second = 5000, .has_partner = true};
  const auto hint = [&] {
    for (const Node& node : nodes) quorum.send(node.address, ListUpdates{.has_left = first.address});
  };
  first.process.reset();
  hint();
  EXPECT_EQ(told_within(61s), 0);
  removed.insert(first.address);
  hint();
  EXPECT_EQ(told_within(150ms), 100);
}

TEST_F(Heirs, ADenseListGoesInPartsToMoreHeirsAndNoLineIsLostOnTheWay) {
  constexpr uint32_t clients = 140'000;
  fill(100'000);
  pass(3s);
  ASSERT_EQ(first.process->list_sender.heirs(), 2);
  for (uint32_t client = 100'000; client < clients; ++client) open(first, client, number_of(client));
  pass(6s);
  ASSERT_EQ(first.process->list_sender.heirs(), 2);
  pace = {.per_second = 100'000, .has_partner = true};
  crash_and_remove();
  EXPECT_EQ(told_within(3700ms), clients);
  EXPECT_EQ(
      std::ranges::count_if(nodes, [](const Node& node) { return node.process && node.process->heir.told() != 0; }), 4);
}

TEST_F(Heirs, ARebootEndsABoot) {
  fill(100);
  boot(first);
  EXPECT_EQ(told_within(5s), 100);
}

TEST_F(Heirs, ACloneThatTakesTheAddressEndsNothing) {
  fill(100);
  first.machine = 77;
  boot(first);
  EXPECT_EQ(told_within(30s), 0);
  removed.insert(first.address);
  EXPECT_EQ(told_within(5s), 100);
}

TEST_F(Heirs, NorDoesOneWithTheSameIdsThatRanBesideTheOriginal) {
  fill(100);
  Node original(now, first.address);
  original.host.tables().self = first.address;
  original.host.tables().service = first.host.tables().service;
  original.host.tables().life = first.host.tables().life;
  original.host.sockets = first.host.sockets;
  first.process.reset();
  start(original);
  std::swap(original.process, first.process);  // It hears its heirs until the clone starts.
  pass(3s);
  std::swap(original.process, first.process);
  displaced = &original;
  boot(first);
  pass(1500ms);
  original.process.reset();
  EXPECT_EQ(told_within(30s), 0);
  start(first);
  EXPECT_EQ(told_within(30s), 0);
  removed.insert(first.address);
  EXPECT_EQ(told_within(5s), 100);
}

TEST_F(Heirs, NorDoesOneThatCopiesTheMachinesIdsToo) {
  fill(100);
  boot(first);  // The original runs on unheard, so to the fleet this is the same as a reboot.
  KNOWN_ISSUE("Backend hosts", EXPECT_EQ(told_within(30s), 0));
}

TEST(Succession, AWillThatIsReadLateDatesFromWhenItWasSent) {
  const Instant began{1h};
  Succession succession;
  succession.hear(ConnectionList{.clock_ms = UINT32_MAX - 500}, began);
  succession.hear(ConnectionList{.clock_ms = 500}, began + 20s);
  succession.hear(Successor{.age_ms = 15'000}, began + 20s);
  EXPECT_FALSE(succession.is_disputed());
  succession.hear(ConnectionList{.clock_ms = 6'000}, began + 20s);
  EXPECT_TRUE(succession.is_disputed());
}

TEST_F(Heirs, AClientThatHasRedialledFromItsPortIsNotTold) {
  fill(100);
  redialled = {7};
  crash_and_remove();
  EXPECT_EQ(told_within(2min), 99);
}

TEST_F(Heirs, AClientThatALiveGateMayHaveWaitsForItsAnswer) {
  fill(100);
  in_doubt = {7};
  has_balancer = false;
  crash_and_remove();
  EXPECT_EQ(told_within(30s), 0);
  has_balancer = true;
  EXPECT_EQ(told_within(2min), 99);
  in_doubt.clear();
  EXPECT_EQ(told_within(3s), 1);
}

TEST_F(Heirs, ResetsStopWhenTheWordLapses) {
  fill(20'000);
  crash_and_remove();
  pass(3500ms);
  removed.clear();
  EXPECT_GT(told_within(word_life), 0);
  EXPECT_EQ(told_within(10s), 0);
}

TEST_F(Heirs, TheWillFollowsClosingsAndNumbersEvenWithoutNotices) {
  fill(3);
  pass(5s);
  close(first, 0);
  first.host.sockets.erase(flow_of(1));
  first.host.sockets[flow_of(2)].send_next = 7;
  pass(31s);
  crash_and_remove();
  pass(5s);
  EXPECT_EQ(take_resets(), (std::set<std::pair<uint32_t, uint32_t>>{{2, 7}, {2, 7 + 16'384}}));
}

TEST_F(Heirs, ACrashJustAfterARestartOfTheGateLosesNoLine) {
  fill(30'000);
  start(first);
  pass(200ms);
  ASSERT_EQ(first.process->list_sender.heirs(), 0);
  crash_and_remove();
  EXPECT_EQ(told_within(30s), 30'000);
}

TEST_F(Heirs, AWholeEditionReplacesTheLast) {
  fill(2);
  first.host.sockets.erase(flow_of(0));
  start(first);
  pass(3s);
  crash_and_remove();
  EXPECT_EQ(told_within(10s), 1);
}

TEST_F(Heirs, ASpeakerNeedsItsLinesNumbersOrEveryMembersNo) {
  fill(1);
  const Orphan own{flow_of(0), 0, number_of(0) + 100};
  EXPECT_FALSE(is_answered(own));
  crash_and_remove();
  ASSERT_EQ(told_within(10s), 1);
  EXPECT_TRUE(is_answered(own));
  EXPECT_FALSE(is_answered({own.flow, own.seq, own.ack + 20'000}));
  EXPECT_FALSE(is_answered({own.flow, own.seq + 20'000, own.ack}));
  EXPECT_TRUE(is_answered({own.flow, own.seq, own.ack + 20'000, 0, true}));
  EXPECT_FALSE(is_answered({flow_of(1), own.seq, own.ack, 0, true}));
  EXPECT_TRUE(is_answered({flow_of(1), own.seq, own.ack, 0, true, backend_id(0)}));
  EXPECT_FALSE(is_answered({flow_of(1), own.seq, own.ack, 0, true, backend_id(1)}));
  EXPECT_FALSE(is_answered({flow_of(1), own.seq, own.ack, 0, false, backend_id(0)}));
}

}  // namespace
}  // namespace hover::testing
