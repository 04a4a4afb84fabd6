// Faults that the simulation found, each cut down to its few steps. journal/simulation.md tells their stories.
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct Regression : ::testing::Test, SmallFleet {
  Regression() : SmallFleet(1, 1) {}
};

TEST_F(Regression, AnAnswerToAnEarlierProcessDoesNotSilenceAGate) {
  Channel late_gate(backend_address(0), keys.control, 99);
  Balancer& balancer = *balancers[0].machine;
  for (int twice = 0; twice < 2; ++twice) {
    late_gate.send(balancer_address(0), PollAnswer{.serial = 1000});
    balancer.handle_message(backend_address(0), late_gate.take_outgoing().back().bytes, now);
    for (const Datagram& hello : balancer.take_datagrams())
      std::ignore = late_gate.receive(balancer_address(0), hello.bytes);
  }
  run_for(3s);
  EXPECT_EQ(load(0).silent_backends, 0);
}

TEST_F(Regression, ARestartedNodeRefusesALateMessageToItsPredecessor) {
  const Ipv4 here{1};
  const Ipv4 there{2};
  Channel gate(there, keys.control, 1);
  Channel restarted(here, keys.control, 2);
  const auto answer = [&] {
    gate.send(here, PollAnswer{});
    return gate.take_outgoing().back().bytes;
  };
  const Bytes late = answer();
  EXPECT_FALSE(restarted.receive(there, answer()));
  EXPECT_TRUE(gate.receive(here, restarted.take_outgoing().back().bytes));
  EXPECT_TRUE(restarted.receive(there, answer()));
  EXPECT_FALSE(restarted.receive(there, late));
}

}  // namespace
}  // namespace hover::testing
