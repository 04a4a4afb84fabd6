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

TEST_F(PollerTest, AClientThatAlternatesItsEchoBringsNoMorePolls) {
  const Call call = connect(Call(0));
  run_for(1s);
  const auto messages_in_two_seconds = [&](uint32_t flipped_bit) {
    backends[call.backend].messages = 0;
    Segment segment = call.from_client();
    for (int tick = 0; tick < 200; ++tick) {
      for (int packet = 0; packet < 100; ++packet) {
        segment.timestamp->echo ^= flipped_bit;
        send(0, segment);
      }
      run_for(10ms);
    }
    return backends[call.backend].messages;
  };
  const size_t usual = messages_in_two_seconds(0);
  EXPECT_LE(messages_in_two_seconds(1 << 13), usual + 3) << "a turn for each balancer may fall either side";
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
