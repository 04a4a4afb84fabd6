// Handshakes on the 5-tuple of a socket that is being moved, or has been.
#include "unit/gate_cases.hpp"

namespace hover::testing {
namespace {

TEST(GateRestored, APhoneThatWasAnsweredWhileASocketWasAwayMayContestIt) {
  ModelBench bench;
  bench.begin();
  Phone gone(bench, 1, true);
  gone.connect();
  gone.wait_out_answer();
  auto moved = bench.host.sockets.extract(gone.flow);
  Phone next = gone.successor();
  next.dial();
  moved.mapped().is_restored = true;
  bench.host.sockets.insert(std::move(moved));
  EXPECT_EQ(next.say(""), answered);
}

TEST(GateRestored, AHandshakeThatTheCacheHasLostOpensNoSecondSocketWhileItsFirstIsAway) {
  ModelBench bench;
  bench.begin();
  Phone phone(bench, 1, true);
  phone.dial();
  bench.lose_handshakes();
  SocketView& socket = bench.host.sockets[phone.flow];
  socket.listener = Listener::ready;
  socket.is_away = true;
  EXPECT_EQ(phone.say(""), dropped(Drop::no_owner));
}

}  // namespace
}  // namespace hover::testing
