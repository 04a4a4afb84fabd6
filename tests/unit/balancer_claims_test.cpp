// A gate's table of connections and a balancer's index, against a plain list.
#include <random>

#include "unit/balancer_rig.hpp"

namespace hover::testing {
namespace {

struct Readers {
  bool is_short = false;  // The pages are those of 0.6.1.
  uint64_t room = 0;      // The balancer's, in connections.
};

struct Claims : ::testing::TestWithParam<Readers> {
  static constexpr BackendId gate = backend_id(7);

  Claims() {
    configure_tables(view.tables(), config, {}, {});
    index.await(gate);
  }

  void move(ConnectionTable::Line line) {
    const auto number = static_cast<uint32_t>(random());
    const SocketView socket{
        .state = SocketState::open, .receive_next = number, .send_unacked = ~number, .send_next = ~number};
    for (int readings = 0; readings < 2; ++readings) table.take_reading(line, socket);
  }

  // One in a hundred shares its key with another.
  void churn(int changes) {
    for (int i = 0; i < changes; ++i) {
      const uint64_t draw = random() % 100;
      if (!held.empty()) std::swap(held[random() % held.size()], held.back());
      if (held.empty() || draw < 55) {
        const uint64_t hash = draw == 0 && !held.empty() ? table[held.back()].hash + 1 : random();
        const auto [line, is_new] = table.find_or_add({hash});
        if (is_new) held.push_back(line);
        if (draw % 2 == 0) move(line);
      } else if (draw < 70) {
        move(held.back());
      } else {
        table.remove(held.back());
        held.pop_back();
      }
    }
  }

  bool poll() {
    const ClaimPage made = GetParam().is_short ? upgrade::short_page_after(table, cursor) : table.page_after(cursor);
    const ClaimPage page = tagged::decode<ClaimPage>(tagged::encode(made)).value();
    EXPECT_LE(page.changes.size(), ClaimPage::max_claims * sizeof(Claim));
    if (!index.apply(gate, page)) return false;
    cursor = page.next;
    return page.more;
  }

  void sweep() {
    for (uint32_t tick = 0; tick < ClaimStore::sweep_parts; ++tick) index.tick();
  }

  // Returns the share of the open connections that their claims would place.
  double expect_a_true_copy() {
    while (poll()) continue;
    sweep();
    std::set<uint32_t> short_claims;
    size_t placed = 0;
    for (const ConnectionTable::Line line : held) {
      const Connection& one = table[line];
      short_claims.insert(Claim::exact(FlowHash{one.hash}.high()).bits);
      bool is_claimed = false;
      index.for_each_claimant({one.hash}, [&](BackendId id, bool exact) { is_claimed |= id == gate && exact; });
      EXPECT_TRUE(is_claimed && may_be_claimed(view, {one.hash}));
      if (HasFailure()) break;
      placed += one.is_open && view.find_claim({one.hash}).numbers().fit(one.receive_next, one.send_next) ? 1 : 0;
    }
    EXPECT_EQ(index.size(), GetParam().is_short ? short_claims.size() : held.size());
    return static_cast<double>(placed) / static_cast<double>(table.open_count());
  }

