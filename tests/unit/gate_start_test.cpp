#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

TEST(GateStart, AGateThatTellsABalancerThatItAcceptsAnswersSynsBeforeItsNextTick) {
  SmallFleet fleet(1, 1);
  fleet.reboot(0);
  fleet.run_for(590ms);
  ASSERT_FALSE(fleet.status(0).accepting);

  fleet.now += 150ms;
  fleet.balancers[0].machine->tick(fleet.now);
  ASSERT_TRUE(fleet.status(0).accepting);
  EXPECT_EQ(fleet.send(0, Call(1).from_phone(tcp::syn)), 0);
}

}  // namespace
}  // namespace hover::testing
