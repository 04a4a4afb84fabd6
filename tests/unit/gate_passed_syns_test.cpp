#include <gtest/gtest.h>

#include "packet/gate/handshake/passed_syns.hpp"

namespace hover {
namespace {

struct PassedSyn : ::testing::Test {
  static constexpr Ipv4 first{1};
  static constexpr Ipv4 second{2};

  // For a gate that does not know the SYN, and answers it if it is placed there and a listener has room.
  Action send(Ipv4 balancer, Evidence evidence, bool has_room = true) const {
    Inbound in{.hash = {0x1234'5678'9abc}, .evidence = evidence, .is_later_round = is_later_round};
    in.packet.seq = isn;
    passed->screen(in, {balancer, evidence}, now_ms);
    Judgement judgement{in.evidence == Evidence::table && has_room ? Action::answer : Action::bounce};
    passed->witness(in, {balancer, evidence}, now_ms, judgement);
    return judgement.action;
  }

  std::unique_ptr<PassedSyns> passed = std::make_unique<PassedSyns>();
  uint32_t isn = 7;
  bool is_later_round = false;
  uint64_t now_ms = 1'000'000;
};

TEST_F(PassedSyn, ACopyByAnotherBalancerIsDroppedForUnderFourSeconds) {
  for (const Evidence evidence : {Evidence::table, Evidence::tracked, Evidence::surplus}) {
    ++isn;
    ASSERT_EQ(send(first, evidence, false), Action::bounce);
    for (int copy = 0; copy < 4; ++copy, now_ms += 1000) {
      EXPECT_EQ(send(second, Evidence::table), Action::drop);
      EXPECT_EQ(send(first, evidence, false), Action::bounce);
    }
    EXPECT_EQ(send(second, Evidence::table), Action::answer);
  }
}

TEST_F(PassedSyn, NoneOfAThousandPushesAnotherOut) {
  for (isn = 0; isn < 1'000; ++isn) ASSERT_EQ(send(first, Evidence::table, false), Action::bounce);
  now_ms += 2'000;
  for (isn = 0; isn < 1'000; ++isn) EXPECT_EQ(send(second, Evidence::table), Action::drop) << isn;
}

TEST_F(PassedSyn, TheNextSynOnThatFlowIsAnswered) {
  ASSERT_EQ(send(first, Evidence::surplus), Action::bounce);
  ++isn;
  EXPECT_EQ(send(second, Evidence::table), Action::answer);
}

TEST_F(PassedSyn, TwoBalancersThatOnlyOfferItBothGetItBack) {
  EXPECT_EQ(send(first, Evidence::tracked), Action::bounce);
  EXPECT_EQ(send(second, Evidence::tracked), Action::bounce);
}

TEST_F(PassedSyn, ItsOwnBalancerMayPlaceItHereAfterAll) {
  ASSERT_EQ(send(first, Evidence::table, false), Action::bounce);
  EXPECT_EQ(send(first, Evidence::table), Action::answer);
}

TEST_F(PassedSyn, ASurplusSynIsPassedOnAgainIfItsBalancerHasForgottenIt) {
  ASSERT_EQ(send(first, Evidence::surplus), Action::bounce);
  EXPECT_EQ(send(first, Evidence::table), Action::bounce);
}

TEST_F(PassedSyn, ASurplusSynThatFoundNoOtherBackendIsAnswered) {
  ASSERT_EQ(send(first, Evidence::surplus), Action::bounce);
  is_later_round = true;
  EXPECT_EQ(send(second, Evidence::table), Action::drop);
  EXPECT_EQ(send(first, Evidence::table), Action::answer);
}

}  // namespace
}  // namespace hover
