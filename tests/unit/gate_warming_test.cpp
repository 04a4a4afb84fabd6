// When a backend's slow start begins.
#include <gtest/gtest.h>

#include <memory>

#include "gate/placement/warming.hpp"

namespace hover {
namespace {

struct SlowStart : ::testing::Test {
  std::unique_ptr<GateTables> tables = std::make_unique<GateTables>();
  Warming warming{*tables};
};

TEST_F(SlowStart, BeginsEachTimeThatTheBackendBeginsToServe) {
  warming.follow(true, true, 1000);
  warming.follow(true, true, 5000);
  EXPECT_EQ(warming.age_ms(5000), 4000);
  warming.follow(false, true, 6000);
  warming.follow(true, true, 7000);
  EXPECT_EQ(warming.age_ms(8000), 1000);
}

TEST_F(SlowStart, SparesABackendThatServedBeforeItWasTurnedOn) {
  warming.follow(true, false, 1000);
  warming.follow(true, true, 5000);
  EXPECT_FALSE(warming.age_ms(5000));
}

TEST_F(SlowStart, IsNeitherBegunNorEndedByARestartOfTheGate) {
  warming.follow(true, true, 1000);
  tables->answers_until_ms.set(9000);
  Warming next(*tables);
  next.follow(false, false, 10'000);
  next.follow(true, true, 11'000);
  EXPECT_EQ(next.age_ms(12'000), 11'000);
}

}  // namespace
}  // namespace hover
