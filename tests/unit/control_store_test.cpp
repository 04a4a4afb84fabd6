#include <gtest/gtest.h>

#include <memory>
#include <set>

#include "support/memory_replicas.hpp"
#include "unit/known_issue.hpp"

namespace hover::replication {
namespace {

using Numbers = std::set<uint32_t>;

// Each edit adds some numbers to a set.
struct NumberContents : Contents {
  Numbers numbers;
  Numbers acknowledged;
  static inline Numbers last_taken_for_latest;  // By any controller's join.

  static void add(Numbers& to, ByteView bytes) {
    for (const uint32_t number : decode<std::vector<uint32_t>>(bytes).value_or(std::vector<uint32_t>{}))
      to.insert(number);
  }
  static Bytes bytes_of(const Numbers& all) {
    return all.empty() ? Bytes{} : encode(std::vector(all.begin(), all.end()));
  }

  void replace(ByteView whole) override {
    numbers.clear();
    add(numbers, whole);
  }
  void apply(ByteView edit, bool mine) override {
    add(numbers, edit);
    if (mine) add(acknowledged, edit);
  }
  [[nodiscard]] Bytes whole() const override { return bytes_of(numbers); }
  [[nodiscard]] Bytes join(std::span<const CopyParts> copies, Doubt /*doubt*/) const override {
    Numbers all;
    for (const CopyParts& parts : copies) {
      for (const Bytes& part : parts) add(all, part);
      if (&parts == &copies.front()) last_taken_for_latest = all;
    }
    return bytes_of(all);
  }
};

class Plane {
 public:
  explicit Plane(uint32_t size = 3, uint64_t seed = 1) : nodes_(size), seed_(seed << 20) {
    for (size_t node = 0; node < size; ++node) start(node);
    run(1s);
  }

  static Ipv4 address(size_t node) { return {static_cast<uint32_t>(node + 1)}; }
  MemoryReplicas::Host& host(size_t node) { return rig.hosts[address(node)]; }
  Replica* replica(size_t node) { return host(node).replica; }
  bool serves(size_t node) { return replica(node) != nullptr && replica(node)->has_quorum(now - host(node).lost); }
  const Numbers& numbers(size_t node) { return nodes_[node].contents.numbers; }

  void stop(size_t node) { rig.stop(address(node)); }
  void start(size_t node, bool bootstrap = false, bool is_alone = false) {
    stop(node);
    Replica::Options options{address(node), {}, bootstrap, ++seed_};
    for (size_t other = 0; other < nodes_.size(); ++other) options.controllers.push_back(address(other));
    if (is_alone) options.controllers = {address(node)};
    nodes_[node].contents = {};
    nodes_[node].replica = std::make_unique<Replica>(options, host(node).disk.load({}), nodes_[node].contents);
    host(node).replica = nodes_[node].replica.get();
  }
  void boot(size_t node, Bytes file, bool bootstrap = false) {
    host(node).disk = {std::move(file)};
    start(node, bootstrap);
  }

  // Saves the whole machine. The result takes it back, with its clocks, and its questions then hang.
  auto snapshot(size_t node) {
    return [this, node, at = now, machine = host(node), memory = *replica(node), contents = nodes_[node].contents] {
      stop(node);
      nodes_[node].contents = contents;
      nodes_[node].replica = std::make_unique<Replica>(memory);
      host(node) = machine;
      host(node).replica = nodes_[node].replica.get();
      host(node).lost += now - at;
    };
  }

  bool propose(size_t node) {
    if (replica(node) == nullptr || !replica(node)->can_propose()) return false;
    replica(node)->propose(NumberContents::bytes_of({++last_number}));
    return true;
  }
  bool add(size_t node) {
    const bool proposed = propose(node);
    run(100ms);
    return proposed && nodes_[node].contents.acknowledged.contains(last_number);
  }

