// Which SYN-ACKs a gate repeats.
#include <map>
#include <set>

#include "gate/handshake/syn_ack_retries.hpp"
#include "unit/gate_part.hpp"

namespace hover::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

struct Reminding : GatePart {
  void tick() {
    bench.now += 100ms;
    for (const Notice& notice : bench.take_notices()) {
      if (notice.kind == Notice::Kind::answered || notice.kind == Notice::Kind::opened)
        reminders.take(notice, bench.now);
    }
    reminders.tick(100ms, bench.now);
  }

  // The seconds at which the client hears a SYN-ACK.
  std::vector<int64_t> reminded_within(Duration time, Client& client) {
    std::vector<int64_t> seconds;
    for (const Instant began = bench.now; bench.now < began + time;) {
      tick();
      if (!client.hear().empty()) seconds.push_back((bench.now - began) / 1s);
    }
    return seconds;
  }

  void restart() {
    std::destroy_at(&reminders);
    std::construct_at(&reminders, bench.view(), bench.host);
  }

  // Each fake has an address of its own, far from the clients'.
  void spoof(uint32_t syns) {
    for (uint32_t i = 0; i < syns; ++i) {
      Client fake = next_client();
      fake.flow.client = Address::of({0xc612'0000 + clients});
      fake.send(fake.syn());
    }
    bench.host.sent.clear();
  }

  SynAckRetries reminders{bench.view(), bench.host};
};

TEST_F(Reminding, AClientWhoseServerSpeaksFirstIsAskedAgainAsLinuxWouldAndThenUntilTheCookieEnds) {
  Client client = next_client();
  client.dial();
  const Bytes first = client.last_heard;
  EXPECT_THAT(reminded_within(2s, client), ElementsAre(1));
  EXPECT_EQ(client.last_heard, first);
  EXPECT_THAT(reminded_within(2h, client), ElementsAre(1, 5, 13, 29, 61, 125, 253, 509, 1021, 2045));
}

TEST_F(Reminding, OnceAnotherBackendMayAnswerItIsAskedBetweenItsTriesAndWithNoSynAck) {
  for (Duration pause = 2500ms; pause < 3500ms; pause += 100ms) {
    Client client = next_client();
    client.dial();
    const Instant dialled = bench.now;
    tick();
    bench.now += pause;
    for (int heard = 0; heard < 3 && bench.now < dialled + 1min;) {
      tick();
      if (client.hear().empty()) continue;
      ++heard;
      EXPECT_EQ(parsed(client.last_heard).flags, tcp::ack);
      EXPECT_THAT((bench.now - dialled) % 1s / 1ms, ::testing::AllOf(::testing::Ge(400), ::testing::Le(800)));
    }
    EXPECT_EQ(client.say(""), opened);
  }
}

TEST_F(Reminding, AClientWhoseServerStaysAwayIsResetAfterAMinute) {
  Client client = next_client();
  client.dial();
  bench.set_listener(Listener::none);
  EXPECT_THAT(reminded_within(2h, client), ElementsAre(1, 3, 7, 15, 31, 63));
  EXPECT_EQ(client.last_heard.at(20 + 13), tcp::rst);
}

TEST_F(Reminding, AClientOutlastsBriefRestartsOfItsServerThatMeetItsRepeats) {
  Client client = next_client();
  client.dial();
  for (int restarts = 0; restarts < 2; ++restarts) {
    std::ignore = reminded_within(25s, client);
    bench.set_listener(Listener::none);
    std::ignore = reminded_within(8s, client);
    bench.set_listener(Listener::ready);
    EXPECT_EQ(client.last_heard.at(20 + 13), tcp::ack);
  }
  EXPECT_EQ(client.say(""), opened);
}

TEST_F(Reminding, TheNextProcessGoesOnAskingOnlyThoseThatHaveNotConnected) {
  Client waiting = next_client();
  Client connected = next_client();
  waiting.dial();
  connected.connect();
  tick();
  restart();
  EXPECT_THAT(reminded_within(10s, waiting), ElementsAre(0, 2, 6));
  EXPECT_EQ(reminders.sent(), 3);
}

TEST_F(Reminding, TheNextProcessAsksAClientThoughMoreFakesFollowedThanThereAreSeats) {
  Client waiting = next_client();
  for (int kind = 0; kind < 4; ++kind) next_client().connect();
  waiting.dial();
  for (int ticks = 0; ticks < 100; ++ticks, tick()) spoof(200);
  ASSERT_GT(100U * 200, RetryQueue::seats_for(bench.view().layout.rows));
  std::ignore = waiting.hear();
  restart();
  EXPECT_THAT(reminded_within(1s, waiting), ElementsAre(0));
}

TEST_F(Reminding, RestartsDoNotBeginTheBackoffAnew) {
  Client fake = next_client();
  fake.dial();
  size_t repeats = 0;
  for (const Instant end = bench.now + 1h; bench.now < end; restart()) repeats += reminded_within(5s, fake).size();
  EXPECT_EQ(repeats, 11);
}

TEST_F(Reminding, TheProcessAfterOneWithNoWaitingRoomAsksTheLatestClients) {
  Client waiting = next_client();
  waiting.dial();
  tick();
  std::fill_n(bench.view().room->seats(), RetryQueue::seats_for(bench.view().layout.rows), Seat{});
  restart();
  EXPECT_THAT(reminded_within(10s, waiting), ElementsAre(0, 2, 6));
}

TEST_F(Reminding, AClientFromAFamiliarNetworkIsAskedOnTimeInAFastFloodThatImitatesItsSyn) {
  for (int kind = 0; kind < 4; ++kind) next_client().connect();
  Client client = next_client();
  std::vector<int> seconds;
  for (int ticks = -20; ticks < 80; ++ticks) {
    spoof(1000);
    if (ticks == 0) client.dial();
    tick();
    for (const Bytes& sent : bench.take_sent()) {
      if (parsed(sent).outbound_flow() == client.flow) seconds.push_back(ticks / 10);
    }
  }
  EXPECT_THAT(seconds, ElementsAre(1, 3, 7));
  EXPECT_LE(reminders.sent(), 500 + 20 * 10 + 1);
}

TEST(FamiliarNetworks, KeepTheLatestAndPassFewOthers) {
  const auto networks = std::make_unique<FamiliarNetworks>();
  const auto in_network = [](uint32_t number, uint32_t host) { return Address::of({number << 12 | host}); };
  for (uint32_t number = 0; number < 100'000; ++number) {
    networks->add({}, in_network(number, 1));
    ASSERT_TRUE(networks->include({}, in_network(number - std::min(number, 8000U), 4095)));
  }
  uint32_t passed = 0;
  for (uint32_t number = 100'000; number < 260'000; ++number)
    passed += networks->include({}, in_network(number, 1)) ? 1 : 0;
  EXPECT_LT(passed, 10'500U);
}

TEST_F(Reminding, AClientThatMissedTheFirstAnswerConnectsByTheSecondWhichTimesNoRoundTrip) {
  Client client = next_client();
  EXPECT_EQ(client.send(client.syn()), answered);
  std::ignore = client.hear();
  ASSERT_THAT(reminded_within(1100ms, client), ElementsAre(1));
  client.hear_answer(parsed(client.last_heard));
  EXPECT_EQ(client.say(""), opened);
  EXPECT_EQ(parsed(bench.host.delivered.back()).timestamp_echo, 0);
}

TEST_F(Reminding, NobodyIsAskedWhoHasConnectedOrGivenUpAndASilentSocketLeavesTheCache) {
  for (const uint8_t flags : {tcp::ack, tcp::rst}) {
    Client client = next_client();
    client.dial();
    client.say("", flags);
    EXPECT_THAT(reminded_within(1min, client), IsEmpty());
    EXPECT_FALSE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
  }
}

TEST_F(Reminding, AClientIsAskedAgainWhileTheLastClientsLateAckHoldsItsTuple) {
  Client last = next_client();
  last.dial();
  last.wait_out_answer();
  Client client = last.successor();
  client.dial();
  EXPECT_EQ(last.say(""), opened);
  EXPECT_THAT(reminded_within(4s, client), ElementsAre(1, 3));
}

TEST_F(Reminding, AnOvertakenHandshakeIsAskedAboutWithNoSynAckThatANatWouldFollow) {
  Client last = next_client();
  last.dial();
  tick();
  last.wait_out_answer();
  last.successor().dial();
  bench.pass(500ms);
  ASSERT_THAT(reminded_within(700ms, last), ElementsAre(0));
  EXPECT_EQ(std::pair(parsed(last.last_heard).flags, parsed(last.last_heard).ack),
            std::pair(tcp::ack, last.client_seq));
}

TEST_F(Reminding, AnAckThatMadeNoSocketHurriesTheSocketDumpThatCorrectsTheCount) {
  for (const bool made : {true, false}) {
    Client client = next_client();
    client.connect();
    if (!made) bench.vanish(client.flow);
    tick();
    tick();
    EXPECT_EQ(bench.tables().lost_notice.get(), made ? 0 : 1);
  }
}

TEST_F(Reminding, AFakeSynDrawsAboutOnePacketAndAFloodLeavesBoundedWorkBehind) {
  for (int ticks = 0; ticks < 100; ++ticks, tick()) flood(1000);
  EXPECT_LE(reminders.sent(), 500 + 20 * 10);
  for (int seconds = 1; seconds <= 2'100; ++seconds) {
    for (int ticks = 0; ticks < 10; ++ticks) tick();
    ASSERT_LE(reminders.sent(), 500 + 20 * (10 + seconds)) << seconds;
  }
  const uint64_t sent = reminders.sent();
  for (int ticks = 0; ticks < 21'000; ++ticks) tick();
  EXPECT_EQ(reminders.sent(), sent);
}

TEST_F(Reminding, AFakeSynThatIsNotRepeatedCostsNoLookForASocket) {
  size_t looks = 0;
  for (int ticks = 0; ticks < 50; ++ticks) {
    spoof(1000);
    bench.host.looks = 0;
    tick();
    looks += bench.host.looks;
  }
  EXPECT_GT(reminders.sent(), 0);
  EXPECT_LE(looks, reminders.sent());
}

TEST_F(Reminding, EveryClientOfACrowdWhoseAcksWereAllLostIsAskedUntilItIsHeard) {
  std::map<uint16_t, Client> waiting;
  for (int ticks = 0; ticks < 250; ++ticks) {
    tick();
    for (const Bytes& reminder : bench.take_sent()) {
      if (ticks < 30) continue;
      if (auto client = waiting.extract(parsed(reminder).destination_port)) client.mapped().say("");
    }
    for (int i = 0; i < 100 && ticks < 20; ++i) {
      Client client = next_client();
      client.dial();
      waiting.emplace(client.flow.client_port, client);
    }
  }
  EXPECT_EQ(waiting.size(), 0);
}

TEST_F(Reminding, AClientInAFloodIsAskedLateAndOneAfterItGoesFirst) {
  Client within = next_client();
  Client after = next_client();
  for (int ticks = 0; ticks < 200; ++ticks, tick()) {
    flood(ticks < 40 ? 100 : 0);
    if (ticks == 15) within.dial();
  }
  after.dial();
  EXPECT_THAT(reminded_within(10s, after), ElementsAre(1, 3, 7));
  const std::vector<int64_t> seconds = reminded_within(3min, within);
  ASSERT_THAT(seconds, ::testing::Not(IsEmpty()));
  RecordProperty("seconds", std::to_string(30 + seconds[0]));
}

TEST_F(Reminding, AClientWhoseSynIsUnlikeAFloodsIsAskedWithinItHoweverFastThatIs) {
  const auto flood_for = [&](int ticks, Client& client) {
    for (int count = 0; count < ticks; ++count) {
      flood(1000);
      if (count == 30) {
        Segment syn = client.syn();
        syn.options = {tcp_option::mss, 4, 5, 0};
        client.dial(syn);
      }
      tick();
      for (const Bytes& sent : bench.take_sent()) {
        if (parsed(sent).outbound_flow() == client.flow) return true;
      }
    }
    return false;
  };
  Client client = next_client();
  EXPECT_TRUE(flood_for(50, client));
  EXPECT_LE(reminders.sent(), 500 + 20 * 5);
}

TEST_F(Reminding, AFloodIsKnownByItsOptionsBeforeItsFirstRepeatIsDue) {
  for (int ticks = 0; ticks < 5; ++ticks, tick()) flood(1000);
  flood(1000);
  Client client = next_client();
  Segment syn = client.syn();
  syn.options = {tcp_option::mss, 4, 5, 0};
  client.dial(syn);
  EXPECT_THAT(reminded_within(2s, client), ElementsAre(1));
}

TEST_F(Reminding, AHandshakeThatWasPushedOutIsAskedAboutUnlessItHasFinished) {
  Client waiting = next_client();
  Client finished = next_client();
  waiting.dial();
  finished.dial();
  tick();
  for (const Client& client : {waiting, finished}) {
    for (uint32_t fake = 1; fake <= 2 * SynRow::ways; ++fake) {
      bench.pass(1ms);
      const Handshake other = Handshake::named({uint64_t{fake} << 33}, fake, fake);
      std::ignore = add_handshake(bench.view(), client.hash(), other.in(Handshake::State::answered, bench.clock_ms()),
                                  bench.clock_ms());
    }
    ASSERT_FALSE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
  }
  EXPECT_EQ(finished.say(""), opened);
  ASSERT_THAT(reminded_within(2s, waiting), ::testing::SizeIs(1));
  EXPECT_EQ(parsed(waiting.last_heard).flags, tcp::ack);
  EXPECT_EQ(reminders.sent(), 1);
  EXPECT_EQ(waiting.say(""), opened);
}

TEST_F(Reminding, ADrainingGateAsksInAWayThatOnlyAConnectedClientAnswers) {
  Client client = next_client();
  const Packet answer = client.dial();
  bench.tables().answers_until_ms.set(0);
  ASSERT_THAT(reminded_within(2s, client), ElementsAre(1));
  const Packet asked = parsed(client.last_heard);
  EXPECT_EQ(std::tuple(asked.flags, asked.seq, asked.ack, asked.timestamp),
            std::tuple(tcp::ack, answer.seq, answer.ack, answer.timestamp));
  EXPECT_EQ(client.say(""), opened);
}

// A client sends it again and again while a firewall drops it.
TEST_F(Reminding, AnAckThatMadeNoSocketEarnsNoRepeats) {
  for (int ticks = 0; ticks < 100; ++ticks, tick()) {
    flood(200);
    for (int i = 0; i < 30 && ticks < 90; ++i) {
      Client client = next_client();
      client.connect();
      bench.vanish(client.flow);
    }
  }
  EXPECT_LE(reminders.sent(), 500 + 20 * 10);
}

TEST_F(Reminding, AProcessThatWakesHasSavedNoMoreThanOneThatRan) {
  for (int ticks = 0; ticks < 10; ++ticks) tick();
  flood(1000);
  for (int i = 0; i < 900; ++i) next_client().connect();
  for (const Notice& notice : bench.take_notices()) reminders.take(notice, bench.now);
  reminders.tick(2s, bench.now += 2s);
  EXPECT_THAT(reminders.sent(), ::testing::AllOf(::testing::Ge(500), ::testing::Le(550)));
}

TEST_F(Reminding, InAStormOfRealClientsEveryOneWhoseAckWasLostIsAsked) {
  std::set<uint16_t> waiting;
  for (int ticks = 0; ticks < 60; ++ticks) {
    tick();
    for (const Bytes& reminder : bench.take_sent()) waiting.erase(parsed(reminder).destination_port);
    for (int i = 0; i < 100 && ticks < 40; ++i) {
      Client client = next_client();
      client.dial();
      i % 4 == 0 ? void(waiting.insert(client.flow.client_port)) : void(client.say(""));
    }
  }
  EXPECT_THAT(waiting, IsEmpty());
}

}  // namespace
}  // namespace hover::testing
