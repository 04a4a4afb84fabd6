// What a gate answers to lookups, and to segments that race for one socket.
#include "gate/claims/ownership.hpp"
#include "gate/handshake/seals.hpp"
#include "unit/gate_part.hpp"

namespace hover::testing {
namespace {

TEST_F(GatePart, ALookupAndAnOrphanAreAnsweredByWhatTheHostHolds) {
  using enum Ownership;
  using Story = void (*)(Phone&, Bench&);
  struct Row {
    const char* name;
    Story story;
    Ownership ownership;
    bool stamped;
    bool resets_if_claimed;
    bool resets_unclaimed;
  };
  // clang-format off
  const std::vector<Row> rows = {
      {"a stranger", [](Phone&, Bench&) {}, none, false, true, false},
      {"a stranger after a flood", [](Phone&, Bench& host) { host.lose_handshakes(); }, none, false, true, false},
      {"a handshake", [](Phone& phone, Bench&) { phone.dial(); }, established, false, false, false},
      {"its keepalive", [](Phone& phone, Bench&) { phone.dial(), --phone.phone_seq; }, established, false, false, false},
      {"its second segment", [](Phone& phone, Bench&) { phone.dial(), phone.phone_seq += 9; }, established, false, false, false},
      {"a segment of it whose number is damaged", [](Phone& phone, Bench&) { phone.dial(), phone.phone_seq ^= 1 << 30; },
       unsure, false, false, false},
      {"a handshake that the cache lost",
       [](Phone& phone, Bench& host) { phone.dial(), host.lose_handshakes(); }, half_open, false, false, false},
      {"its second segment", [](Phone& phone, Bench& host) { phone.dial(), host.lose_handshakes(), phone.phone_seq += 9; },
       unsure, false, false, false},
      {"a handshake with the last boot",
       [](Phone& phone, Bench& host) { phone.dial(), host.begin(), ++host.tables().life, ++host.tables().sealing.life; }, none, false, true, true},
      {"a handshake with no stamp that a deadline ended",
       [](Phone& phone, Bench& host) { host.tables().stamps = false, phone.dial(), host.view().syns(phone.hash()).clear(); }, none, false, true, true},
      {"a socket", [](Phone& phone, Bench&) { phone.connect(); }, established, true, false, false},
      {"an unstamped socket", [](Phone& phone, Bench& host) { host.tables().stamps = false, phone.connect(); },
       established, false, false, false},
      {"a TIME_WAIT", [](Phone& phone, Bench&) { phone.connect(), phone.be_hung_up_on(); }, remnant, false, false, false},
      {"a grave", [](Phone& phone, Bench& host) { phone.connect(), host.abort(phone.flow); }, remnant, false, true, true},
      {"a socket that has gone, after a flood",
       [](Phone& phone, Bench& host) {
         phone.connect(), host.write(phone.flow, "x"), phone.listen(), phone.say("y");
         host.vanish(phone.flow), host.lose_handshakes();
       }, none, false, true, true},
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
    EXPECT_EQ(std::pair(answer.ownership, answer.stamped), std::pair(row.ownership, row.stamped));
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

TEST_F(GatePart, ACookieIsKnownThreeRebootsLaterAndOnlyThreeSealsPassForSuchAOne) {
  ModelHost& host = bench.host;
  uint64_t life = 100;
  Bytes disk = Seals(bench.view(), life, {}, host.clock_ms()).take_to_store(host.clock_ms()).value();
  Phone phone = next_phone();
  phone.dial();
  for (int reboots = 1; reboots <= 4; ++reboots) {
    bench.begin();
    Seals seals(bench.view(), ++life, disk, host.clock_ms());
    disk = seals.take_to_store(host.clock_ms()).value();
    const Orphan orphan{phone.flow, phone.phone_seq, phone.server_seq};
    EXPECT_EQ(answers_cookie_of(host.tables(), orphan, seals.former_periods()), reboots <= 3);
    EXPECT_EQ(Seals(bench.view(), life, disk, host.clock_ms()).former_periods(), seals.former_periods());
  }
}

TEST_F(GatePart, NoSegmentThatASilentSocketOwnsIsResetAsAnOrphan) {
  Phone phone = next_phone();
  phone.dial();
  EXPECT_EQ(phone.say(""), opened);
  const Orphan orphan{phone.flow, phone.phone_seq, phone.server_seq - 1, phone.echo};
  EXPECT_TRUE(bench.socket(phone.flow).owns({Proof::seq_and_ack, orphan.seq, orphan.ack}));
  EXPECT_FALSE(reset_orphan(bench.view(), bench.host, orphan, true));
}

TEST_F(GatePart, ALookupEndsTheHandshakeOfASilentSocketWhoseNoticeWasLost) {
  Phone phone = next_phone();
  phone.dial();
  EXPECT_EQ(phone.say(""), opened);
  const Lookup of_the_next_phone{1, phone.flow, Proof::seq_and_ack, phone.phone_seq + (1U << 30),
                                 phone.server_seq + (1U << 30)};
  std::ignore = answer_lookup(bench.view(), bench.host, of_the_next_phone);
  EXPECT_FALSE(bench.view().syns(phone.hash()).has_flow(phone.hash(), bench.clock_ms()));
}

TEST_F(GatePart, ALookupForAPhonesResetEndsTheHandshakeOfTheBackendThatItDidNotChoose) {
  Phone phone = next_phone();
  phone.dial();
  for (const uint32_t beyond : {40, 0}) {
    EXPECT_TRUE(bench.view().syns(phone.hash()).has_flow(phone.hash(), bench.clock_ms()));
    EXPECT_EQ(answer_lookup(bench.view(), bench.host, {1, phone.flow, Proof::seq, phone.phone_seq + beyond}).ownership,
              Ownership::none);
  }
  EXPECT_FALSE(bench.view().syns(phone.hash()).has_flow(phone.hash(), bench.clock_ms()));
}

TEST_F(GatePart, ABurstOfLateCopiesWinsNoSocket) {
  Phone last = next_phone();
  last.dial();
  last.wait_out_answer();
  Phone phone = last.successor();
  phone.connect();
  for (int copy = 0; copy < 200; ++copy, bench.pass(10ms)) {
    EXPECT_EQ(last.say(""), copy == 0 || copy == 70 ? answered : dropped(Drop::out_of_order)) << copy;
  }
}

TEST_F(GatePart, OnlyOneCopyAtATimeMayOpenASocket) {
  for (const bool flooded : {false, true}) {
    Phone phone = next_phone();
    phone.dial();
    if (flooded) bench.lose_handshakes();
    EXPECT_EQ(phone.say(""), opened);
    bench.vanish(phone.flow);  // As if the kernel had dropped the ACK, or were about to send an abort's RST.
    EXPECT_EQ(phone.say(""), dropped(Drop::out_of_order));
    bench.pass(200ms);
    EXPECT_EQ(phone.say(""), opened);
  }
}

// With stamps off the ACK waits for a lookup, and 7% of the phones that spoke within 0.8 ms lost their first segment.
TEST_F(GatePart, ASegmentWhoseSocketAnotherCoreIsOpeningWaitsForItWithinBounds) {
  Phone phone = next_phone();
  phone.dial();
  EXPECT_EQ(phone.say(""), opened);
  const auto waits = [&] {
    const auto not_yet_there = [](const Flow&) { return SocketView{.listener = Listener::ready}; };
    const Bytes datagram = labelled({}, build_segment(phone.next("first")));
    return !take_in(bench.view(), Bench::balancer, datagram, not_yet_there, 1000 * bench.clock_ms()).copy.empty();
  };
  bench.tables().waits.set(1);
  EXPECT_TRUE(waits());
  EXPECT_FALSE(waits());
  bench.tables().waits.set(1);
  bench.pass(4ms);
  EXPECT_FALSE(waits());
}

// As when a firewall drops the service's port.
TEST_F(GatePart, ASegmentWaitsAHundredTurnsAtMostForASocketThatNeverComes) {
  Phone phone = next_phone();
  phone.connect();
  bench.vanish(phone.flow);
  bench.tables().waits.set(5'000);
  EXPECT_EQ(phone.say("first"), dropped(Drop::out_of_order));
  EXPECT_EQ(bench.tables().waits.left(), 4'900);
}

}  // namespace
}  // namespace hover::testing