  // Checks all the while that a confirmed read holds whatever any controller had shown before it.
  void run(Duration duration) {
    for (const Instant end = now + duration; now < end;) {
      rig.turn(now += 10ms);
      for (size_t node = 0; node < nodes_.size(); ++node) {
        if (replica(node) == nullptr) continue;
        if (std::exchange(nodes_[node].counted, numbers(node).size()) != numbers(node).size()) {
          for (const uint32_t number : numbers(node)) shown.emplace(number, now);
        }
        const Instant confirmed = replica(node)->confirmed_at();
        if (std::exchange(nodes_[node].checked, confirmed) == confirmed) continue;
        for (const auto& [number, at] : shown) ASSERT_TRUE(at >= confirmed || numbers(node).contains(number)) << number;
      }
    }
  }

  MemoryReplicas rig;
  Instant now = Instant{} + 1h;
  std::map<uint32_t, Instant> shown;
  uint32_t last_number = 0;

 private:
  struct Node {
    NumberContents contents;
    std::unique_ptr<Replica> replica;
    size_t counted = 0;
    Instant checked;
  };

  std::vector<Node> nodes_;
  uint64_t seed_;
};

TEST(Store, NothingIsCommittedFromOneDisk) {
  Plane plane;
  plane.host(1).disk_fails = plane.host(2).disk_fails = true;
  EXPECT_FALSE(plane.add(0));
  plane.run(3s);
  EXPECT_TRUE(plane.shown.empty());
  plane.host(1).disk_fails = false;
  plane.run(3s);
  EXPECT_EQ(plane.numbers(0), Numbers{1});
  EXPECT_FALSE(plane.serves(2));
}

TEST(Store, RestartKeepsTheClusterAndRebootFoundsOne) {
  Plane plane;
  ASSERT_TRUE(plane.add(0));
  plane.start(1);
  plane.run(1s);
  EXPECT_TRUE(plane.add(1));
  EXPECT_EQ(plane.rig.clusters.size(), 1);
  plane.boot(1, plane.host(1).disk.file);
  plane.run(1s);
  EXPECT_TRUE(plane.add(1));
  EXPECT_EQ(plane.rig.clusters.size(), 2);
}

TEST(Store, OldDiskDoesNotVoteWithOneThatLags) {
  Plane plane;
  ASSERT_TRUE(plane.add(0));
  const Bytes old = plane.host(1).disk.file;
  plane.stop(2);
  ASSERT_TRUE(plane.add(0));
  plane.stop(0);
  plane.boot(1, old, true);
  plane.start(2, true);
  plane.run(30s);
  EXPECT_FALSE(plane.serves(1) || plane.serves(2));
  EXPECT_TRUE(plane.numbers(1).empty() && plane.numbers(2).empty()) << "neither answers from its disk";
  plane.start(0);
  plane.run(1s);
  EXPECT_EQ(plane.numbers(1), (Numbers{1, 2}));
}

// A snapshot of a whole machine brings back the proof that its disk is current, too.
TEST(Store, ResumedSnapshotDoesNotVoteWithOneThatLags) {
  Plane plane;
  ASSERT_TRUE(plane.add(0));
  const auto resume = plane.snapshot(1);
  const auto etcd = plane.rig.clusters;
  plane.stop(2);
  ASSERT_TRUE(plane.add(0));
  plane.run(5s);
  plane.stop(0);
  plane.rig.clusters = etcd;
  resume();
  plane.run(1s);
  plane.start(2);
  plane.run(30s);
  EXPECT_FALSE(plane.serves(2));
  for (const size_t peer : {0, 2})
    plane.replica(1)->handle_report(Plane::address(peer), std::nullopt, plane.now - plane.host(1).lost);
  plane.run(30s);
  EXPECT_FALSE(plane.serves(1) || plane.serves(2));
  plane.start(0);
  plane.run(10s);
  for (size_t node = 0; node < 3; ++node) EXPECT_TRUE(plane.serves(node) && plane.numbers(node).contains(2));
}

TEST(Store, NeitherASetClockNorAFastOneNorAPausePassesForASnapshot) {
  Plane plane;
  plane.stop(0);
  plane.host(2).clock_ms += 3'600'000;
  plane.run(1s);
  plane.now += 100s;
  plane.host(2).lost = -8s;
  plane.run(1s);
  EXPECT_TRUE(plane.serves(1) && plane.serves(2));
}

// To both that are left, this is a run in which one was restarted and the third made no change.
TEST(Store, NorDoesASnapshotVoteWhoseClockHasRunOn) {
  Plane plane;
  ASSERT_TRUE(plane.add(0));
  const auto snapshot = plane.host(1).disk;
  const auto etcd = plane.rig.clusters;
  plane.stop(2);
  ASSERT_TRUE(plane.add(0));
  plane.stop(0);
  plane.shown.clear();
  plane.host(1).disk = snapshot;
  plane.rig.clusters = etcd;
  plane.start(1);
  plane.start(2);
  plane.run(30s);
  KNOWN_ISSUE("Lost stores", EXPECT_TRUE(!plane.serves(2) || plane.numbers(2).contains(2)));
}

TEST(Store, RecordThatARecoveryLeftOutNeverTakesEffect) {
  Plane plane;
  ASSERT_TRUE(plane.add(0));
  ASSERT_TRUE(plane.propose(0));
  plane.stop(1);
  plane.stop(2);
  Replica::Work work = plane.replica(0)->poll(plane.now, 0);
  plane.replica(0)->handle_reply(std::vector<Bytes>{work.call.value().record}, plane.now);
  plane.run(100ms);
  EXPECT_EQ(plane.replica(0)->salvage(), NumberContents::bytes_of({1, 2}));
  plane.stop(0);
  plane.start(1);
  plane.start(2);
  plane.replica(1)->handle_exit(work.call.value().term);
  plane.run(1s);
  plane.start(0);
  plane.run(1s);
  ASSERT_TRUE(plane.add(0));
  EXPECT_EQ(plane.numbers(0), (Numbers{1, 3}));
}

TEST(Store, ControllerThatWasGivenUpBringsItsChangesBack) {
  Plane plane;
  ASSERT_TRUE(plane.add(0));
  plane.host(0).cut_off = true;
  plane.shown.clear();
  plane.boot(1, {}, true);
  plane.boot(2, {}, true);
  plane.run(2s);
  ASSERT_TRUE(plane.add(1));
  EXPECT_FALSE(plane.add(0));
  plane.host(0).cut_off = false;
  plane.run(1s);
  for (size_t node = 0; node < 3; ++node) EXPECT_EQ(plane.numbers(node), (Numbers{1, 2}));
}

// Only a late copy's drains are held back from resetting clients.
TEST(Store, ControllerThatWasGivenUpIsLateWhateverTheClocksSay) {
  Plane plane;
  ASSERT_TRUE(plane.add(0));
  plane.host(0).cut_off = true;
  plane.shown.clear();
  plane.host(1).clock_ms -= 24h / 1ms;
  plane.boot(1, {}, true);
  plane.boot(2, {}, true);
  plane.run(2s);
  ASSERT_TRUE(plane.add(1));
  plane.host(0).cut_off = false;
  plane.run(3s);
  EXPECT_EQ(plane.numbers(1), (Numbers{1, 2}));
  EXPECT_EQ(NumberContents::last_taken_for_latest, Numbers{2});
}

TEST(Store, MemberThatCannotRunLeavesTheOthersAloneUntilItCan) {
  Plane plane;
  plane.host(2).etcd_fails = true;
  plane.run(5s);
  const uint64_t token = plane.replica(0)->token();
  plane.run(300s);
  EXPECT_EQ(plane.replica(0)->token(), token);
  EXPECT_LE(plane.rig.clusters.size(), 2);
  EXPECT_TRUE(plane.add(0));
  EXPECT_FALSE(plane.serves(2));
  plane.host(2).etcd_fails = false;
  plane.run(6s);
  EXPECT_TRUE(plane.add(2));
}

TEST(Store, MemberBehindAFirewallInterruptsEverLessOften) {
  Plane plane;
  plane.host(2).etcd_cut_off = true;
  plane.run(900s);
  EXPECT_LE(plane.rig.clusters.size(), 10);
  plane.host(2).etcd_cut_off = false;
  plane.run(1s);
  EXPECT_TRUE(plane.add(2));
}

TEST(Store, TwoThatReachOnlyTheThirdDoNotTakeTurns) {
  Plane plane;
  plane.host(0).cut_from = Plane::address(1);
  plane.replica(1)->handle_exit(std::exchange(plane.host(1).etcd, {}).term);
  plane.run(300s);
  EXPECT_EQ(plane.rig.clusters.size(), 1);
  EXPECT_TRUE(plane.add(0));
  plane.stop(0);
  plane.run(2s);
  EXPECT_TRUE(plane.add(1));
}

TEST(Store, DroppedControllersHandOverTheirChangesAndTakeNoMore) {
  Plane plane;
  ASSERT_TRUE(plane.add(0));
  plane.stop(0);
  ASSERT_TRUE(plane.add(1));
  plane.start(0, false, true);
  for (int turn = 0; turn < 20; ++turn) plane.add(1 + turn % 2);
  ASSERT_TRUE(plane.add(0));
  for (const auto& [number, at] : plane.shown) EXPECT_TRUE(plane.numbers(0).contains(number)) << number;

  plane.stop(0);
  plane.start(1);
  plane.start(2);
  plane.run(20s);
  EXPECT_FALSE(plane.serves(1) || plane.serves(2));
}

TEST(Store, AListThatWasShortenedByMistakeCanBePutBack) {
  Plane plane;
  ASSERT_TRUE(plane.add(1));
  plane.start(0, false, true);
  plane.run(2s);
  ASSERT_TRUE(plane.add(0));
  plane.start(0);
  plane.run(3s);
  ASSERT_TRUE(plane.add(2));
  EXPECT_EQ(plane.numbers(1), (Numbers{1, 2, 3}));
}

TEST(Store, DroppedControllersThatAreDownAreWaitedForUntilTheOperatorGivesThemUp) {
  Plane plane;
  ASSERT_TRUE(plane.add(1));
  plane.stop(1);
  plane.stop(2);
  plane.start(0, false, true);
  plane.run(60s);
  EXPECT_FALSE(plane.serves(0));
  plane.start(0, true, true);
  plane.run(1s);
  ASSERT_TRUE(plane.add(0));
  EXPECT_EQ(plane.numbers(0), (Numbers{1, 2}));
}

TEST(Store, DroppedControllersHandOverAgainIfTheOneThatStaysRestartsAtAnyMoment) {
  for (Duration lived = 10ms; lived < 400ms; lived += 10ms) {
    Plane plane;
    ASSERT_TRUE(plane.add(0));
    plane.stop(0);
    ASSERT_TRUE(plane.add(1));
    plane.start(0, false, true);
    plane.run(lived);
    plane.start(0, false, true);
    plane.run(70s);
    EXPECT_EQ(plane.numbers(0), (Numbers{1, 2})) << lived / 1ms;
  }
}

TEST(Store, OneWrongClockDoesNotMoveTheTime) {
  for (const uint64_t wrong : {uint64_t{0}, uint64_t{4'000'000'000'000}}) {
    Plane plane;
    plane.host(0).clock_ms = wrong;
    plane.run(1s);
    const uint64_t right = plane.host(1).clock_ms + plane.now.time_since_epoch() / 1ms;
    for (size_t node = 0; node < 3; ++node) EXPECT_EQ(plane.replica(node)->unix_ms(plane.now), right);
  }
}

TEST(Store, TwoClocksThatDifferTellTheTimeOnlyOnceTheThirdHasBeenRead) {
  for (const int64_t error_ms : {-3'000LL, 60'000LL, -3'600'000LL, 220'000'000'000LL}) {
    Plane plane;
    plane.host(0).clock_ms += error_ms;
    plane.stop(2);
    plane.start(0);
    plane.start(1);
    plane.run(2s);
    ASSERT_TRUE(plane.serves(0));
    EXPECT_FALSE(plane.replica(0)->clocks_agree() || plane.replica(1)->clocks_agree());
    plane.start(2);
    plane.run(2s);
    plane.stop(2);
    plane.run(60s);
    EXPECT_TRUE(plane.replica(0)->clocks_agree());
    EXPECT_EQ(plane.replica(0)->unix_ms(plane.now), plane.host(1).clock_ms + plane.now.time_since_epoch() / 1ms);
  }
}

TEST(Store, AFleetOfTwoGoesByTheClockThatIsNearerToItsLatestDate) {
  constexpr uint64_t day_ms = 86'400'000;
  const uint64_t right = Plane(1).host(0).clock_ms;
  for (const auto [wrong, latest] : {std::array<uint64_t, 2>{0, 0},
                                     {4'000'000'000'000, 0},
                                     {right - 30 * day_ms, right - day_ms},
                                     {right + day_ms, right - day_ms}}) {
    Plane plane(2);
    plane.host(0).clock_ms = wrong;
    plane.run(1s);
    for (size_t node = 0; node < 2; ++node) {
      plane.replica(node)->recall_time(latest);
      EXPECT_TRUE(plane.replica(node)->clocks_agree());
      const uint64_t expected = right + plane.now.time_since_epoch() / 1ms;
      EXPECT_LT(plane.replica(node)->unix_ms(plane.now) - expected + 100, 200) << wrong;
    }
  }
}

TEST(Store, AQuietFleetOfTwoTimesNothingByAClockThatIsAnHourBehind) {
  Plane plane(2);
  const uint64_t right = plane.host(1).clock_ms;
  plane.host(0).clock_ms = right - 3'600'000;
  plane.run(1s);
  Replica& replica = *plane.replica(1);
  replica.recall_time(right - 86'400'000);
  EXPECT_TRUE(replica.time_may_be_behind());
  replica.recall_time(right + plane.now.time_since_epoch() / 1ms);
  EXPECT_FALSE(replica.time_may_be_behind()) << "a fresh date rules the slow clock out";
}

TEST(Store, EmptyDiskTakesTheCopiesOfLeaversThatItHearsOfLate) {
  Plane plane;
  plane.stop(0);
  ASSERT_TRUE(plane.add(1));
  plane.shown.clear();
  plane.host(0).disk = {};
  plane.start(0, false, true);
  plane.run(2s);
  ASSERT_TRUE(plane.add(0));
  plane.shown.clear();
  plane.replica(0)->hear_of({99});  // No controller is there.
  plane.replica(0)->hear_of(Plane::address(2));
  plane.run(4s);
  EXPECT_EQ(plane.numbers(0), (Numbers{1, 2}));
  EXPECT_TRUE(plane.add(0));
}

TEST(Clocks, AnAnswerThatWaitedThroughAPauseDoesNotSetTheTimeBack) {
  constexpr uint64_t right = 1'800'000'000'000;
  const Instant start;
  Clocks clocks({1}, 3);
  clocks.note({1}, right + 7'200'000, start, start);
  for (const Ipv4 peer : {Ipv4{2}, Ipv4{3}}) {
    clocks.note(peer, right, start, start);
    clocks.note(peer, right + 1000, start + 1s, start + 8s);
  }
  EXPECT_TRUE(clocks.agree());
  EXPECT_EQ(clocks.unix_ms(start + 8s), right + 8000);
}

TEST(Store, ChangeCostsItsOwnSize) {
  Plane plane;
  Numbers many;
  while (many.size() < 5000) many.insert(++plane.last_number);
  plane.replica(0)->propose(NumberContents::bytes_of(many));
  plane.run(300ms);
  const size_t before = plane.host(1).bytes_written;
  ASSERT_TRUE(plane.add(0));
  EXPECT_LT(plane.host(1).bytes_written - before, 150);
}

TEST(Store, DamagedCopyIsAnOlderOne) {
  Plane plane;
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(plane.add(0));
  const Bytes file = plane.host(0).disk.file;
  const CopyParts all = read_copy(file, {}).copy.parts;
  for (size_t at = 0; at < file.size(); ++at) {
    Bytes spoiled = file;
    spoiled[at] ^= 4;
    const SavedCopy saved = read_copy(spoiled, {});
    EXPECT_TRUE(saved.damaged);
    EXPECT_TRUE(std::ranges::equal(saved.copy.parts, std::span(all).first(saved.copy.parts.size())));
  }
  EXPECT_FALSE(read_copy(file, {{1}}).copy.held().has_data()) << "another fleet's copy";
}

// etcd even forgets and garbles records here. One disk at a time is lost: the next only once all are sure again.
void make_trouble(Plane& plane, std::mt19937_64& random, std::vector<Bytes>& old, size_t& last_lost) {
  const size_t size = old.size();
  const size_t node = random() % size;
  MemoryReplicas::Host& host = plane.host(node);
  std::map<uint64_t, Bytes>& records = plane.rig.clusters.rbegin()->second.records;
  const uint64_t fault = random() % 100;
  if (fault == 0) plane.stop(node);
  if (fault == 1) plane.boot(node, host.disk.file);
  if (fault == 2) old[node] = host.disk.file;
  if (fault == 3 && plane.host(last_lost).disk.sure) plane.boot(last_lost = node, old[random() % size]);
  if (fault == 4) host.cut_off = true;
  if (fault == 5) host.disk_fails = true;
  if (fault == 6) host.clock_ms = random() % 4'000'000'000'000;
  if (fault == 7 && !records.empty()) records.rbegin()->second.front() ^= 1;
  if (fault >= 8 && fault < 12 && !records.empty()) records.erase(std::prev(records.end()));
  if (fault >= 90) host.cut_off = host.disk_fails = false;
  if (fault >= 90 && host.replica == nullptr) plane.start(node);
}

void break_a_link_or_an_etcd(Plane& plane, std::mt19937_64& random, size_t size) {
  MemoryReplicas::Host& host = plane.host(random() % size);
  if (random() % 20 != 0) return;
  host.etcd_fails = random() % 5 == 0;
  const size_t other = random() % size;
  host.cut_from = &plane.host(other) != &host && random() % 2 == 0 ? Plane::address(other) : Ipv4{};
}

TEST(Store, NoFaultLosesACommittedChangeOrGivesAStaleRead) {
  for (uint64_t seed = 1; seed <= 90; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint32_t size = seed % 3 == 0 ? 5 : 3;
    Plane plane(size, seed);
    std::vector<Bytes> old(size);
    size_t last_lost = 0;
    for (int step = 0; step < 1500 && !HasFailure(); ++step) {
      make_trouble(plane, random, old, last_lost);
      if (seed > 60) break_a_link_or_an_etcd(plane, random, size);
      plane.propose(random() % size);
      plane.run(random() % 50 == 0 ? 1s : 10ms);
    }
    for (size_t node = 0; node < size; ++node) {
      plane.host(node).cut_off = plane.host(node).disk_fails = plane.host(node).etcd_fails = false;
      plane.host(node).cut_from = {};
      if (plane.replica(node) == nullptr) plane.start(node);
    }
    plane.run(70s);
    for (size_t node = 0; node < size; ++node) ASSERT_TRUE(plane.add(node)) << node;
  }
}

}  // namespace
}  // namespace hover::replication
