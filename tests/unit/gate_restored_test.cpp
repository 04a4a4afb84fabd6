// Handshakes on the 5-tuple of a socket that is being moved, or has been.
#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

TEST(GateRestored, AClientThatWasAnsweredWhileASocketWasAwayMayContestIt) {
  ModelBench bench;
  bench.begin();
  Client gone(bench, 1, true);
  gone.connect();
  gone.wait_out_answer();
  auto moved = bench.host.sockets.extract(gone.flow);
  Client next = gone.successor();
  next.dial();
  moved.mapped().is_restored = true;
  bench.host.sockets.insert(std::move(moved));
  EXPECT_EQ(next.say(""), answered);
}

TEST(GateRestored, AHandshakeThatTheCacheHasLostOpensNoSecondSocketWhileItsFirstIsAway) {
  ModelBench bench;
  bench.begin();
  Client client(bench, 1, true);
  client.dial();
  bench.lose_handshakes();
  SocketView& socket = bench.host.sockets[client.flow];
  socket.listener = Listener::ready;
  socket.is_away = true;
  EXPECT_EQ(client.say(""), dropped(Drop::no_owner));
}

}  // namespace
}  // namespace hover::testing
