// What a balancer makes of a timestamp.
#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct Stamps : ::testing::Test, BalancerRig {
  Stamps() : BalancerRig(1, 8) {}

  [[nodiscard]] Segment stamped(uint32_t phone, size_t gate) const {
    Segment result = segment(phone);
    result.timestamp = {1, Stamp{backend_id(gate), 1 + phone}.write(hash_of(result))};
    return result;
  }
};

TEST_F(Stamps, AStampIsFollowedWithNoStateAndNoLookup) {
  for (uint32_t phone = 0; phone < 500; ++phone)
    ASSERT_EQ(send(stamped(phone, phone % 8)).next_hop, gate_at(phone % 8));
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
  for (uint32_t phone = 1; phone < 900; ++phone) gates[3].claims.hold(claim_of(segment(phone)));
  run_for(500ms);
  gates[3].up = false;
  run_for(1s);
  for (uint32_t phone = 1; phone < 900; ++phone) ASSERT_EQ(send(stamped(phone, 3)).next_hop, gate_at(3));
  EXPECT_EQ(load().lookups, 0) << "nobody else claims the silent gate's own connections";
  for (int packet = 0; packet < 100; ++packet) send(chance);
  EXPECT_EQ(gates[5].packets.size(), 100);
  EXPECT_EQ(load().lookups, 1);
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

}  // namespace
}  // namespace hover::testing
