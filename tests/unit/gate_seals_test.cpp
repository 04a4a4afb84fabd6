// A cookie is good for as long as the gate's tables last, and with no later ones.
#include "gate/handshake/seals.hpp"
#include "unit/known_issue.hpp"

#include <deque>

#include "unit/gate_bench.hpp"

namespace hover::testing {
namespace {

struct SealsOfAHost : ::testing::Test {
  // A process starts, and writes its file.
  void start() {
    Seals seals(host.view(), host.life, disk, host.clock_ms());
    disk = seals.take_to_store(host.clock_ms()).value();
  }
  Sealing sealing() { return sealing_at(host.tables(), host.clock_ms()); }

  Instant now = Instant{} + 100h;
  ModelHost host{now};
  Bytes disk;
};

TEST_F(SealsOfAHost, TheNextTwoBootsAcceptNoPeriodThatThisOneMayHaveUsedWhateverTheirClocksRead) {
  std::deque<Sealing> earlier;
  for (uint64_t boot = 0; boot < 5'000; ++boot) {
    host.reboot();
    now = Instant{} + remix(boot) % 100'000 * 1min;
    start();
    for (const Sealing& old : earlier) {
      ASSERT_EQ(sealing().life, old.life);
      // The old boot may have gone one period past its file, and this one accepts one period back.
      ASSERT_GE((sealing().period + 1U - old.period) % Cookie::seals, 4U) << boot;
    }
    earlier.push_back(sealing());
    if (earlier.size() > 2) earlier.pop_front();
  }
}

TEST_F(SealsOfAHost, TheTablesKeepThemAndNewTablesGetNewOnes) {
  start();
  host.reboot();
  start();
  const Sealing before = sealing();
  disk.clear();
  start();
  EXPECT_EQ(sealing(), before);
  host.tables().life = 0;
  host.tables().sealing = {};
  start();
  EXPECT_EQ(sealing().life, before.life);
  EXPECT_GE((sealing().period + 0U - before.period) % Cookie::seals, 16U);
}

TEST_F(SealsOfAHost, WithoutTheFileTheFirstBalancerThatKnowsThemIsBelievedUnlessASynHasBeenAnswered) {
  for (const bool has_answered : {false, true}) {
    start();
    const Sealing before = sealing();
    host.reboot();
    Seals seals(host.view(), host.life, {}, host.clock_ms());
    const Sealing guess = sealing();
    if (has_answered) seals.note_answered_syn();
    for (const Sealing& told : {Sealing{}, guess, before, guess}) seals.hear_of(told, host.clock_ms());
    EXPECT_EQ(sealing().life, has_answered ? guess.life : before.life);
    EXPECT_TRUE(has_answered ? sealing() == guess : (sealing().period + 0U - before.period) % Cookie::seals >= 16);
  }
}

TEST_F(SealsOfAHost, TheFileIsWrittenOnceAPeriodAndADamagedOneCountsAsNone) {
  Seals seals(host.view(), host.life, {}, 0);
  disk = seals.take_to_store(0).value();
  EXPECT_FALSE(seals.take_to_store(cookie_lifetime_ms - 1));
  EXPECT_TRUE(seals.take_to_store(cookie_lifetime_ms));
  ++disk.at(20);
  host.reboot();
  start();
  EXPECT_EQ(host.tables().sealing, Sealing{host.life});
}

struct BusyGate : ::testing::Test {
  BusyGate() {
    bench.begin();
    seals.emplace(bench.view(), bench.tables().life, ByteView{}, bench.clock_ms());
  }

  // Connections come and go until the table of spent cookies has been replaced three times. Four ticks make a turn.
  void overrun(int ticks = 100) {
    for (int tick = 0; tick < ticks; ++tick) {
      for (uint32_t row = 0; row < bench.view().layout.rows + GateLayout::spare_spent_rows; ++row)
        bench.view().spend({remix(++connections)}, 0, bench.clock_ms());
      seals->tick(bench.clock_ms());
    }
  }

