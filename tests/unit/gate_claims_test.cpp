#include <gtest/gtest.h>

#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"
#include "gate/claims/claims.hpp"
#include "support/gate_programs.hpp"

namespace hover {
namespace {

std::vector<ClaimKey> keys_in(const ClaimPage& page) {
  std::vector<ClaimKey> keys;
  for (const ClaimChange& change : read_claim_changes(page.changes)) keys.push_back(change.key);
  return keys;
}

class GateClaims : public testing::Test {
 protected:
  void take(Notice::Kind kind) {
    claims.take({flow, {}, kind});
    disk = claims.store({}).value_or(disk);
  }
  bool next_boot_claims_it() { return Claims(tables, 3, disk, {}).includes(hash_flow(tables.key, flow)); }

  GateMemory memory{{1}};
  GateTables& tables = *memory.view().tables;
  const Flow flow{*parse_address("198.51.100.7"), 40'000, 5222};
  Claims claims{tables, 1, {}, {}};
  Bytes disk;
};

TEST_F(GateClaims, AConnectionWhoseFinMayBeLostIsStoredForTheNextBoot) {
  claims.take({flow, {}, Notice::Kind::opened});
  take(Notice::Kind::closing);
  EXPECT_TRUE(next_boot_claims_it());
}

TEST_F(GateClaims, AConnectionThatReusesAClosingOnesTupleIsStoredForTheNextBoot) {
  take(Notice::Kind::closing);
  take(Notice::Kind::opened);
  EXPECT_TRUE(next_boot_claims_it());
}

TEST_F(GateClaims, ANewConnectionIsAddedToWhatWasStored) {
  claims.take({{flow.client, 1, flow.service_port}, {}, Notice::Kind::opened});
  EXPECT_TRUE(claims.take_additions().empty());
  disk = claims.store({}).value();
  claims.take({flow, {}, Notice::Kind::opened});
  std::ranges::copy(claims.take_additions(), std::back_inserter(disk));
  EXPECT_TRUE(next_boot_claims_it());
}

TEST_F(GateClaims, AHashThatIsStoredTwiceIsClaimedForTheLongerTime) {
  take(Notice::Kind::aborted);
  for (int socket_dump = 0; socket_dump < 3; ++socket_dump) {
    claims.begin_socket_dump();
    claims.finish_socket_dump({}, {});
  }
  claims.tick(0, Instant{59min});
  disk = claims.store(Instant{59min}).value();
  claims.take({flow, {}, Notice::Kind::opened});
  std::ranges::copy(claims.take_additions(), std::back_inserter(disk));
  Claims next(tables, 3, disk, {});
  next.tick(0, Instant{30min});
  EXPECT_TRUE(next.includes(hash_flow(tables.key, flow)));
}

TEST_F(GateClaims, AHandshakesBucketIsClaimedForAnHourAfterARebootButNotAfterARestart) {
  const FlowHash hash = hash_flow(tables.key, flow);
  tables.recent_answers.notices[0] = {flow, {}, Notice::Kind::answered};
  claims.note_answered(flow);
  disk = claims.store({}).value();
  GateMemory later{{1}};
  GateTables& empty = *later.view().tables;
  EXPECT_TRUE(keys_in(Claims(empty, 3, disk, {}).page_after({})).empty());
  ++empty.life;
  Claims next(empty, 3, disk, {});
  EXPECT_EQ(keys_in(next.page_after({})), std::vector{ClaimKey::of(hash).whole_bucket()});
  next.tick(0, Instant{1h});
  EXPECT_TRUE(keys_in(next.page_after({})).empty());
}

TEST_F(GateClaims, ADenseBackendsDeadlinePushesOutNoClaim) {
  take(Notice::Kind::aborted);
  for (uint64_t client = 1; client <= 100'000; ++client) {
    if (client <= 3) {
      claims.begin_socket_dump();
      claims.finish_socket_dump({}, {});
    }
    claims.take({{{0xb80d0120, client}, 1, flow.service_port}, {}, Notice::Kind::opened});
  }
  for (int socket_dump = 0; socket_dump < 3; ++socket_dump) {
    claims.begin_socket_dump();
    claims.finish_socket_dump({}, {});
  }
  claims.tick(0, {});
  EXPECT_TRUE(claims.includes(hash_flow(tables.key, flow)));
}

TEST_F(GateClaims, AFinThatIsSentAgainMayNotBeHeard) {
  const SocketView socket{.state = SocketState::open, .may_end = true, .finished = true};
  SocketView unanswered = socket;
  unanswered.recovery.timeouts = 1;
  Packet fin;
  fin.flags = tcp::fin | tcp::ack;
  EXPECT_EQ(release(memory.view(), socket, fin, {}, 0).notice, Notice::Kind::closing);
  EXPECT_EQ(release(memory.view(), unanswered, fin, {}, 0).notice, Notice::Kind::aborted);
}

TEST_F(GateClaims, AHandshakeThatCameRoundTheGateIsClaimedThoughItsNoticeIsLost) {
  tables.service.ipv4 = *parse_address("192.0.2.10");
  Bytes syn_ack = build_segment({.source = tables.service.ipv4,
                                 .destination = flow.client,
                                 .source_port = flow.service_port,
                                 .destination_port = flow.client_port,
                                 .flags = tcp::syn | tcp::ack});
  std::ignore = let_out(memory.view(), {}, syn_ack, 0);
  const ClaimKey bucket = ClaimKey::of(hash_flow(tables.key, flow)).whole_bucket();
  EXPECT_EQ(keys_in(claims.page_after({})), std::vector{bucket});
}

}  // namespace
}  // namespace hover
