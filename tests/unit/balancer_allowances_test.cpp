#include <gtest/gtest.h>

#include "balancer/floods/allowances.hpp"

namespace hover {
namespace {

// How many fakes get a lookup in ten seconds of a flood.
int fakes_looked_up(Duration tick) {
  const auto tables = std::make_unique<Tables>();
  Allowances allowances(*tables);
  int count = 0;
  for (Duration passed{}; passed < 10s; passed += tick) {
    allowances.tick(tick);
    while (tables->credits[0].best_effort.spend()) ++count;
  }
  return count;
}

TEST(Allowances, AStarvedBalancerSpendsLittleOnAFloodsLookups) {
  EXPECT_GE(fakes_looked_up(10ms), 10'000);
  EXPECT_LT(fakes_looked_up(200ms), 1'500);
  EXPECT_GT(fakes_looked_up(200ms), 500);
}

}  // namespace
}  // namespace hover
