// When a gate sends its replies through balancers, on a network that loses the share of probes that a test sets.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "gate/reply_path.hpp"
#include "support/prompt_host.hpp"

namespace hover {
namespace {

struct ReplyPaths : ::testing::Test, PromptHost {
  ReplyPaths() {
    tables->has_id = true;
    tables->mtu = 1460;
    tables->service.ipv4 = Address::of({0xc000020a});
  }

  uint64_t clock_ms() override { return now.time_since_epoch() / 1ms; }
  SocketView socket(const Address& /*service*/, const Flow& /*flow*/) override { return {}; }
  std::vector<Notice> take_notices() override { return {}; }
  bool destroy_socket(const Address& /*service*/, const Flow& /*flow*/) override { return false; }
  void send_to_client(const Address& /*service*/, const Flow& /*flow*/, const BareSegment& /*segment*/) override {}
  uint64_t replies_sent() override { return (now - Instant{1h - 1s}) * replies_per_second / 1s; }
  void send_reply_probe(const Segment& probe) override {
    sent.push_back(probe.seq);
    if (has_dead_link && Ipv4{probe.ack} == direct && remix(probe.source_port) % 16 == 0) return;
    if (Ipv4{probe.ack} == direct && build_segment(probe).size() > direct_mtu) return;
    if (std::bernoulli_distribution(loss[{probe.ack}])(dice)) return;
    on_their_way.emplace(now + (Ipv4{probe.ack} == direct ? direct_delay : relayed_delay), probe.seq);
    return_due_probes();
  }
  void return_due_probes() {
    while (!on_their_way.empty() && on_their_way.begin()->first <= now)
      reply_ways().note_return(on_their_way.extract(on_their_way.begin()).mapped());
  }
  ReplyWays& reply_ways() override {
    ReplyWays& ways = PromptHost::reply_ways();
    if (--reads_until_all_return == 0) {
      for (const uint32_t seq : std::exchange(sent, {})) ways.note_return(seq);
    }
    return ways;
  }

  // Returns how often it began or ceased to relay.
  int run(Duration time, bool repeats_replies = true) {
    int changes = 0;
    for (const Instant end = now + time; now < end; now += path.is_busy() ? 10ms : 100ms) {
      return_due_probes();
      const bool relayed = path.relays() != 0;
      if (repeats_replies) reply_ways().relays[0].note_repeat(0, 443);
      path.tick(balancers, now);
      changes += relayed != (path.relays() != 0) ? 1 : 0;
    }
    return changes;
  }

  static constexpr Ipv4 direct{};
  absl::btree_set<Ipv4> balancers{{1}, {2}, {3}, {4}};
  std::map<Ipv4, double> loss;  // By relay.
  std::vector<uint32_t> sent;
  int reads_until_all_return = 0;
  std::multimap<Instant, uint32_t> on_their_way;
  Duration direct_delay{};
  Duration relayed_delay{};
  int replies_per_second = 1000;
  size_t direct_mtu = 1500;
  bool has_dead_link = false;
  std::mt19937 dice{balancers.size()};
  Instant now{1h};
  std::unique_ptr<GateTables> tables = std::make_unique<GateTables>();
  ReplyPath path{{tables.get()}, *this, false, 1};
};

TEST_F(ReplyPaths, NothingIsProbedWhileRepliesAreAcknowledged) {
  run(1min, false);
  EXPECT_EQ(path.probes_sent(), 0);
}

TEST_F(ReplyPaths, LossOnBothWaysMovesNothingAndCostsFewProbes) {
  for (const double share : {0.03, 0.5, 0.9, 1.0}) {
    for (uint32_t way = 0; way <= 4; ++way) loss[{way}] = share;
    const uint64_t before = path.probes_sent();
    EXPECT_EQ(run(10min), 0);
    EXPECT_LT((path.probes_sent() - before) / 600, 70);
  }
}

TEST_F(ReplyPaths, AQuietGateSendsFewerProbesThanRepliesAndStillFindsACut) {
  replies_per_second = 8;
  for (int repeat = 0; repeat < 60; ++repeat) {
    reply_ways().relays[0].note_repeat(0, 443);
    run(2s, false);
  }
  EXPECT_LE(path.probes_sent(), replies_sent() / 4);
  loss[direct] = 1;
  EXPECT_EQ(run(250ms), 1);
}

TEST_F(ReplyPaths, OnlyRelaysThatPassTheirProbesAreUsed) {
  loss[direct] = loss[{1}] = 1;
  run(250ms);
  EXPECT_EQ(path.relays(), 3);
  loss[{2}] = 1;
  run(200ms);
  EXPECT_EQ(path.relays(), 2);
  loss.clear();
  run(5s, false);
  EXPECT_EQ(path.relays(), 0);
}

TEST_F(ReplyPaths, OneDeadLinkOfSixteenIsFoundAndStaysAvoided) {
  has_dead_link = true;
  EXPECT_EQ(run(300ms), 1);
  EXPECT_EQ(run(10min, false), 0);
}

TEST_F(ReplyPaths, ANarrowWayIsLeftOnlyIfTheRepeatedRepliesDoNotFitIt) {
  direct_mtu = 1200;
  reply_ways().relays[0].note_repeat(0, 443, 1200);
  EXPECT_EQ(run(5s, false), 0);
  reply_ways().relays[0].note_repeat(0, 443, 1201);
  EXPECT_EQ(run(1min, false), 1);
}

TEST_F(ReplyPaths, AProbeMayReturnBetweenAnyTwoReadsOfTheTable) {
  for (uint32_t way = 0; way <= 4; ++way) loss[{way}] = 1;
  for (int reads = 1; reads <= 8; ++reads) {
    reply_ways().relays[0].note_repeat(0, 443);
    path.tick(balancers, now);
    now += 50ms;
    reads_until_all_return = reads;
    EXPECT_EQ(run(1s, false), 0);
  }
}

TEST_F(ReplyPaths, ADirectWayThatIsOnlySlowerIsKept) {
  for (const auto& [relayed, directly] : {std::pair{0ms, 50ms}, {70ms, 120ms}, {100ms, 150ms}, {10ms, 400ms}}) {
    relayed_delay = relayed;
    direct_delay = directly;
    EXPECT_EQ(run(10min), 0);
  }
}

TEST_F(ReplyPaths, RelayingEndsWhenTheLostProbesTurnUp) {
  direct_delay = 600ms;
  EXPECT_EQ(run(1s), 2);
  EXPECT_EQ(run(10min), 0);
}

TEST_F(ReplyPaths, ACutIsFoundWhereBothWaysAreSlow) {
  relayed_delay = 150ms;
  loss[direct] = 1;
  EXPECT_EQ(run(2s), 1);
}

TEST_F(ReplyPaths, AWayThatFlapsIsLeftForEverLonger) {
  int changes = 0;
  for (int flap = 0; flap < 300; ++flap) {
    loss[direct] = flap % 2;
    changes += run(2s);
  }
  EXPECT_GT(changes, 0);
  EXPECT_LT(changes, 25);
}

}  // namespace
}  // namespace hover
