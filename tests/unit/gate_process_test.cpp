// The parts of a gate's process, each against a model of its host: answers, reminders, claims and the drain's end.
#include <set>

#include "gate/claims.hpp"
#include "gate/drain.hpp"
#include "gate/ownership.hpp"
#include "gate/reminders.hpp"
#include "unit/gate_bench.hpp"

namespace hover::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

struct GatePart : ::testing::Test {
  GatePart() { bench.begin(); }

  // Each has a 5-tuple of its own.
  Phone next_phone() {
    Phone phone(bench, phones % 60'000);
    phone.flow.phone.tail += uint64_t{phones++ / 60'000} << 48;
    return phone;
  }
  void flood(uint32_t syns) {
    for (uint32_t i = 0; i < syns; ++i) {
      Phone fake = next_phone();
      fake.send(fake.syn());
    }
    bench.host.sent.clear();
  }

  ModelBench bench;
  uint32_t phones = 0;
};

// ---- Answers ----

TEST_F(GatePart, ALookupAndAnOrphanAreAnsweredByWhatTheHostHolds) {
  using enum Ownership;
  using Story = void (*)(Phone&, Bench&);
  struct Row {
    const char* name;
    Story story;
    Ownership ownership;
    bool flag;  // Unsure, or with ownership, stamped.
    bool resets_if_claimed;
    bool resets_unclaimed;
  };
  // clang-format off
  const std::vector<Row> rows = {
      {"a stranger", [](Phone&, Bench&) {}, none, false, true, false},
      {"a stranger after a flood", [](Phone&, Bench& host) { host.lose_handshakes(); }, none, true, false, false},
      {"a handshake", [](Phone& phone, Bench&) { phone.dial(); }, established, false, false, false},
      {"its keepalive", [](Phone& phone, Bench&) { phone.dial(), --phone.phone_seq; }, established, false, false, false},
      {"its second segment", [](Phone& phone, Bench&) { phone.dial(), phone.phone_seq += 9; }, none, true, false, false},
      {"a handshake that the cache lost",
       [](Phone& phone, Bench& host) { phone.dial(), host.lose_handshakes(); }, half_open, false, false, false},
      {"its second segment", [](Phone& phone, Bench& host) { phone.dial(), host.lose_handshakes(), phone.phone_seq += 9; },
       none, true, false, false},
      {"a handshake with the last boot",
       [](Phone& phone, Bench& host) { phone.dial(), host.begin(), ++host.tables().life; }, none, false, true, true},
      {"a socket", [](Phone& phone, Bench&) { phone.connect(); }, established, true, false, false},
      {"an unstamped socket", [](Phone& phone, Bench& host) { host.tables().stamps = false, phone.connect(); },
       established, false, false, false},
      {"a TIME_WAIT", [](Phone& phone, Bench&) { phone.connect(), phone.be_hung_up_on(); }, established, true, false, false},
      {"a grave", [](Phone& phone, Bench& host) { phone.connect(), host.abort(phone.flow); }, established, false, true, true},
      {"a socket that has gone, after a flood",
       [](Phone& phone, Bench& host) {
         phone.connect(), host.write(phone.flow, "x"), phone.listen(), phone.say("y");
         host.vanish(phone.flow), host.lose_handshakes();
       }, none, true, true, true},
      {"a family that the service lacks", [](Phone&, Bench& host) { host.tables().service = {}; }, none, false, false, false},
  };
  // clang-format on
  for (const Row& row : rows) {
    SCOPED_TRACE(row.name);
    bench.begin();
    Phone phone = next_phone();
    row.story(phone, bench);
    const LookupAnswer answer =
        answer_lookup(bench.view(), bench.host, lookup_for(parsed(build_segment(phone.next()))));
    EXPECT_EQ(std::pair(answer.ownership, answer.unsure), std::pair(row.ownership, row.flag));
    for (const bool claimed : {true, false}) {
      std::ignore = phone.hear();
      const bool resets = claimed ? row.resets_if_claimed : row.resets_unclaimed;
      EXPECT_EQ(
          reset_orphan(bench.view(), bench.host, {phone.flow, phone.phone_seq, phone.server_seq, phone.echo}, claimed),
          resets);
      EXPECT_EQ(phone.hear().size(), resets ? 1 : 0);
    }
  }
}

TEST_F(GatePart, ALookupEndsTheHandshakeOfASilentSocketWhoseNoticeWasLost) {
  Phone phone = next_phone();
  phone.dial();
  EXPECT_EQ(phone.say(""), opened);
  const Lookup of_the_next_phone{1, phone.flow, Proof::seq_and_ack, phone.phone_seq + (1U << 30),
                                 phone.server_seq + (1U << 30)};
  std::ignore = answer_lookup(bench.view(), bench.host, of_the_next_phone);
  EXPECT_FALSE(answer_lookup(bench.view(), bench.host, of_the_next_phone).unsure);
}

TEST_F(GatePart, ALookupForAPhonesResetEndsTheHandshakeOfTheBackendThatItDidNotChoose) {
  Phone phone = next_phone();
  phone.dial();
  for (const uint32_t beyond : {40, 0}) {
    EXPECT_TRUE(may_be_under_way(bench.view(), phone.hash(), bench.clock_ms()));
    EXPECT_EQ(answer_lookup(bench.view(), bench.host, {1, phone.flow, Proof::seq, phone.phone_seq + beyond}).ownership,
              Ownership::none);
  }
  EXPECT_FALSE(may_be_under_way(bench.view(), phone.hash(), bench.clock_ms()));
}

// ---- Reminders ----

struct Reminding : GatePart {
  void tick() {
    bench.now += 100ms;
    for (const Notice& notice : bench.take_notices()) {
      if (notice.kind == Notice::Kind::answered || notice.kind == Notice::Kind::opened)
        reminders.take(notice, bench.now);
    }
    reminders.tick(100ms, bench.now);
  }

  // The seconds at which the phone hears a SYN-ACK.
  std::vector<int64_t> reminded_within(Duration time, Phone& phone) {
    std::vector<int64_t> seconds;
    for (const Instant began = bench.now; bench.now < began + time;) {
      tick();
      if (!phone.hear().empty()) seconds.push_back((bench.now - began) / 1s);
    }
    return seconds;
  }

  Reminders reminders{bench.view(), bench.host};
};

TEST_F(Reminding, APhoneWhoseServerSpeaksFirstIsAskedAgainAsLinuxWouldAndThenUntilTheCookieEnds) {
  Phone phone = next_phone();
  phone.dial();
  const Bytes first = phone.last_heard;
  EXPECT_THAT(reminded_within(2s, phone), ElementsAre(1));
  EXPECT_EQ(phone.last_heard, first);
  EXPECT_THAT(reminded_within(2h, phone), ElementsAre(1, 5, 13, 29, 61, 125, 253, 509, 1021, 2045));
}

TEST_F(Reminding, TheNextProcessGoesOnAskingOnlyThoseThatHaveNotConnected) {
  Phone waiting = next_phone();
  Phone connected = next_phone();
  waiting.dial();
  connected.connect();
  tick();
  std::destroy_at(&reminders);
  std::construct_at(&reminders, bench.view(), bench.host);
  EXPECT_THAT(reminded_within(10s, waiting), ElementsAre(0, 2, 6));
  EXPECT_EQ(reminders.sent(), 3);
}

TEST_F(Reminding, APhoneThatMissedTheFirstAnswerConnectsByTheSecondWhichTimesNoRoundTrip) {
  Phone phone = next_phone();
  EXPECT_EQ(phone.send(phone.syn()), answered);
  std::ignore = phone.hear();
  ASSERT_THAT(reminded_within(1100ms, phone), ElementsAre(1));
  phone.hear_answer(parsed(phone.last_heard));
  EXPECT_EQ(phone.say(""), opened);
  EXPECT_EQ(parsed(bench.host.delivered.back()).timestamp_echo, 0);
}

TEST_F(Reminding, NobodyIsAskedWhoHasConnectedOrGivenUpAndASilentSocketLeavesTheCache) {
  for (const uint8_t flags : {tcp::ack, tcp::rst}) {
    Phone phone = next_phone();
    phone.dial();
    phone.say("", flags);
    EXPECT_THAT(reminded_within(1min, phone), IsEmpty());
    EXPECT_FALSE(may_be_under_way(bench.view(), phone.hash(), bench.clock_ms()));
  }
}

TEST_F(Reminding, AFakeSynDrawsAboutOnePacketAndAFloodLeavesNoWorkBehind) {
  for (int ticks = 0; ticks < 100; ++ticks, tick()) flood(1000);
  EXPECT_LE(reminders.sent(), 500 + 20 * 10);
  for (int ticks = 0; ticks < 21'000; ++ticks) tick();
  const uint64_t sent = reminders.sent();
  EXPECT_LE(sent, 5'000);
  for (int ticks = 0; ticks < 21'000; ++ticks) tick();
  EXPECT_EQ(reminders.sent(), sent);
}

TEST_F(Reminding, InAStormOfRealPhonesEveryOneWhoseAckWasLostIsAsked) {
  std::set<uint16_t> waiting;
  for (int ticks = 0; ticks < 60; ++ticks) {
    tick();
    for (const Bytes& reminder : bench.take_sent()) waiting.erase(parsed(reminder).destination_port);
    for (int i = 0; i < 100 && ticks < 40; ++i) {
      Phone phone = next_phone();
      phone.dial();
      i % 4 == 0 ? void(waiting.insert(phone.flow.phone_port)) : void(phone.say(""));
    }
  }
  EXPECT_THAT(waiting, IsEmpty());
}

// ---- Claims ----

struct Claiming : GatePart {
  void restart(ByteView stored) { claims.emplace(bench.tables(), 1, stored, bench.now); }
  void take_notices() {
    for (const Notice& notice : bench.take_notices()) {
      if (notice.kind != Notice::Kind::answered) claims->take(notice);
    }
  }
  void census(int times = 1) {
    for (int i = 0; i < times; ++i) {
      take_notices();
      claims->begin_census();
      claims->finish_census(bench.host.census(), bench.now);
    }
  }
  void pass(Duration time) {
    bench.now += time;
    claims->tick(bench.clock_ms(), bench.now);
  }
  std::set<uint32_t> published() {
    take_notices();
    std::set<uint32_t> all;
    for (ClaimPage page{.more = true}; page.more;) {
      page = claims->page_after(page.next);
      for (const Claim claim : page.held) all.insert(claim.bits);
    }
    return all;
  }
  bool is_claimed(const Phone& phone) { return published().contains(Claim::exact(phone.hash().high()).bits); }
  bool is_bucket_claimed(const Phone& phone) {
    return published().contains(Claim::exact(phone.hash().high()).whole_bucket().bits);
  }
  Phone connected() {
    Phone phone = next_phone();
    phone.connect();
    return phone;
  }

  std::optional<Claims> claims{std::in_place, bench.tables(), 1, ByteView{}, bench.now};
};

TEST_F(Claiming, AHandshakesBucketIsClaimedForAsLongAsItsCookieIsGoodAlsoByTheNextProcess) {
  pass({});
  pass(cookie_lifetime_ms * 1ms - 1ms);
  Phone phone = next_phone();
  EXPECT_FALSE(is_bucket_claimed(phone));
  phone.dial();
  EXPECT_TRUE(is_bucket_claimed(phone));
  EXPECT_FALSE(is_claimed(phone));
  pass(1ms);
  restart({});
  pass(cookie_lifetime_ms * 1ms - 1ms);
  EXPECT_TRUE(is_bucket_claimed(phone));
  pass(1ms);
  EXPECT_THAT(published(), IsEmpty());
}

TEST_F(Claiming, AFloodLeavesNothingThatGrowsWithItsSize) {
  pass({});
  flood(100'000);
  EXPECT_TRUE(std::ranges::all_of(published(), [](uint32_t bits) { return Claim{bits}.is_whole_bucket(); }));
  EXPECT_FALSE(claims->store());
  for (int turn = 0; turn < 2; ++turn) pass(cookie_lifetime_ms * 1ms);
  EXPECT_THAT(published(), IsEmpty());
  EXPECT_FALSE(bench.view().is_unsure(bench.clock_ms()));
}

TEST_F(Claiming, AConnectionIsClaimedAtOnceAndUntilItsTimeWaitEnds) {
  Phone phone = connected();
  EXPECT_TRUE(is_claimed(phone));
  EXPECT_EQ(claims->connections(), 1);
  phone.be_hung_up_on();
  census(3);
  EXPECT_TRUE(is_claimed(phone));
  EXPECT_EQ(claims->connections(), 0);
  bench.vanish(phone.flow);
  census(2);
  EXPECT_FALSE(is_claimed(phone));
}

TEST_F(Claiming, OneWhosePhoneMayNotKnowOfItsEndIsClaimedForAnHour) {
  for (const auto end : {&Bench::abort, &Bench::vanish}) {
    const Phone phone = connected();
    (bench.*end)(phone.flow);
    census(3);
    EXPECT_EQ(claims->connections(), 0);
    pass(59min);
    EXPECT_TRUE(is_claimed(phone));
    pass(1min);
    EXPECT_FALSE(is_claimed(phone));
  }
}

TEST_F(Claiming, ThatHourDoesNotEndTheClaimOfTheTuplesNextUser) {
  Phone phone = connected();
  bench.abort(phone.flow);
  census(3);
  phone.successor().connect();
  take_notices();
  pass(2h);
  EXPECT_TRUE(is_claimed(phone));
}

TEST_F(Claiming, TheCensusMakesUpForALostNotice) {
  const Phone phone = connected();
  std::ignore = bench.take_notices();
  EXPECT_FALSE(is_claimed(phone));
  census();
  EXPECT_TRUE(is_claimed(phone));
  EXPECT_EQ(claims->connections(), 1);
}

TEST_F(Claiming, ACensusSaysNothingOfWhatHappensWhileItIsTaken) {
  const Phone ending = connected();
  take_notices();
  claims->begin_census();
  const std::vector<Sighting> listed = bench.host.census();
  const Phone beginning = connected();
  bench.abort(ending.flow);
  take_notices();
  claims->finish_census(listed, bench.now);
  EXPECT_TRUE(is_claimed(beginning));
  EXPECT_EQ(claims->connections(), 1);
}

TEST_F(Claiming, AListingThatSkipsAClosingSocketDoesNotEndItsClaim) {
  const Phone phone = connected();
  bench.finish(phone.flow);
  take_notices();
  claims->begin_census();
  claims->finish_census({}, bench.now);
  EXPECT_TRUE(is_claimed(phone));
}

TEST_F(Claiming, TheNextBootClaimsForAnHourThePhonesThatThisOneLeftWaiting) {
  const Phone open = connected();
  const Phone aborted = connected();
  Phone closed = connected();
  bench.abort(aborted.flow);
  closed.be_hung_up_on();
  take_notices();
  const Bytes stored = claims->store().value();
  EXPECT_FALSE(claims->store()) << "nothing is new";

  bench.host.reboot();
  bench.begin();
  restart(stored);
  census(3);
  pass(59min);
  EXPECT_EQ(std::tuple(is_claimed(open), is_claimed(aborted), is_claimed(closed)), std::tuple(true, true, true));
  EXPECT_EQ(claims->connections(), 0);
  pass(1min);
  EXPECT_THAT(published(), IsEmpty());
}

TEST_F(Claiming, TheNextProcessKeepsTheClaimOfASocketThatIsStillThere) {
  const Phone phone = connected();
  take_notices();
  restart(claims->store().value());
  census();
  pass(2h);
  EXPECT_TRUE(is_claimed(phone));
}

TEST_F(Claiming, AFileThatIsCutShortGivesWhatItHoldsAndAnyOtherNothing) {
  for (int i = 0; i < 3; ++i) connected();
  take_notices();
  Bytes stored = claims->store().value();
  bench.begin();
  stored.pop_back();
  restart(stored);
  EXPECT_EQ(published().size(), 2);
  ++stored[3];
  restart(stored);
  EXPECT_THAT(published(), IsEmpty());
}

TEST_F(Claiming, AbortsDoNotPileUpWithoutBound) {
  for (int i = 0; i < 100'000; ++i) claims->take({.flow = next_phone().flow, .kind = Notice::Kind::aborted});
  census(2);
  pass(1ms);
  EXPECT_NEAR(published().size(), 65'536, 10);
}

// ---- The end of a drain ----

struct Draining : GatePart {
  void begin() {
    bench.tables().answers_until_ms.set(0);
    drain.follow(1);
  }
  void run_for(Duration time, bool must_close = false) {
    for (const Instant end = bench.now + time; bench.now < end; bench.now += 100ms) {
      drain.tick(must_close, 100ms, bench.now);
      if (!drain.needs_census()) continue;
      drain.begin_census();
      drain.finish_census(bench.host.census());
    }
  }
  [[nodiscard]] bool is_drained() const { return drain.handshakes() == 0 && !drain.may_hold_connections(); }

  Drain drain{bench.view(), bench.host};
};

TEST_F(Draining, AnEmptyBackendIsDrainedAtOnceWhateverIsInTimeWait) {
  Phone phone = next_phone();
  phone.connect();
  phone.be_hung_up_on();
  begin();
  EXPECT_FALSE(is_drained()) << "it has yet to look";
  run_for(500ms);
  EXPECT_TRUE(is_drained());
}

TEST_F(Draining, ItWaitsForAPhoneThatHasHadItsAnswerAndThenForItsConnection) {
  Phone phone = next_phone();
  phone.dial();
  begin();
  run_for(5s);
  EXPECT_EQ(drain.handshakes(), 1);
  EXPECT_EQ(phone.say("at last"), opened);
  run_for(5s);
  EXPECT_FALSE(is_drained());
  phone.say("", tcp::rst);
  run_for(500ms);
  EXPECT_TRUE(is_drained());
}

TEST_F(Draining, HandshakesEndAtTheDeadlineAndADrainedBackendOpensNothing) {
  for (const bool lost : {false, true}) {
    bench.begin();
    drain.follow(0);
    Phone phone = next_phone();
    phone.dial();
    if (lost) bench.lose_handshakes();
    begin();
    run_for(5s);
    EXPECT_FALSE(is_drained());
    run_for(500ms, true);
    EXPECT_TRUE(is_drained());
    EXPECT_EQ(phone.say("too late"), bounced);
  }
}

TEST_F(Draining, ACensusThatBeganWhileAHandshakeCouldFinishIsNotFinal) {
  Phone phone = next_phone();
  phone.dial();
  begin();
  run_for(1s);
  for (int twice = 0; twice < 2; ++twice) {
    drain.begin_census();
    drain.finish_census({});
  }
  drain.begin_census();
  EXPECT_EQ(phone.say("hello"), opened);
  drain.tick(false, 100ms, bench.now + 1s);
  drain.finish_census({});
  EXPECT_FALSE(is_drained());
}

TEST_F(Draining, ClosingStopsWhenTheWordLapsesAndADrainThatIsCalledOffClosesNoMore) {
  for (int i = 0; i < 200; ++i) next_phone().connect();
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
