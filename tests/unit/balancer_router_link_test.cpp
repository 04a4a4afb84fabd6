// A balancer leaves for a lossy link from its router, and for nothing that only looks like one.
#include "unit/balancer_rig.hpp"
#include "unit/known_issue.hpp"

namespace hover::testing {
namespace {

struct RouterLinks : ::testing::Test, BalancerRig {
  RouterLinks() : BalancerRig(3, 2) {
    routed = {0, 1, 2};
    run_for(2s);
  }

  // On the links to the first `count` balancers.
  void lose(size_t count, uint64_t percent, size_t over_bytes = 0) {
    router_link = [=, this](size_t node, size_t bytes) {
      const bool is_lost = node < count && bytes > over_bytes && remix(++draws) % 100 < percent;
      return is_lost ? std::nullopt : std::optional(Duration{});
    };
  }
  Balancer& first() { return *nodes[0].machine; }
  size_t ready() {
    return std::ranges::count_if(nodes, [](const Node& node) { return node.machine->ready(); });
  }
  size_t withdrawals_in(Duration time) {
    size_t withdrawals = 0;
    for (const Instant end = now + time; now < end;) {
      if (sheds) counts.drops.count(Drop::first_syn);
      first().set_engine_counts(counts);
      const size_t before = ready();
      run_for(100ms);
      withdrawals += before - std::min(before, ready());
    }
    return withdrawals;
  }

  uint64_t draws = 0;
  bool sheds = false;
  PacketCounts counts;
};

TEST_F(RouterLinks, ASoundLinkCostsThirtyProbesASecond) {
  const uint64_t before = first().router_link().probes_sent();
  EXPECT_EQ(withdrawals_in(10s), 0);
  EXPECT_EQ(first().router_link().probes_sent() - before, 300);
}

TEST_F(RouterLinks, EachKindOfLossTakesOutItsBalancerAndIsNamed) {
  for (const auto& [percent, over_bytes, time, text] :
       {std::tuple{100, 1200, 2500ms, "the link from its router loses large packets"},
        {100, 1400, 2500ms, "the link from its router loses large packets"},
        {30, 0, 2500ms, "the link from its router loses many packets"}}) {
    lose(0, 0);
    start_balancer(0);
    run_for(5s);
    lose(1, percent, over_bytes);
    EXPECT_EQ(withdrawals_in(time), 1);
    EXPECT_FALSE(first().ready());
    EXPECT_EQ(first().fault(), text);
  }
}

TEST_F(RouterLinks, ALinkIsTriedAgainEverMoreRarely) {
  lose(1, 30);
  EXPECT_EQ(withdrawals_in(30s), 1);
  EXPECT_EQ(withdrawals_in(2min), 1);
  lose(0, 0);
  EXPECT_EQ(withdrawals_in(15s), 0);
  EXPECT_EQ(ready(), 3);
}

TEST_F(RouterLinks, ALossyBalancerReturnsAtOnceWhenItIsNeeded) {
  lose(1, 30);
  ASSERT_EQ(withdrawals_in(3s), 1);
  for (const size_t node : {1, 2}) nodes[node].machine->withdraw(now);
  run_for(500ms);
  EXPECT_TRUE(first().ready());
}

TEST_F(RouterLinks, NobodyLeavesForALossThatAllShare) {
  for (const uint64_t percent : {3, 10, 0, 15, 0, 20, 0, 30, 0, 60, 0, 100, 0}) {
    lose(3, percent);
    EXPECT_EQ(withdrawals_in(10s), 0) << percent;
  }
}

TEST_F(RouterLinks, NobodyLeavesForALittleLossBriefCutsOrDelay) {
  lose(1, 5);
  EXPECT_EQ(withdrawals_in(30s), 0);
  for (int cut = 0; cut < 20; ++cut) {
    lose(cut % 2, 100);
    EXPECT_EQ(withdrawals_in(1s), 0);
  }
  for (const Duration delay : {150ms, 900ms, 2500ms}) {
    router_link = [=](size_t node, size_t /*bytes*/) { return node == 0 ? delay : Duration{}; };
    EXPECT_EQ(withdrawals_in(10s), 0);
  }
}

TEST_F(RouterLinks, NobodyLeavesForABurstOfLossThatHasEnded) {
  for (int burst = 0; burst < 10; ++burst) {
    lose(1, 70);
    EXPECT_EQ(withdrawals_in(800ms), 0);
    lose(0, 0);
    EXPECT_EQ(withdrawals_in(5s), 0);
  }
}

// A gate on its host, or a new filter, may keep its probes from leaving.
TEST_F(RouterLinks, SilenceIsNoLoss) {
  lose(1, 100);
  EXPECT_EQ(withdrawals_in(10s), 0);
}

TEST_F(RouterLinks, ADeadMemberOfABundleIsALoss) {
  is_on_dead_member = [](size_t node, uint16_t port) { return node == 0 && port % 2 == 0; };
  KNOWN_ISSUE("Balancers that stay", EXPECT_EQ(withdrawals_in(25s), 1));
}

TEST_F(RouterLinks, ARehashIsNoLoss) {
  for (int rehash = 0; rehash < 50; ++rehash) {
    std::ranges::next_permutation(routed);
    ASSERT_EQ(withdrawals_in(300ms), 0);
    ASSERT_EQ(first().router_link().loss().loss_percent, 0);
  }
}

TEST_F(RouterLinks, AnOverloadedBalancerLeavesOnlyIfNoSmallProbeIsLost) {
  sheds = true;
  lose(1, 50);
  EXPECT_EQ(withdrawals_in(20s), 0);
  lose(1, 100, 1200);
  EXPECT_EQ(withdrawals_in(5s), 1);
}

TEST_F(RouterLinks, AForgedProbeCannotUndoOneThatReturned) {
  RouterProbes& table = nodes[0].view.tables().router_probes;
  Packet probe;
  probe.seq = 7;
  probe.ack = table.secret.get();
  table.note(probe);
  probe.seq += RouterProbes::cells;
  ++probe.ack;
  table.note(probe);
  EXPECT_TRUE(table.has_returned(7));
}

}  // namespace
}  // namespace hover::testing