  FleetConfig config{.fleet_connections = GetParam().room};
  Mapping memory{TableLayout(config).size()};
  TableView view = TableLayout(config).view(memory.bytes());
  ClaimIndex index{view};
  ConnectionTable table{1};
  ClaimCursor cursor;
  std::vector<ConnectionTable::Line> held;
  std::mt19937_64 random{1};
};

TEST_P(Claims, ASnapshotTakenWhileClaimsChangeEndsExact) {
  churn(100'000);
  for (int page = 0; page < 400; ++page) {
    poll();
    churn(30);
  }
  const double placed = expect_a_true_copy();
  EXPECT_NEAR(placed, GetParam().is_short ? 0 : 1, 0.06);
}

TEST_P(Claims, ThoseThatFindNoRoomAreStillFoundAndStillGo) {
  churn(600'000);
  expect_a_true_copy();
  EXPECT_EQ(index.spills() != 0, GetParam().room < held.size());
  for (; !held.empty(); held.pop_back()) {
    table.remove(held.back());
    if (held.size() % 50 == 0) poll();
  }
  expect_a_true_copy();
  EXPECT_FALSE(view.tables().claims.has_spills.get() || view.tables().claims.has_short_keys.get());
}

TEST_P(Claims, AReaderThatFellOffTheLogStartsAgain) {
  churn(1'000);
  expect_a_true_copy();
  churn(200'000);
  EXPECT_EQ(table.begin_page(cursor).kind, PageKind::snapshot_start);
  expect_a_true_copy();
}

TEST_P(Claims, AGateThatKeepsRestartingLeavesNothingBehind) {
  std::vector<uint64_t> ended;
  for (uint64_t life = 2; life < 12; ++life) {
    for (const ConnectionTable::Line line : std::exchange(held, {})) ended.push_back(table[line].hash);
    table = ConnectionTable(life);
    churn(5'000);
    for (uint64_t pages = 0; pages < life % 3 * 10; ++pages) poll();
  }
  sweep();
  expect_a_true_copy();
  EXPECT_LE(std::ranges::count_if(ended, [&](uint64_t hash) { return may_be_claimed(view, {hash}); }), 2);
}

INSTANTIATE_TEST_SUITE_P(Readers, Claims,
                         ::testing::Values(Readers{false, 1}, Readers{true, 1}, Readers{false, 200'000}));

TEST(ClaimStore, HoldsAThirdMoreThanItsSizeWithFewSpillsAndFewFakesMatch) {
  const FleetConfig config{.fleet_connections = 600'000};
  const Mapping memory(TableLayout(config).size());
  const TableView view = TableLayout(config).view(memory.bytes());
  configure_tables(view.tables(), config, {}, {});
  ClaimStore store(view);
  uint64_t next = 0;
  for (; next < 600'000; ++next) store.add(ClaimKey::of({remix(next)}), {}, RoughNumbers::of(0, 0));
  EXPECT_EQ(store.spills(), 0);
  size_t matches = 0;
  for (uint64_t fake = 0; fake < 1'000'000; ++fake) matches += may_be_claimed(view, {remix(~fake)}) ? 1 : 0;
  EXPECT_LT(matches, 70);
  for (; next < 800'000; ++next) store.add(ClaimKey::of({remix(next)}), {}, RoughNumbers::of(0, 0));
  EXPECT_LT(store.spills(), 2'000);
}

TEST(ClaimChanges, DamagedBytesGiveNoMoreThanTheyHold) {
  Bytes bytes;
  const std::vector<ClaimChange> changes = {{{5}, RoughNumbers::of(1 << 20, 1 << 30)},
                                            {{3}, {}, ClaimChange::Kind::remove}};
  ClaimChangeWriter writer(bytes, ClaimPage::max_claims);
  for (const ClaimChange& change : changes) writer.write(change);
  EXPECT_EQ(read_claim_changes(bytes), changes);
  for (bytes.pop_back(); !bytes.empty(); bytes.pop_back()) EXPECT_LE(read_claim_changes(bytes).size(), 1);
  EXPECT_TRUE(read_claim_changes(Bytes(100, 0xff)).empty());
}

struct MovedClient : ::testing::Test, BalancerRig {
  MovedClient() : BalancerRig(1, 8) {}

  void forget_entries() { bucket_of(nodes[0].view, hash_of(packet)) = {}; }

  Segment packet = segment(0);
  size_t owner = other_gate(packet);
  size_t other = other_gate(packet, 2);
};

TEST_F(MovedClient, IsPlacedWithoutAskingAndThenTrackedBeyondItsClaim) {
  open(owner, packet);
  run_for(500ms);
  for (int step = 0; step < 100; ++step, packet.seq += 40'000, packet.ack += 100'000)
    ASSERT_EQ(send(packet).next_hop, gate_at(owner));
  EXPECT_EQ(total(&ScriptedGate::asked), 0);
}

TEST_F(MovedClient, SoIsItsBareKeepalive) {
  packet.seq &= ~0xffffU;
  open(owner, packet);
  run_for(500ms);
  --packet.seq;
  EXPECT_EQ(send(packet).next_hop, gate_at(owner));
}

TEST_F(MovedClient, AsksIfItIsAResetOrHasOutrunItsClaimOrItsGateIsOld) {
  open(owner, packet);
  run_for(500ms);
  EXPECT_FALSE(send(segment(0, tcp::rst | tcp::ack)).next_hop);
  Segment later = packet;
  later.ack += 128 << 10;
  EXPECT_FALSE(send(later).next_hop);
  gates[other].is_old = true;
  open(other, segment(1));
  run_for(500ms);
  EXPECT_FALSE(send(segment(1)).next_hop);
  EXPECT_EQ(gates[owner].packets.size(), 2);
  EXPECT_EQ(gates[other].packets.size(), 1);
}

TEST_F(MovedClient, AsksIfAnotherGateClaimsItsTupleOrItsOwnIsSilent) {
  open(owner, packet);
  gates[other].claims.hold(claim_of(packet));
  run_for(500ms);
  EXPECT_FALSE(send(packet).next_hop);
  gates[other].claims.release(claim_of(packet));
  gates[owner].up = false;
  run_for(2s);
  forget_entries();
  EXPECT_FALSE(send(packet).next_hop);
}

// Linux starts a port's next connection at least 65,537 further on. Here its cookie is the worst that it could be.
TEST_F(MovedClient, NeitherAClaimNorAnEntryTakesLinuxsNextOrLastConnectionOnItsPort) {
  for (uint32_t client = 0; client < 200; ++client) open(owner, segment(client));
  run_for(500ms);
  for (const bool is_tracked : {false, true}) {
    for (uint32_t client = 0; client < 200; ++client) {
      if (is_tracked) {
        ASSERT_TRUE(offer(segment(client)).next_hop);
      }
      for (const int lead : {65'537, 70'000, 200'000, 4 * 65'537, -65'537, -200'000}) {
        Segment stranger = segment(client);
        stranger.seq += lead;
        stranger.ack += 1;
        ASSERT_FALSE(offer(stranger).next_hop) << lead;
      }
    }
  }
}

TEST_F(MovedClient, ItsEntryEndsWithItsSocketOrAsSoonAsAnotherGateHasOne) {
  const ConnectionTable::Line line = open(owner, packet);
  run_for(500ms);
  ASSERT_TRUE(send(packet).next_hop);
  gates[owner].claims.take_reading(line, {});
  run_for(500ms);
  EXPECT_FALSE(send(packet).next_hop);
  ASSERT_TRUE(send(packet).next_hop) << "its gate has said that it is there after all";
  open(other, packet);
  run_for(500ms);
  EXPECT_FALSE(offer(packet).next_hop);
}

struct Transfer : MovedClient {
  Transfer() {
    open(owner, packet);
    run_for(500ms);
    send(packet);
  }
};

TEST_F(Transfer, AnUploadIsRepeatedFromAWholeWindowBackWithNoLookup) {
  for (int window = 0; window < 50; ++window) {
    for (const int step : {20 << 20, -(16 << 20), 16 << 20}) {
      packet.seq += step;
      ASSERT_EQ(send(packet).next_hop, gate_at(owner));
    }
  }
}

TEST_F(Transfer, ADownloadAsksAtItsFirstLeapAndNeverAgain) {
  for (int leap = 0; leap < 200; ++leap) {
    packet.ack += 16 << 20;
    ASSERT_EQ(bool{send(packet).next_hop}, leap != 0);
  }
  EXPECT_EQ(gates[owner].packets.size(), 201);
}

TEST_F(Transfer, OneThatLeapsBothWaysIsNeverShortOfLookups) {
  for (int leap = 0; leap < 300; ++leap, run_for(leap % 10 == 0 ? 10ms : 0ms)) {
    packet.seq += 4 << 20;
    packet.ack += 4 << 20;
    send(packet);
  }
  EXPECT_EQ(gates[owner].packets.size(), 301);
}

}  // namespace
}  // namespace hover::testing
