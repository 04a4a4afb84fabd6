// What a balancer makes of a timestamp.
#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct Stamps : ::testing::Test, BalancerRig {
  Stamps() : BalancerRig(1, 8) {}

  [[nodiscard]] Segment stamped(uint32_t client, size_t gate) const {
    Segment result = segment(client);
    result.timestamp = {1, Stamp{backend_id(gate), 1 + client}.write(hash_of(result))};
    return result;
  }
};

TEST_F(Stamps, AStampIsFollowedWithNoStateAndNoLookup) {
  for (uint32_t client = 0; client < 500; ++client)
    ASSERT_EQ(send(stamped(client, client % 8)).next_hop, gate_at(client % 8));
  EXPECT_EQ(load().lookups, 0);
}

TEST_F(Stamps, ATimestampThatNamesAMemberButFailsTheCheckIsNoEvidence) {
  Segment foreign = stamped(0, 3);
  foreign.timestamp->echo ^= 1 << 20;
  own(5, foreign);
  run_for(500ms);
  EXPECT_FALSE(send(foreign).next_hop);
  EXPECT_EQ(gates[3].packets.size(), 0);
  EXPECT_EQ(gates[5].packets.size(), 1);
}

TEST_F(Stamps, WhileStampsAreOffNoneIsFollowed) {
  nodes[0].view.tables().stamps.set(0);
  EXPECT_FALSE(send(stamped(0, 3)).next_hop);
}

TEST_F(Stamps, AChanceStampThatBouncesCostsOneLookupForAllItsPackets) {
  const Segment chance = stamped(0, 3);
  gates[3].bounces = true;
  own(5, chance);
  run_for(500ms);
  for (int packet = 0; packet < 100; ++packet) send(chance);
  EXPECT_EQ(gates[5].packets.size(), 100);
  EXPECT_EQ(load().lookups, 1);
}

TEST_F(Stamps, AChanceStampThatNamesASilentGateStillReachesItsOwner) {
  const Segment chance = stamped(0, 3);
  own(5, chance);
  for (uint32_t client = 1; client < 900; ++client) gates[3].claims.hold(claim_of(segment(client)));
  run_for(500ms);
  gates[3].up = false;
  run_for(1s);
  for (uint32_t client = 1; client < 900; ++client) ASSERT_EQ(send(stamped(client, 3)).next_hop, gate_at(3));
  EXPECT_EQ(load().lookups, 0) << "nobody else claims the silent gate's own connections";
  for (int packet = 0; packet < 100; ++packet) send(chance);
  EXPECT_EQ(gates[5].packets.size(), 100);
  EXPECT_EQ(load().lookups, 1);
}

// A client's next call from the same port begins near the last one's numbers. The gate's programs need no process.
TEST_F(Stamps, TheLastCallsTrackingEntryDoesNotKeepAClientFromItsSilentGate) {
  own(5, segment(0));
  run_for(500ms);
  send(segment(0));
  ASSERT_EQ(send(segment(0)).next_hop, gate_at(5));
  gates[3].up = false;
  run_for(1s);

  Arrival arrival;
  const Bytes packet = build_segment(stamped(0, 3));
  const auto decide = [&](Label label) {
    return decide_packet(nodes[0].view, packet.data(), packet.data() + packet.size(), arrival, label);
  };
  const auto bounce = [](Label label) { return label.leg = Leg::bounce, label; };
  const Verdict first = decide({});
  ASSERT_EQ(first.next_hop, gate_at(3));
  const Verdict second = decide(bounce(first.label));
  EXPECT_FALSE(second.next_hop) << "it would go to and fro for ever";
  EXPECT_EQ(second.slow_task, SlowTask::reserved_lookup);
  // A peer's entry may still send it astray.
  EXPECT_EQ(decide({backend_id(5), Leg::bounce, Evidence::tracked}).next_hop, gate_at(3));
}

TEST_F(Stamps, ABounceGetsItsLookupInAFloodThoughNoClaimMatches) {
  gates[3].bounces = true;
  for (uint32_t fake = 1; fake < 3'000; ++fake) send(segment(fake));
  ASSERT_EQ(send(segment(3'000)).reason, Drop::over_budget);
  send(stamped(0, 3));
  run_for(300ms);
  ASSERT_EQ(gates[3].orphans.size(), 1);
  EXPECT_EQ(gates[3].orphans[0].timestamp_echo, stamped(0, 3).timestamp->echo);
}

// A router that has not noticed a quick restart goes on sending.
TEST(Starting, NoSynGoesToAGateThatHasYetToAnswer) {
  BalancerRig rig(1, 8);
  rig.gates[3].up = false;
  rig.network = [](Ipv4, Ipv4) { return 20ms; };
  rig.start_balancer(0);
  size_t placed = 0;
  for (int ticks = 0; ticks < 200; ++ticks) {
    rig.run_for(Balancer::tick_interval);
    for (uint32_t client = 0; client < 100; ++client) {
      const Verdict verdict = rig.offer(rig.segment(client, tcp::syn));
      ASSERT_NE(verdict.next_hop, rig.gate_at(3));
      placed += verdict.next_hop ? 1 : 0;
    }
  }
  EXPECT_GT(placed, 15'000);
}

// The peer may have been paused or starved, and not know yet.
TEST(Relay, APeersSynForASilentGateIsPlacedAgainABoundedNumberOfTimes) {
  BalancerRig rig(1, 8);
  rig.gates[3].up = false;
  rig.run_for(1s);
  const auto relay = [&](uint8_t flags, size_t gate, uint8_t attempt = 0) {
    const Bytes packet = build_segment(rig.segment(0, flags));
    Arrival arrival;
    return decide_packet(rig.nodes[0].view, packet.data(), packet.data() + packet.size(), arrival,
                         {backend_id(gate), Leg::detour, Evidence::table, attempt});
  };
  EXPECT_EQ(relay(tcp::syn, 5).label.backend, backend_id(5));
  EXPECT_EQ(relay(tcp::ack, 3).label.backend, backend_id(3));
  ASSERT_TRUE(relay(tcp::syn, 3).next_hop);
  EXPECT_NE(relay(tcp::syn, 3).label.backend, backend_id(3));
  EXPECT_GE(relay(tcp::syn, 3).label.attempt, attempts_per_round);
  EXPECT_FALSE(relay(tcp::syn, 3, syn_rounds * attempts_per_round - 1).next_hop);
}

}  // namespace
}  // namespace hover::testing
