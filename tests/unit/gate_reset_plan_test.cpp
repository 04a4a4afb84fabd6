// In what order an heir resets clients, and when it stops.
#include <gmock/gmock.h>

#include "gate/resets/reset_plan.hpp"

namespace hover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Passes : testing::Test {
  Passes() {
    for (uint32_t line = 0; line < 6; ++line) write(line, 0);
  }

  void write(uint32_t line, uint32_t send_next) {
    lines.amend({line, {{{}, static_cast<uint16_t>(line), 443}, send_next}});
  }
  std::vector<uint32_t> next_pass() {
    plan.tick(now += 1min);
    std::vector<uint32_t> order;
    while (const auto line = plan.next()) order.push_back(*line);
    plan.tick(now);
    return order;
  }

  HeldLines lines;
  ResetPlan plan{lines, false};
  Instant now;
};

TEST_F(Passes, TheyEndOnceARepeatFindsNobody) {
  write(5, 100);
  EXPECT_THAT(next_pass(), ElementsAre(0, 2, 4));
  EXPECT_EQ(plan.hear(2), ResetPlan::Answer::now);
  EXPECT_THAT(next_pass(), ElementsAre(5, 1, 3)) << "the line that moves is the likeliest to have been missed";
  EXPECT_THAT(next_pass(), IsEmpty());
  EXPECT_TRUE(plan.is_done());
}

TEST_F(Passes, TheyGoOnWhileARepeatFindsSomebody) {
  next_pass();
  for (int pass = 0; pass < 4; ++pass) {
    EXPECT_THAT(next_pass(), ElementsAre(1, 3, 5));
    EXPECT_EQ(plan.hear(3), ResetPlan::Answer::now);
  }
  EXPECT_THAT(next_pass(), ElementsAre(1, 3, 5));
  EXPECT_THAT(next_pass(), IsEmpty());
}

TEST_F(Passes, ThereAreFourIfNoClientIsEverHeard) {
  for (int pass = 0; pass < 4; ++pass) EXPECT_EQ(next_pass().size(), 3);
  EXPECT_THAT(next_pass(), IsEmpty());
}

TEST_F(Passes, AClientThatSpeaksGoesFirstWithItsOwnHeirAndOnlyOnce) {
  for (const uint32_t line : {4, 3, 4}) EXPECT_EQ(plan.hear(line), ResetPlan::Answer::later);
  EXPECT_THAT(next_pass(), ElementsAre(4, 0, 2));
}

TEST_F(Passes, AnHeirWithNoPartnerTriesEveryLineTwice) {
  plan.set_partner(false);
  EXPECT_EQ(plan.untold(), 6);
  EXPECT_EQ(plan.hear(3), ResetPlan::Answer::later);
  EXPECT_THAT(next_pass(), ElementsAre(3, 0, 2, 4));
  EXPECT_THAT(next_pass(), ElementsAre(1, 5));
  EXPECT_EQ(plan.hear(1), ResetPlan::Answer::now);
  EXPECT_EQ(next_pass().size(), 6);
  EXPECT_THAT(next_pass(), IsEmpty());
}

}  // namespace
}  // namespace hover
