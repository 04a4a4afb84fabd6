// What a gate lets its kernel see and say.
#include "unit/small_fleet.hpp"

namespace hover::testing {
namespace {

struct GateTest : ::testing::Test, SmallFleet {
  GateTest() : SmallFleet(1, 1) {}

  Gate::Admission offer(const Segment& segment, Ipv4 source = balancer_address(0),
                        Evidence evidence = Evidence::tracked) {
    Outbox outbox;
    outbox.send({.label = {.evidence = evidence}}, build_segment(segment));
    return backends[0].machine->handle_inbound(source, outbox.packets[0].bytes, now);
  }
};

TEST_F(GateTest, BothSequenceNumbersMustFit) {
  const Call call = connect(Call(0));
  struct Case {
    int32_t seq;
    int32_t ack;
    Gate::Admission admission;
  };
  using enum Gate::Admission;
  for (const Case one : {Case{0, 0, deliver},
                         {60'000, 0, deliver},
                         {-60'000, -60'000, deliver},
                         {70'000, 0, bounce},
                         {-70'000, 0, bounce},
                         {0, 1, bounce},
                         {0, -70'000, bounce}}) {
    Segment segment = call.from_phone();
    segment.seq += one.seq;
    segment.ack += one.ack;
    EXPECT_EQ(offer(segment), one.admission) << one.seq << " " << one.ack;
  }
}

TEST_F(GateTest, APacketBouncesOnceAndOnlyToABalancer) {
  EXPECT_EQ(offer(Call(0).from_phone(), balancer_address(0), Evidence::lookup), Gate::Admission::drop);
  EXPECT_EQ(offer(Call(0).from_phone(tcp::syn), Ipv4{77}), Gate::Admission::drop);
}

TEST_F(GateTest, AResetLeavesOnlyAtTheRecordedPosition) {
  Call stranger(2);
  EXPECT_FALSE(reply(stranger, tcp::rst));
  Call call = connect(Call(0));
  EXPECT_FALSE(reply(call, tcp::rst)) << "an open socket sends none, so it is another's";
  backends[0].host.sockets.clear();
  ++call.server_seq;
  EXPECT_FALSE(reply(call, tcp::rst));
  --call.server_seq;
  EXPECT_TRUE(reply(call, tcp::rst));
}

TEST_F(GateTest, ACookieHandshakeAdmitsOnlyItsExactAck) {
  const Call call = dial(Call(0));
  Segment second = call.from_phone();
  second.seq += 100;
  EXPECT_EQ(offer(second), Gate::Admission::drop);
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
  EXPECT_EQ(offer(second), Gate::Admission::drop) << "the kernel may have dropped the ACK";
  backends[0].host.sockets.push_back(call.flow);
  EXPECT_EQ(offer(second), Gate::Admission::deliver);
}

TEST_F(GateTest, AnAnswerFromBeforeTheSocketOpenedClosesNothing) {
  Call call = dial(Call(0));
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
  backends[0].host.during_next_survey = [&] {
    backends[0].host.sockets.push_back(call.flow);
    reply(call);
  };
  backends[0].machine->tick(now);
  EXPECT_EQ(status(0).connections, 1);
}

TEST_F(GateTest, ALateHandshakeAckOpensNoSecondConnection) {
  for (const bool by_reset : {false, true}) {
    Call call = connect(Call(by_reset ? 1 : 0));
    const Segment late = call.from_phone();
    if (by_reset) {
      EXPECT_EQ(offer(call.from_phone(tcp::rst)), Gate::Admission::deliver);
    } else {
      EXPECT_EQ(offer(call.from_phone(tcp::fin | tcp::ack)), Gate::Admission::deliver);
      ++call.phone_seq;
      reply(call, tcp::fin | tcp::ack);
      ++call.server_seq;
      EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
    }
    backends[0].host.sockets.clear();
    EXPECT_EQ(offer(late), Gate::Admission::drop);
  }
}

TEST_F(GateTest, AfterTheServersResetOnlyACurrentSegmentDrawsAnother) {
  Call call = connect(Call(0));
  const Segment late = call.from_phone();
  call.server_seq += 10;
  reply(call);
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
  backends[0].host.sockets.clear();
  EXPECT_TRUE(reply(call, tcp::rst));
  EXPECT_EQ(offer(late), Gate::Admission::drop);
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
}

TEST_F(GateTest, AnUploadWhoseAcksWereLostWithTheGatesStateCarriesOn) {
  Call call = connect(Call(0));
  Segment retransmission = call.from_phone();
  call.phone_seq += 200'000'000;
  start_gate(0);
  run_for(1s);
  EXPECT_FALSE(reply(call)) << "the answer to the probe, which the phone never sees";
  EXPECT_EQ(offer(retransmission), Gate::Admission::deliver);
  --retransmission.ack;
  EXPECT_EQ(offer(retransmission), Gate::Admission::bounce);
}

TEST_F(GateTest, ADraggedOutHandshakeIsNotTimedUnlessItsCookieNeedsTheEcho) {
  const Call with_socket = dial(Call(0));
  const Call with_cookie = dial(Call(2));
  backends[0].host.handshakes.push_back(with_socket.flow);
  backends[0].host.has_room_for_time_wait = false;
  run_for(3s);
  send(0, with_socket.from_phone());
  EXPECT_EQ(parsed(backends[0].host.received.back()).timestamp_echo, 0);
  send(0, with_cookie.from_phone());
  EXPECT_EQ(parsed(backends[0].delivered.back()).timestamp_echo, with_cookie.clock);
}

TEST_F(GateTest, ASynFloodIsBoundedAndEvictsNoConnection) {
  const Call call = connect(Call(0));
  for (uint32_t i = 0; i < 150'000; ++i) {
    Call fake(1);
    fake.flow.phone.head = i + 1;
    reply(fake, tcp::syn | tcp::ack);
  }
  EXPECT_EQ(status(0).handshakes, Handshakes::capacity);
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
  run_for(130s);
  EXPECT_EQ(status(0).handshakes, 0);
}

TEST_F(GateTest, ARecordLastsExactlyAsLongAsItsSocket) {
  const Call call = connect(Call(0));
  run_for(20min);
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
  backends[0].host.sockets.clear();
  run_for(3min);
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::bounce);
  EXPECT_EQ(load(0).claims, 0);
}

TEST_F(GateTest, ARestartedGateOwnsItsConnectionsAtOnce) {
  const Call call = connect(Call(0));
  start_gate(0, true);
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
}

TEST_F(GateTest, AGateWithAnOldStateFileLearnsWhereItsConnectionsAreNow) {
  Call call = connect(Call(0));
  call.server_seq += 3'000'000'000;
  call.phone_seq += 3'000'000'000;
  start_gate(0, true);
  run_for(100ms);
  reply(call);
  EXPECT_EQ(offer(call.from_phone()), Gate::Admission::deliver);
}

TEST_F(GateTest, NoSynReachesAServerThatIsNotListening) {
  backends[0].host.listening = false;
  run_for(300ms);
  EXPECT_EQ(offer(Call(0).from_phone(tcp::syn)), Gate::Admission::bounce);
}

}  // namespace
}  // namespace hover::testing
