#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fleet/base/codec.hpp"
#include "lab/wire/delay_line.hpp"
#include "lab/wire/ecmp.hpp"

namespace hover::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int flow_count = 20000;
const std::vector<uint32_t> eight = {1, 2, 3, 4, 5, 6, 7, 8};
const std::vector<uint32_t> seven = {1, 2, 3, 5, 6, 7, 8};

double share_moved(const EcmpGroup& before, const EcmpGroup& after) {
  int moved = 0;
  for (FlowId flow = 0; flow < flow_count; ++flow) moved += before.pick(flow) != after.pick(flow) ? 1 : 0;
  return static_cast<double>(moved) / flow_count;
}

TEST(WireEcmp, ModuloMovesNearlyEveryFlow) {
  EXPECT_NEAR(share_moved({Ecmp::modulo, 1, eight}, {Ecmp::modulo, 1, seven}), 7.0 / 8, 0.02);
}

TEST(WireEcmp, ResilientMovesOnlyTheLostMembersFlows) {
  const EcmpGroup before{Ecmp::resilient, 1, eight};
  const EcmpGroup after{Ecmp::resilient, 1, seven};
  for (FlowId flow = 0; flow < flow_count; ++flow)
    ASSERT_EQ(before.pick(flow) != after.pick(flow), before.pick(flow) == 4);
  EXPECT_NEAR(share_moved(before, after), 1.0 / 8, 0.02);
}

TEST(WireEcmp, ARehashMovesNearlyEveryFlowOfEitherKind) {
  for (const Ecmp kind : {Ecmp::modulo, Ecmp::resilient}) {
    EXPECT_NEAR(share_moved({kind, 1, eight}, {kind, 2, eight}), 7.0 / 8, 0.02);
  }
}

class WireNeighbours : public testing::Test {
 protected:
  WireNeighbours() {
    neighbours.heard(1, true);
    neighbours.tick(now);
  }

  void pass(Duration time) {
    for (const Instant end = now + time; now < end;) neighbours.tick(now += 1ms);
  }

  Neighbours neighbours{10ms};
  Instant now = Instant{} + 1h;
};

TEST_F(WireNeighbours, ThreeMissedGreetingsEndMembership) {
  pass(300ms);
  EXPECT_THAT(neighbours.members(), ElementsAre(1));
  pass(1ms);
  EXPECT_THAT(neighbours.members(), IsEmpty());
}

TEST_F(WireNeighbours, ABalancerThatIsNotReadyLeavesAtOnce) {
  neighbours.heard(1, false);
  EXPECT_THAT(neighbours.members(), IsEmpty());
}

TEST_F(WireNeighbours, TheRoutersOwnStallIsNotABalancersDeath) {
  neighbours.tick(now += 5s);
  pass(100ms);
  EXPECT_THAT(neighbours.members(), ElementsAre(1));
}

class WireHellos : public WireNeighbours {
 protected:
  void converse(Duration time, bool ready) {
    for (const Instant end = now + time; now < end;) {
      for (const auto& [balancer, hello] : neighbours.tick(now += 1ms)) {
        std::array<uint8_t, bfd::control_size> bytes{};
        bfd::write(bytes.data(), hello);
        bfd::Control answer;
        ASSERT_TRUE(bfd::answer(bytes.data(), ready) && bfd::read(bytes.data(), answer));
        neighbours.heard(balancer, answer);
      }
    }
  }
};

TEST_F(WireHellos, AnswersKeepABalancerInWithoutGreetings) {
  converse(5s, true);
  EXPECT_THAT(neighbours.members(), ElementsAre(1));
  converse(10ms, false);
  EXPECT_THAT(neighbours.members(), IsEmpty());
  converse(10ms, true);
  EXPECT_THAT(neighbours.members(), ElementsAre(1));
}

TEST_F(WireHellos, ThreeMissedHellosOutweighAGreeting) {
  converse(50ms, true);
  pass(20ms);
  EXPECT_THAT(neighbours.members(), ElementsAre(1));
  pass(12ms);
  EXPECT_THAT(neighbours.members(), IsEmpty());
}

TEST_F(WireHellos, ABalancerThatGoesBackToGreetingsIsHeardAgain) {
  converse(50ms, true);
  pass(1100ms);
  neighbours.heard(1, true);
  EXPECT_THAT(neighbours.members(), ElementsAre(1));
}

TEST(WireDelayLine, PacketsLeaveInOrderOfTimeAndNeverEarly) {
  const Instant start = Instant{} + 1h + 70us;
  DelayLine line(100ms, start);
  line.hold(Bytes{3}, start + 100ms);
  line.hold(Bytes{1, 1}, start + 10ms);
  line.hold(Bytes{2}, start + 10ms);
  const auto due_by = [&](Duration time) {
    std::vector<Bytes> packets;
    line.release(start + time, [&](auto bytes) { packets.emplace_back(bytes.begin(), bytes.end()); });
    return packets;
  };
  EXPECT_THAT(due_by(10ms - 1ns), IsEmpty());
  EXPECT_THAT(due_by(10ms + DelayLine::slot_time), ElementsAre(Bytes{1, 1}, Bytes{2}));
  EXPECT_THAT(due_by(100ms - 1ns), IsEmpty());
  EXPECT_THAT(due_by(1min), ElementsAre(Bytes{3}));
  EXPECT_TRUE(line.empty());
}

}  // namespace
}  // namespace hover::lab
