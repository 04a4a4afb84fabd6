#include <gtest/gtest.h>

#include "daemon/gate/late_mtu.hpp"

namespace hover {
namespace {

TEST(LateMtus, ALowerOneWaitsASecondAndAHigherOneDoesNot) {
  LateMtu mtu;
  const Instant start = Instant{} + 1h;
  EXPECT_EQ(mtu.follow(1460, start), 1460);
  EXPECT_EQ(mtu.follow(1360, start + 10s), 1460);
  EXPECT_EQ(mtu.follow(1410, start + 10'900ms), 1460);
  EXPECT_EQ(mtu.follow(1410, start + 11s), 1410);
  EXPECT_EQ(mtu.follow(1360, start + 11'100ms), 1410);
  EXPECT_EQ(mtu.follow(1460, start + 11'200ms), 1460);
}

}  // namespace
}  // namespace hover
