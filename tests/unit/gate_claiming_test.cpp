// What a gate claims, and for how long.
#include <set>

#include "gate/claims/socket_reader.hpp"
#include "unit/gate_part.hpp"

namespace hover::testing {
namespace {

using ::testing::IsEmpty;

struct Claiming : GatePart {
  void restart(ByteView stored) { claims.emplace(bench.tables(), 1, stored, bench.now); }
  void take_notices() {
    for (const Notice& notice : bench.take_notices()) {
      if (notice.kind != Notice::Kind::answered) claims->take(notice);
    }
  }
  void socket_dump(int times = 1) {
    for (int i = 0; i < times; ++i) {
      take_notices();
      claims->begin_socket_dump();
      claims->finish_socket_dump(bench.host.socket_dump(), bench.now);
      while (claims->is_busy()) claims->work(bench.now);
    }
  }
  void pass(Duration time) {
    bench.now += time;
    claims->tick(bench.clock_ms(), bench.now);
  }
  std::set<uint64_t> published() {
    take_notices();
    std::set<uint64_t> all;
    for (ClaimPage page{.more = true}; page.more;) {
      page = claims->page_after(page.next);
      for (const ClaimChange& change : read_claim_changes(page.changes)) all.insert(change.key.bits);
    }
    return all;
  }
  bool is_claimed(const Client& client) { return published().contains(ClaimKey::of(client.hash()).bits); }
  bool is_bucket_claimed(const Client& client) {
    return published().contains(ClaimKey::of(client.hash()).whole_bucket().bits);
  }
  Client connected() {
    Client client = next_client();
    client.connect();
    return client;
  }