  ModelBench bench;
  std::optional<Seals> seals;
  uint64_t connections = 0;
};

TEST_F(BusyGate, LateCopiesOfASynAndAFirstSegmentOpenNothingEvenIfAFloodFollows) {
  Client client(bench, 1, false);
  Client copy_of_syn = client;
  client.dial();
  Client copy_of_segment = client;
  ASSERT_EQ(client.say("hello"), opened);
  bench.abort(client.flow);
  overrun();
  ASSERT_FALSE(bench.view().is_spent(client.hash(), copy_of_segment.server_seq - 1, bench.clock_ms()));
  EXPECT_NE(copy_of_syn.dial().seq, copy_of_segment.server_seq - 1);
  bench.lose_handshakes();
  EXPECT_NE(copy_of_segment.say("hello"), opened);
}

TEST_F(BusyGate, AHandshakeThatWaitsThroughManyTurnsAndThenAFloodStillOpens) {
  Client client(bench, 1, false);
  client.dial();
  overrun();
  bench.lose_handshakes();
  overrun();
  EXPECT_EQ(client.say("hello"), opened);
}

TEST_F(BusyGate, AHandshakeThatAFloodPushedOutOutlastsAWholeTurn) {
  Client in_flood(bench, 2, false);
  overrun(3);
  in_flood.dial();
  bench.lose_handshakes();
  overrun(4);
  EXPECT_EQ(in_flood.say("hello"), opened);
}

TEST_F(BusyGate, AHandshakeThatAFloodPushedOutOutlastsManyTurns) {
  Client in_flood(bench, 2, false);
  in_flood.dial();
  bench.lose_handshakes();
  overrun();
  KNOWN_ISSUE("Handshakes", EXPECT_EQ(in_flood.say("hello"), opened));
}

TEST_F(BusyGate, ACookieThatWasSpentAfterItsReprieveNeverOpensAgain) {
  bench.lose_handshakes();
  for (uint32_t number = 1; number <= 10; ++number) {
    Client client(bench, number, false);
    client.dial();
    overrun(4);
    Client copy_of_segment = client;
    ASSERT_EQ(client.say("hello"), opened);
    bench.abort(client.flow);
    for (int tick = 0; tick < 50; ++tick) {
      overrun(1);
      ASSERT_NE(Client(copy_of_segment).say("hello"), opened) << tick;
    }
  }
}

TEST_F(BusyGate, TheFakesOfAFloodPushOutNoSpentCookie) {
  const GateView gate = bench.view();
  for (uint32_t fake = 0; fake < 30 * gate.layout.rows; ++fake) {
    const FlowHash hash{remix(~fake)};
    const Handshake answered = Handshake::named(hash, 0, fake).in(Handshake::State::answered, bench.clock_ms());
    ASSERT_TRUE(gate.syns(hash).add(answered, bench.clock_ms()));
  }
  overrun(1);
  const uint64_t first = connections;
  overrun(8);
  for (uint64_t spent = 1; spent <= first; ++spent) ASSERT_TRUE(gate.is_spent({remix(spent)}, 0, bench.clock_ms()));
}

TEST_F(BusyGate, TheNextProcessRenewsAReprieveFromTheCacheOrTheFile) {
  Client client(bench, 1, false);
  client.dial();
  overrun();
  seals.emplace(bench.view(), bench.tables().life, ByteView{}, bench.clock_ms());
  const Bytes file = seals->take_to_store(bench.clock_ms()).value();
  bench.lose_handshakes();
  seals.emplace(bench.view(), bench.tables().life, file, bench.clock_ms());
  overrun();
  EXPECT_EQ(client.say("hello"), opened);
}

TEST_F(BusyGate, AHandshakeOutlastsAFloodAndThenTheLossOfTheProcessAndItsFile) {
  Client client(bench, 1, false);
  client.dial();
  overrun();
  bench.lose_handshakes();
  seals.emplace(bench.view(), bench.tables().life, ByteView{}, bench.clock_ms());
  overrun();
  EXPECT_EQ(client.say("hello"), opened);
}

}  // namespace
}  // namespace hover::testing
