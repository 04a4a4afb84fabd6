// A client whose NAT has given it a new port is reset, and only on its old gate's word.
#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct NewPort : ::testing::Test, BalancerRig {
  static constexpr size_t owner = 3;

  NewPort() : BalancerRig(1, 8) {
    own(owner, moved);
    run_for(1s);
    moved.timestamp = Segment::Timestamp{1, Stamp{backend_id(owner)}.write(hash_of(moved))};
    moved.source_port = 65'535;
  }

  size_t resets_after(int copies) {
    for (int copy = 0; copy < copies; ++copy) {
      send(moved);
      run_for(2s);
    }
    size_t resets = 0;
    for (const ScriptedGate& gate : gates) {
      resets += gate.orphans.size();
      EXPECT_TRUE(gate.packets.empty());
    }
    return resets;
  }

  Segment moved = segment(0);
};

TEST_F(NewPort, ASegmentThatComesAgainDrawsAResetFromItsOldGate) {
  EXPECT_EQ(resets_after(1), 0);
  ASSERT_EQ(resets_after(1), 1);
  const Orphan& told = gates[owner].orphans.at(0);
  EXPECT_EQ(told.flow, flow_of(moved));
  EXPECT_EQ(told.ack, moved.ack);
  EXPECT_TRUE(told.tracked);
}

// Among so many, some share a place in the balancer's memory, and their segments come in turn.
TEST_F(NewPort, ClientsThatRepeatInStepAreAllTold) {
  std::vector<Segment> untold;
  for (uint32_t client = 1; client <= 300; ++client) {
    Segment& one = untold.emplace_back(segment(client));
    own(owner, one);
    one.timestamp = Segment::Timestamp{1, Stamp{backend_id(owner)}.write(hash_of(one))};
    one.source_port = 65'535;
  }
  for (int copy = 0; copy < 10; ++copy) {
    for (const Segment& one : untold) send(one);
    run_for(4s);
    std::erase_if(untold, [&](const Segment& one) {
      return std::ranges::count(gates[owner].orphans, flow_of(one), &Orphan::flow) != 0;
    });
  }
  EXPECT_EQ(untold.size(), 0);
}

TEST_F(NewPort, ButNotUnlessItsNumbersAreThatConnections) {
  for (const Ownership ownership : {Ownership::none, Ownership::unsure}) {
    gates[owner].judge = [=](const Lookup& /*lookup*/) { return LookupAnswer{.ownership = ownership}; };
    EXPECT_EQ(resets_after(4), 0);
  }
}

TEST_F(NewPort, NorWhileASilentGateClaimsTheNewOne) {
  own(owner + 1, moved);
  run_for(1s);
  gates[owner + 1].up = false;
  EXPECT_EQ(resets_after(4), 0);
}

}  // namespace
}  // namespace hover::testing