  std::optional<Claims> claims{std::in_place, bench.tables(), 1, ByteView{}, bench.now};
};

TEST_F(Claiming, AHandshakesBucketIsClaimedForAsLongAsItsCookieIsGoodAlsoByTheNextProcess) {
  pass({});
  pass(cookie_lifetime_ms * 1ms - 1ms);
  Client client = next_client();
  EXPECT_FALSE(is_bucket_claimed(client));
  client.dial();
  EXPECT_TRUE(is_bucket_claimed(client));
  EXPECT_FALSE(is_claimed(client));
  pass(1ms);
  restart({});
  pass(cookie_lifetime_ms * 1ms - 1ms);
  EXPECT_TRUE(is_bucket_claimed(client));
  pass(1ms);
  EXPECT_THAT(published(), IsEmpty());
}

TEST_F(Claiming, AFloodLeavesNothingThatGrowsWithItsSize) {
  pass({});
  flood(100'000);
  EXPECT_TRUE(std::ranges::all_of(published(), [](uint64_t bits) { return ClaimKey{bits}.is_whole_bucket(); }));
  EXPECT_FALSE(claims->store(bench.now));
  for (int turn = 0; turn < 2; ++turn) pass(cookie_lifetime_ms * 1ms);
  EXPECT_THAT(published(), IsEmpty());
  EXPECT_FALSE(bench.view().is_unsure({}, bench.clock_ms()));
}

TEST_F(Claiming, AConnectionIsClaimedAtOnceAndUntilItsTimeWaitEnds) {
  Client client = connected();
  EXPECT_TRUE(is_claimed(client));
  EXPECT_EQ(claims->connections(), 1);
  client.be_hung_up_on();
  socket_dump(3);
  EXPECT_TRUE(is_claimed(client));
  EXPECT_EQ(claims->connections(), 0);
  bench.vanish(client.flow);
  socket_dump(2);
  EXPECT_FALSE(is_claimed(client));
}

TEST_F(Claiming, OneWhoseClientMayNotKnowOfItsEndIsClaimedForAnHour) {
  for (const auto end : {&Bench::abort, &Bench::vanish}) {
    const Client client = connected();
    (bench.*end)(client.flow);
    socket_dump(3);
    EXPECT_EQ(claims->connections(), 0);
    pass(59min);
    EXPECT_TRUE(is_claimed(client));
    pass(1min);
    EXPECT_FALSE(is_claimed(client));
  }
}

TEST_F(Claiming, ThatHourDoesNotEndTheClaimOfTheTuplesNextUser) {
  Client client = connected();
  bench.abort(client.flow);
  socket_dump(3);
  client.successor().connect();
  take_notices();
  pass(2h);
  EXPECT_TRUE(is_claimed(client));
}

TEST_F(Claiming, TheSocketDumpMakesUpForALostNotice) {
  const Client client = connected();
  std::ignore = bench.take_notices();
  EXPECT_FALSE(is_claimed(client));
  socket_dump();
  EXPECT_TRUE(is_claimed(client));
  EXPECT_EQ(claims->connections(), 1);
}

TEST_F(Claiming, ASocketDumpSaysNothingOfWhatHappensWhileItIsTaken) {
  const Client ending = connected();
  take_notices();
  claims->begin_socket_dump();
  const std::vector<SocketEntry> listed = bench.host.socket_dump();
  const Client beginning = connected();
  bench.abort(ending.flow);
  take_notices();
  claims->finish_socket_dump(listed, bench.now);
  EXPECT_TRUE(is_claimed(beginning));
  EXPECT_EQ(claims->connections(), 1);
}

// Its last ACK gives no notice, so it would be counted until the next socket dump.
TEST_F(Claiming, ASocketDumpDoesNotCountASocketWhoseServerHasFinished) {
  const Client client = connected();
  bench.finish(client.flow);
  take_notices();
  socket_dump();
  EXPECT_EQ(claims->connections(), 0);
  EXPECT_TRUE(is_claimed(client));
}

TEST_F(Claiming, AListingThatSkipsAClosingSocketDoesNotEndItsClaim) {
  const Client client = connected();
  bench.finish(client.flow);
  take_notices();
  claims->begin_socket_dump();
  claims->finish_socket_dump({}, bench.now);
  EXPECT_TRUE(is_claimed(client));
}

TEST_F(Claiming, TheNextBootClaimsForAnHourTheClientsThatThisOneLeftWaiting) {
  const Client open = connected();
  const Client aborted = connected();
  Client closed = connected();
  bench.abort(aborted.flow);
  closed.be_hung_up_on();
  take_notices();
  const Bytes stored = claims->store(bench.now).value();
  EXPECT_FALSE(claims->store(bench.now)) << "nothing is new";

  bench.host.reboot();
  bench.begin();
  restart(stored);
  socket_dump(3);
  pass(59min);
  EXPECT_EQ(std::tuple(is_claimed(open), is_claimed(aborted), is_claimed(closed)), std::tuple(true, true, true));
  EXPECT_EQ(claims->connections(), 0);
  pass(1min);
  EXPECT_THAT(published(), IsEmpty());
}

TEST_F(Claiming, TheNextProcessKeepsTheClaimOfASocketThatIsStillThere) {
  const Client client = connected();
  take_notices();
  restart(claims->store(bench.now).value());
  socket_dump();
  pass(2h);
  EXPECT_TRUE(is_claimed(client));
}

TEST_F(Claiming, RestartsGiveAClaimNoMoreThanItsHour) {
  const Client client = connected();
  bench.abort(client.flow);
  socket_dump(3);
  for (int restarts = 0; restarts < 2; ++restarts) {
    pass(20min);
    restart(claims->store(bench.now).value());
  }
  pass(19min);
  EXPECT_TRUE(is_claimed(client));
  pass(1min);
  EXPECT_FALSE(is_claimed(client));
}

TEST_F(Claiming, TheLastReleasesFileGivesEachClaimAnHour) {
  const Client client = next_client();
  Bytes stored;
  Writer writer(stored);
  writer.write(uint32_t{0x57484f01});
  writer.write(client.hash().bits);
  restart(stored);
  pass(59min);
  EXPECT_TRUE(is_claimed(client));
  pass(1min);
  EXPECT_FALSE(is_claimed(client));
}

TEST_F(Claiming, AFileThatIsCutShortGivesWhatItHoldsAndAnyOtherNothing) {
  for (int i = 0; i < 3; ++i) connected();
  take_notices();
  Bytes stored = claims->store(bench.now).value();
  bench.begin();
  stored.pop_back();
  restart(stored);
  EXPECT_EQ(published().size(), 2);
  ++stored[3];
  restart(stored);
  EXPECT_THAT(published(), IsEmpty());
}

TEST_F(Claiming, AbortsDoNotPileUpWithoutBound) {
  for (int i = 0; i < 100'000; ++i) claims->take({.flow = next_client().flow, .kind = Notice::Kind::aborted});
  socket_dump(2);
  pass(1ms);
  EXPECT_NEAR(published().size(), 65'536, 10);
}

struct Reading : Claiming {
  void read(Duration time = 100ms) {
    take_notices();
    for (const Instant end = bench.now + time; bench.now < end;) reader.tick(100ms, bench.now += 100ms);
  }
  // What a balancer that has followed all along is told now.
  std::vector<ClaimChange> news() {
    const ClaimPage page = claims->page_after(cursor);
    cursor = page.next;
    std::vector<ClaimChange> changes = read_claim_changes(page.changes);
    std::erase_if(changes, [](const ClaimChange& change) { return change.key.is_whole_bucket(); });
    return changes;
  }

  SocketReader reader{bench.view(), bench.host, *claims};
  ClaimCursor cursor = claims->page_after({}).next;
};

TEST_F(Reading, BalancersHearOnceOfAConnectionThatOpensAndAtOnceOfOneThatHasGone) {
  const Client client = connected();
  read();
  const SocketView socket = bench.host.sockets.at(client.flow);
  const ClaimKey key = ClaimKey::of(client.hash());
  EXPECT_EQ(news(), (std::vector<ClaimChange>{{key, RoughNumbers::of(socket.receive_next - 1, socket.send_next)}}));
  claims->take({.flow = client.flow, .kind = Notice::Kind::closing});
  bench.vanish(client.flow);
  read();
  EXPECT_FALSE(is_claimed(client));
}

TEST_F(Reading, AnAbortedConnectionLosesItsNumbersAndKeepsItsClaimForAnHour) {
  const Client client = connected();
  read();
  news();
  bench.abort(client.flow);
  read();
  EXPECT_EQ(news(), (std::vector<ClaimChange>{{ClaimKey::of(client.hash()), {}, ClaimChange::Kind::renew}}));
  pass(59min);
  EXPECT_TRUE(is_claimed(client));
  pass(1min);
  EXPECT_FALSE(is_claimed(client));
}

TEST_F(Reading, AClaimIsRenewedBeforeAChatOutrunsItAndNotWhileATransferWould) {
  const Client client = connected();
  read();
  RoughNumbers told = news().at(0).numbers;
  auto& socket = bench.host.sockets.at(client.flow);
  size_t renewals = 0;
  const auto send = [&](uint32_t bytes) {
    socket.send_next = socket.send_unacked += bytes;
    read(1s);
    for (const ClaimChange& change : news()) told = change.numbers, ++renewals;
  };
  for (int second = 0; second < 600; ++second) {
    send(1'000);
    ASSERT_TRUE(told.fit(socket.receive_next, socket.send_next));
  }
  EXPECT_LE(std::exchange(renewals, 0), 10);
  for (int second = 0; second < 20; ++second) send(1 << 20);
  EXPECT_EQ(renewals, 0);
  for (int second = 0; second < 5; ++second) send(0);
  EXPECT_TRUE(told.fit(socket.receive_next, socket.send_next));
}

TEST_F(Reading, ADumpDoesNotBringBackAConnectionThatWentWhileItWasTaken) {
  const Client client = connected();
  read();
  claims->begin_socket_dump();
  const std::vector<SocketEntry> listed = bench.host.socket_dump();
  claims->take({.flow = client.flow, .kind = Notice::Kind::closing});
  bench.vanish(client.flow);
  read();
  claims->finish_socket_dump(listed, bench.now);
  EXPECT_EQ(claims->connections(), 0);
  read();
  EXPECT_FALSE(is_claimed(client));
}

TEST_F(Claiming, TwoFilesJoinThoughOneIsCutShortOrMissing) {
  const Client earlier = connected();
  take_notices();
  Bytes first = claims->store(bench.now).value();
  first.push_back(7);
  restart({});
  const Client later = connected();
  take_notices();
  restart(join_stored_claims(first, claims->store(bench.now).value()));
  EXPECT_TRUE(is_claimed(earlier) && is_claimed(later));
  restart(join_stored_claims(first, {}));
  EXPECT_TRUE(is_claimed(earlier) && !is_claimed(later));
}

}  // namespace
}  // namespace hover::testing
