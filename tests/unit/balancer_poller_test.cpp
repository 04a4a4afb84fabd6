// Polls must find a failure soon, and must not add to the congestion that delays them.
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct PollerTest : ::testing::Test, SmallFleet {
  PollerTest() : SmallFleet(3, 40) {}

  size_t polls_of_one_gate_in(Duration time) {
    backends[0].messages = 0;
    run_for(time);
    return backends[0].messages;
  }
};

TEST_F(PollerTest, LateAnswersBringNoMorePolls) {
  const size_t usual = polls_of_one_gate_in(10s);
  gates_delay = 300ms;
  run_for(2s);
  EXPECT_LE(polls_of_one_gate_in(10s), usual);
  EXPECT_EQ(load(0).silent_backends, 0);
}

TEST_F(PollerTest, ASlowGateThatCrashesIsStillFoundSilent) {
  gates_delay = 300ms;
  run_for(2s);
  backends[0].machine.reset();
  run_for(gates_delay + 1400ms);
  EXPECT_EQ(load(0).silent_backends, 1);
}

TEST_F(PollerTest, ACrashIsFoundInASecondOnceAnswersAreQuickAgain) {
  gates_delay = 300ms;
  run_for(2s);
  gates_delay = 0ms;
  run_for(3s);
  backends[0].machine.reset();
  run_for(1050ms);
  EXPECT_EQ(load(0).silent_backends, 1);
}

}  // namespace
}  // namespace hover::testing
