#include "daemon/gate/host/repair_thread.hpp"

#include <gtest/gtest.h>

#include <semaphore>

namespace hover {
namespace {

TEST(GateRepairThread, TheLoopKeepsTheLastVerdictWhileAMendingWaitsAndTheNextTakesTheLatestPlan) {
  std::counting_semaphore began(0);
  std::counting_semaphore may_end(0);
  std::atomic<uint32_t> mtu = 0;
  RepairThread repair_thread(
      [&](const HostSetup::Plan& plan) {
        mtu = plan.mtu;
        began.release();
        may_end.acquire();
        return Families{};
      },
      {true, true});
  EXPECT_TRUE(repair_thread.ask({.mtu = 1}).any());
  began.acquire();
  EXPECT_TRUE(repair_thread.ask({.mtu = 2}).any());
  EXPECT_TRUE(repair_thread.ask({.mtu = 3}).any());
  may_end.release();
  began.acquire();
  EXPECT_EQ(mtu, 3);
  EXPECT_FALSE(repair_thread.ask({.mtu = 3}).any());
  may_end.release(2);
}

}  // namespace
}  // namespace hover
