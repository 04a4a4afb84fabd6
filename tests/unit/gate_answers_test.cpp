// What a gate answers to lookups, and to segments that race for one socket.
#include "gate/claims/ownership.hpp"
#include "gate/handshake/seals.hpp"
#include "unit/gate_part.hpp"

namespace hover::testing {
namespace {

TEST_F(GatePart, ALookupAndAnOrphanAreAnsweredByWhatTheHostHolds) {
  using enum Ownership;
  using Story = void (*)(Client&, Bench&);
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
      {"a stranger", [](Client&, Bench&) {}, none, false, true, false},
      {"a stranger after a flood", [](Client&, Bench& host) { host.lose_handshakes(); }, none, false, true, false},
      {"a handshake", [](Client& client, Bench&) { client.dial(); }, established, false, false, false},
      {"its keepalive", [](Client& client, Bench&) { client.dial(), --client.client_seq; }, established, false, false, false},
      {"its second segment", [](Client& client, Bench&) { client.dial(), client.client_seq += 9; }, established, false, false, false},
      {"a segment of it whose number is damaged", [](Client& client, Bench&) { client.dial(), client.client_seq ^= 1 << 30; },
       unsure, false, false, false},
      {"a handshake that the cache lost",
       [](Client& client, Bench& host) { client.dial(), host.lose_handshakes(); }, half_open, false, false, false},
      {"its second segment", [](Client& client, Bench& host) { client.dial(), host.lose_handshakes(), client.client_seq += 9; },
       unsure, false, false, false},
      {"a handshake with the last boot",
       [](Client& client, Bench& host) { client.dial(), host.begin(), ++host.tables().life, ++host.tables().sealing.life; }, none, false, true, true},
      {"a handshake with no stamp that a deadline ended",
       [](Client& client, Bench& host) { host.tables().stamps = false, client.dial(), host.view().syns(client.hash()).clear(); }, none, false, true, true},
      {"a socket", [](Client& client, Bench&) { client.connect(); }, established, true, false, false},
      {"an unstamped socket", [](Client& client, Bench& host) { host.tables().stamps = false, client.connect(); },
       established, false, false, false},
      {"a TIME_WAIT", [](Client& client, Bench&) { client.connect(), client.be_hung_up_on(); }, remnant, false, false, false},
      {"a grave", [](Client& client, Bench& host) { client.connect(), host.abort(client.flow); }, remnant, false, true, true},
      {"a socket that has gone, after a flood",
       [](Client& client, Bench& host) {
         client.connect(), host.write(client.flow, "x"), client.listen(), client.say("y");
         host.vanish(client.flow), host.lose_handshakes();
       }, none, false, true, true},
      {"a family that the service lacks", [](Client&, Bench& host) { host.tables().service = {}; }, none, false, false, false},
  };
  // clang-format on
  for (const Row& row : rows) {
    SCOPED_TRACE(row.name);
    bench.begin();
    Client client = next_client();
    row.story(client, bench);
    const LookupAnswer answer =
        answer_lookup(bench.view(), bench.host, lookup_for(parsed(build_segment(client.next()))));
    EXPECT_EQ(std::pair(answer.ownership, answer.stamped), std::pair(row.ownership, row.stamped));
    for (const bool claimed : {true, false}) {
      std::ignore = client.hear();
      const bool resets = claimed ? row.resets_if_claimed : row.resets_unclaimed;
      EXPECT_EQ(reset_orphan(bench.view(), bench.host, {client.flow, client.client_seq, client.server_seq, client.echo},
                             claimed),
                resets);
      EXPECT_EQ(client.hear().size(), resets ? 1 : 0);
    }
  }
}

TEST_F(GatePart, ACookieIsKnownThreeRebootsLaterAndOnlyThreeSealsPassForSuchAOne) {
  ModelHost& host = bench.host;
  uint64_t life = 100;
  Bytes disk = Seals(bench.view(), life, {}, host.clock_ms()).take_to_store(host.clock_ms()).value();
  Client client = next_client();
  client.dial();
  for (int reboots = 1; reboots <= 4; ++reboots) {
    bench.begin();
    Seals seals(bench.view(), ++life, disk, host.clock_ms());
    disk = seals.take_to_store(host.clock_ms()).value();
    const Orphan orphan{client.flow, client.client_seq, client.server_seq};
    EXPECT_EQ(answers_cookie_of(host.tables(), orphan, seals.former_periods()), reboots <= 3);
    EXPECT_EQ(Seals(bench.view(), life, disk, host.clock_ms()).former_periods(), seals.former_periods());
  }
}

TEST_F(GatePart, NoSegmentThatASilentSocketOwnsIsResetAsAnOrphan) {
  Client client = next_client();
  client.dial();
  EXPECT_EQ(client.say(""), opened);
  const Orphan orphan{client.flow, client.client_seq, client.server_seq - 1, client.echo};
  EXPECT_TRUE(bench.socket(client.flow).owns({Proof::seq_and_ack, orphan.seq, orphan.ack}));
  EXPECT_FALSE(reset_orphan(bench.view(), bench.host, orphan, true));
}

TEST_F(GatePart, ALookupEndsTheHandshakeOfASilentSocketWhoseNoticeWasLost) {
  Client client = next_client();
  client.dial();
  EXPECT_EQ(client.say(""), opened);
  const Lookup of_the_next_client{1, client.flow, Proof::seq_and_ack, client.client_seq + (1U << 30),
                                  client.server_seq + (1U << 30)};
  std::ignore = answer_lookup(bench.view(), bench.host, of_the_next_client);
  EXPECT_FALSE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
}

TEST_F(GatePart, ALookupForAClientsResetEndsTheHandshakeOfTheBackendThatItDidNotChoose) {
  Client client = next_client();
  client.dial();
  for (const uint32_t beyond : {40, 0}) {
    EXPECT_TRUE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
    EXPECT_EQ(
        answer_lookup(bench.view(), bench.host, {1, client.flow, Proof::seq, client.client_seq + beyond}).ownership,
        Ownership::none);
  }
  EXPECT_FALSE(bench.view().syns(client.hash()).has_flow(client.hash(), bench.clock_ms()));
}

TEST_F(GatePart, ABurstOfLateCopiesWinsNoSocket) {
  Client last = next_client();
  last.dial();
  last.wait_out_answer();
  Client client = last.successor();
  client.connect();
  for (int copy = 0; copy < 200; ++copy, bench.pass(10ms)) {
    EXPECT_EQ(last.say(""), copy == 0 || copy == 70 ? answered : dropped(Drop::out_of_order)) << copy;
  }
}

TEST_F(GatePart, OnlyOneCopyAtATimeMayOpenASocket) {
  for (const bool flooded : {false, true}) {
    Client client = next_client();
    client.dial();
    if (flooded) bench.lose_handshakes();
    EXPECT_EQ(client.say(""), opened);
    bench.vanish(client.flow);  // As if the kernel had dropped the ACK, or were about to send an abort's RST.
    EXPECT_EQ(client.say(""), dropped(Drop::out_of_order));
    bench.pass(200ms);
    EXPECT_EQ(client.say(""), opened);
  }
}

// With stamps off the ACK waits for a lookup, and 7% of the clients that spoke within 0.8 ms lost their first segment.
TEST_F(GatePart, ASegmentWhoseSocketAnotherCoreIsOpeningWaitsForItWithinBounds) {
  Client client = next_client();
  client.dial();
  EXPECT_EQ(client.say(""), opened);
  const auto waits = [&] {
    const auto not_yet_there = [](const Flow&) { return SocketView{.listener = Listener::ready}; };
    const Bytes datagram = labelled({}, build_segment(client.next("first")));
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
  Client client = next_client();
  client.connect();
  bench.vanish(client.flow);
  bench.tables().waits.set(5'000);
  EXPECT_EQ(client.say("first"), dropped(Drop::out_of_order));
  EXPECT_EQ(bench.tables().waits.left(), 4'900);
}

}  // namespace
}  // namespace hover::testing
