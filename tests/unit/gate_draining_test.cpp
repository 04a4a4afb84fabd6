// When a draining backend is empty for good.
#include "gate/drain/drain.hpp"
#include "unit/gate_part.hpp"

namespace hover::testing {
namespace {

struct Draining : GatePart {
  void begin() {
    bench.tables().answers_until_ms.set(0);
    drain.follow(1);
  }
  void run_for(Duration time, bool must_close = false) {
    for (const Instant end = bench.now + time; bench.now < end; bench.now += 100ms) {
      for (const Notice& notice : bench.host.take_notices()) {
        if (notice.kind != Notice::Kind::answered) claims.take(notice);
      }
      drain.tick(must_close ? Instant::max() : Instant::min(), 100ms, bench.now);
      if (!drain.needs_socket_dump()) continue;
      drain.begin_socket_dump();
      drain.finish_socket_dump(bench.host.socket_dump());
    }
  }
  [[nodiscard]] bool is_drained() const { return drain.handshakes() == 0 && !drain.may_hold_connections(); }

  Claims claims{bench.tables(), 1, {}, bench.now};
  Drain drain{bench.view(), claims, bench.host};
};

TEST_F(Draining, AnEmptyBackendIsDrainedAtOnceWhateverIsInTimeWait) {
  Client client = next_client();
  client.connect();
  client.be_hung_up_on();
  begin();
  EXPECT_FALSE(is_drained()) << "it has yet to look";
  run_for(500ms);
  EXPECT_TRUE(is_drained());
}

TEST_F(Draining, ItWaitsForAClientThatHasHadItsAnswerAndThenForItsConnection) {
  Client client = next_client();
  client.dial();
  begin();
  run_for(5s);
  EXPECT_EQ(drain.handshakes(), 1);
  EXPECT_EQ(client.say("at last"), opened);
  run_for(5s);
  EXPECT_FALSE(is_drained());
  client.say("", tcp::rst);
  run_for(500ms);
  EXPECT_TRUE(is_drained());
}

TEST_F(Draining, HandshakesEndAtTheDeadlineAndADrainedBackendOpensNothing) {
  for (const bool lost : {false, true}) {
    bench.begin();
    drain.follow(0);
    Client client = next_client();
    client.dial();
    if (lost) bench.lose_handshakes();
    begin();
    run_for(5s);
    EXPECT_FALSE(is_drained());
    run_for(500ms, true);
    EXPECT_TRUE(is_drained());
    EXPECT_EQ(client.say("too late"), bounced);
  }
}

TEST_F(Draining, ASocketDumpThatBeganWhileAHandshakeCouldFinishIsNotFinal) {
  Client client = next_client();
  client.dial();
  begin();
  run_for(1s);
  for (int twice = 0; twice < 2; ++twice) {
    drain.begin_socket_dump();
    drain.finish_socket_dump({});
  }
  drain.begin_socket_dump();
  EXPECT_EQ(client.say("hello"), opened);
  drain.tick(Instant::min(), 100ms, bench.now + 1s);
  drain.finish_socket_dump({});
  EXPECT_FALSE(is_drained());
}

TEST_F(Draining, TheDeadlineSparesASocketThatHasEnteredTimeWaitSinceTheSocketDump) {
  Client leaves = next_client();
  leaves.connect();
  next_client().connect();
  begin();
  run_for(5s);
  leaves.be_hung_up_on();
  run_for(500ms, true);
  EXPECT_TRUE(is_drained());
  EXPECT_EQ(drain.closed(), 1);
  ASSERT_EQ(bench.host.sockets.size(), 1);
  EXPECT_EQ(bench.host.sockets.begin()->second.state, SocketState::time_wait);
}

TEST_F(Draining, ClosingStopsWhenTheWordLapsesAndADrainThatIsCalledOffClosesNoMore) {
  for (int i = 0; i < 200; ++i) next_client().connect();
  begin();
  run_for(500ms, true);
  const size_t left = bench.host.sockets.size();
  ASSERT_TRUE(left > 0 && left < 200);
  EXPECT_EQ(drain.closed(), 200 - left);
  run_for(5s);
  EXPECT_EQ(bench.host.sockets.size(), left);
  drain.follow(0);
  run_for(5s, true);
  EXPECT_EQ(bench.host.sockets.size(), left);
}

}  // namespace
}  // namespace hover::testing
