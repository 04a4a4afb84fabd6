// Blocks, from the request to the table that packets are screened by.
#include <gmock/gmock.h>

#include <random>

#include "balancer/floods/range_table.hpp"
#include "cli/prefix_list.hpp"
#include "control/changes/block_edit.hpp"
#include "control/changes/edit.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/tombstones.hpp"
#include "packet/balancer/floods/screen.hpp"
#include "unit/known_issue.hpp"
#include "unit/requests.hpp"

namespace hover {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

bool is_blocked(const RangeTable& table, const Address& address) {
  return !table.words.empty() && SourceRanges(table.words.data()).holds(SourceRanges::Set::blocked, address);
}

struct Store : Requests {
  Effect change(Op op, std::vector<Prefix> prefixes, uint32_t for_s = 600, uint64_t as_of = UINT64_MAX) {
    std::ranges::sort(prefixes);
    Viewer viewer;
    Records after = records;
    Change change{.op = op, .nodes = {*parse_ipv4("10.0.1.1")}, .as_of = as_of, .prefixes = prefixes, .for_s = for_s};
    change.bfd_routers = bfd_routers;
    Effect effect = apply_change(after, change, date(), counter + 1, viewer, unix_ms / 1000);
    commit(after);
    return effect;
  }
  Effect change(Op op, std::string_view lines, uint32_t for_s = 600, uint64_t as_of = UINT64_MAX) {
    return change(op, parse_prefix_list(lines, "list"), for_s, as_of);
  }
  [[nodiscard]] RangeTable table() const { return build_ranges(records, unix_ms / 1000); }
  [[nodiscard]] bool blocks(std::string_view address) const { return is_blocked(table(), *parse_address(address)); }

  std::vector<Address> bfd_routers;
};

TEST(PrefixLists, CommentsAreSkippedAndAMistakeNamesItsLine) {
  std::vector<std::string> names;
  for (const Prefix& prefix :
       parse_prefix_list("# a\r\n 192.0.2.0/24 ; b\r\n\r\n2001:DB8::/32\n::ffff:1.2.3.0/120\n1.1.1.1", "f"))
    names.push_back(to_string(prefix));
  EXPECT_THAT(names, ::testing::ElementsAre("192.0.2.0/24", "2001:db8::/32", "1.2.3.0/24", "1.1.1.1/32"));
  for (const std::string bad :
       {"1.2.3.4/24", "1.2.3.0/33", "1.2.3.0/", "1.2.3", "::/129", "1.1.1.1 2.2.2.2", "010.1.1.1", "::ffff:0:0/95"})
    EXPECT_THAT([&] { return parse_prefix_list("1.1.1.1\n" + bad, "f"); },
                ThrowsMessage<Error>(HasSubstr("f:2: \"" + bad)));
}

TEST(Blocks, TheTableAgreesWithAPlainListAtEveryEdge) {
  std::mt19937_64 random(1);
  for (const size_t count : {1, 2, 3, 40, 1500}) {
    std::vector<Prefix> prefixes;
    while (prefixes.size() < count) {
      // Few bits vary, so many prefixes nest or touch.
      const uint64_t high = (random() & 0x0301'8387'0000'0103) | uint64_t{1} << 63;
      const bool is_ipv6 = random() % 2 == 0;
      const uint64_t shorter_by = random() % (random() % 64 != 0 ? 4 : is_ipv6 ? 116 : 20);
      prefixes.push_back(
          Prefix{is_ipv6, 0, high, random() & 0x8000'0000'0000'000f}.cut_to((is_ipv6 ? 128 : 32) - shorter_by));
    }
    Store store;
    store.change(Op::block, prefixes);
    const RangeTable table = store.table();
    const auto check = [&](const Address& address) {
      const auto covers_it = [&](const Prefix& prefix) { return prefix.contains(Prefix::of(address)); };
      EXPECT_EQ(is_blocked(table, address), std::ranges::any_of(prefixes, covers_it)) << to_string(address);
    };
    for (const Prefix& prefix : prefixes) {
      const __uint128_t first = __uint128_t{prefix.high} << 64 | prefix.low;
      const __uint128_t last = first | __uint128_t{prefix.free_high()} << 64 | prefix.free_low();
      for (const __uint128_t edge : {first - 1, first, last, last + 1}) {
        check(prefix.is_ipv6 ? Address{__builtin_bswap64(edge >> 64), __builtin_bswap64(edge)}
                             : Address::of({static_cast<uint32_t>(edge >> 96)}));
      }
    }
  }
}

TEST(Blocks, OneExpiresWithNoFurtherChangeAndTheLatestExpiryHolds) {
  Store store;
  store.change(Op::block, "192.0.2.1\n192.0.2.2", 100);
  store.change(Op::block, "192.0.2.1", 10);
  store.unix_ms += 10'000;
  EXPECT_TRUE(store.blocks("192.0.2.1"));
  store.unix_ms += 1000;
  EXPECT_FALSE(store.blocks("192.0.2.1"));
  EXPECT_TRUE(store.blocks("192.0.2.2"));
  store.unix_ms = store.table().next_expiry_s * 1000;
  EXPECT_TRUE(store.table().words.empty());
}

TEST(Blocks, OneThatCoversTheFleetIsRefusedWithItsWholeRequest) {
  Store store;
  store.ask(
      first_rows({.ipv4 = *parse_address("203.0.113.10"), .ipv6 = *parse_address("2001:db8::10"), .ports = {443}}, 1));
  store.add(*parse_ipv4("10.128.0.1"));
  for (const std::string own : {"10.0.1.1", "10.128.0.0/9", "203.0.113.0/24", "2001:db8::/32", "::/0"})
    EXPECT_THAT(store.change(Op::block, "192.0.2.1\n" + own).reason, HasSubstr("a node or a service")) << own;
  EXPECT_FALSE(store.blocks("192.0.2.1"));
}

TEST(Blocks, AListOfBogonsMayCoverARoutersLinkLocalAddress) {
  Store store;
  store.bfd_routers = {*parse_address("fe80::1"), *parse_address("169.254.0.1"), *parse_address("198.51.100.1")};
  store.change(Op::block, "fe80::/10\n169.254.0.0/16\n192.0.2.0/24");
  EXPECT_TRUE(store.blocks("192.0.2.1"));
  EXPECT_THAT(store.change(Op::block, "198.51.100.0/24").reason, HasSubstr("a router"));
}

TEST(Blocks, ARemovalSaysIfAWiderBlockRemainsAndALateRequestCannotUndoIt) {
  Store store;
  store.change(Op::block, "192.0.2.0/24\n192.0.2.7");
  const uint64_t seen = store.records.latest().clock;
  EXPECT_THAT(store.change(Op::unblock, "192.0.2.7").reason, HasSubstr("still within 192.0.2.0/24"));
  EXPECT_EQ(store.change(Op::block, "192.0.2.7", 600, seen).ruling, Ruling::overtaken);
  EXPECT_EQ(store.change(Op::unblock, "192.0.2.0/24", 600, seen - 1).ruling, Ruling::overtaken);
}

TEST(Blocks, RenewalsLeaveNothingBehindAndNoOldCopyBringsOneBack) {
  Store store;
  store.change(Op::block, "192.0.2.1\n192.0.2.2");
  const Records old = store.records;
  for (int renewal = 0; renewal < 50; ++renewal) store.change(Op::block, "192.0.2.1\n192.0.2.2");
  EXPECT_EQ(store.records.rows().size(), old.rows().size());
  store.change(Op::unblock, "192.0.2.1\n192.0.2.2");
  EXPECT_TRUE(covers(store.records, old));
  EXPECT_FALSE(covers(old, store.records));
  store.absorb(old);
  EXPECT_EQ(store.table().blocked, 0);
}

TEST(Blocks, TwoHistoriesKeepAllThatEitherAddedOrRemoved) {
  Store lost;
  lost.change(Op::block, "192.0.2.1\n192.0.2.2\n192.0.2.3");
  lost.change(Op::block, "192.0.2.4");
  Store store{lost.recovered()};
  lost.change(Op::unblock, "192.0.2.1\n192.0.2.4");
  lost.change(Op::block, "192.0.2.5");
  store.change(Op::unblock, "192.0.2.2");
  store.change(Op::block, "192.0.2.6");
  for (auto [ours, theirs] : {std::pair(store, lost), std::pair(lost, store)}) {
    EXPECT_FALSE(covers(ours.records, theirs.records));
    ours.absorb(theirs.records);
    EXPECT_TRUE(covers(ours.records, store.records) && covers(ours.records, lost.records));
    EXPECT_EQ(ours.table().blocked, 3);
    EXPECT_TRUE(ours.blocks("192.0.2.3") && ours.blocks("192.0.2.5") && ours.blocks("192.0.2.6"));
  }
}

TEST(Blocks, TheLatestRequestWinsOverABlockThatItsStoreNeverSaw) {
  Store lost;
  Store store{lost.recovered()};
  lost.change(Op::block, "192.0.2.1\n192.0.2.2\n192.0.2.3", 86'400);
  store.change(Op::unblock, "192.0.2.1");
  store.change(Op::block, "192.0.2.2", 1);
  lost.unix_ms = store.unix_ms += 5000;
  store.change(Op::block, "192.0.2.4");
  for (auto [ours, theirs] : {std::pair(store, lost), std::pair(lost, store)}) {
    ours.absorb(theirs.records);
    EXPECT_TRUE(covers(ours.records, store.records) && covers(ours.records, lost.records));
    EXPECT_EQ(ours.table().blocked, 2);
    EXPECT_TRUE(ours.blocks("192.0.2.3") && ours.blocks("192.0.2.4"));
  }
}

TEST(Blocks, AClockThatIsBehindBringsBackNoneThatHadEndedByTheLastRequest) {
  Store store;
  store.change(Op::block, "192.0.2.1", 1);
  store.unix_ms += 5000;
  store.change(Op::block, "192.0.2.2");
  store.unix_ms = 0;
  EXPECT_FALSE(store.blocks("192.0.2.1"));
  EXPECT_TRUE(store.blocks("192.0.2.2"));
}

TEST(Blocks, AHistoryWithAFastClockEndsOnlyThoseThatItSaw) {
  Store store;
  store.change(Op::block, "192.0.2.1");
  Store fast{store.recovered(7'200'000)};
  fast.change(Op::block, "192.0.2.2");
  store.change(Op::block, "192.0.2.3");
  store.absorb(fast.records);
  EXPECT_TRUE(covers(store.records, fast.records));
  EXPECT_FALSE(store.blocks("192.0.2.1"));
  EXPECT_TRUE(store.blocks("192.0.2.2") && store.blocks("192.0.2.3"));
}

TEST(Blocks, ThoseThatHaveEndedTakeBoundedRoom) {
  Store store;
  for (uint32_t request = 0; request < 8; ++request) {
    std::vector<Prefix> prefixes;
    prefixes.reserve(40'000);
    for (uint32_t host = 0; host < 40'000; ++host) prefixes.push_back(Prefix::of(Address::of({request << 24 | host})));
    store.change(Op::unblock, prefixes);
  }
  store.change(Op::block, "192.0.2.1");
  EXPECT_LT(store.records.size(), max_ended_bytes * 11 / 10);
  EXPECT_EQ(store.table().blocked, 1);
}

// Once the store has forgotten the lifting, its records say nothing of either prefix.
TEST(Blocks, ALostHistoryBringsBackItsBlocksButNoneThatWasLiftedLongAgo) {
  Store lost;
  Store store{lost.recovered()};
  lost.change(Op::block, "192.0.2.1\n192.0.2.2");
  store.change(Op::unblock, "192.0.2.1");
  std::vector<Prefix> others;
  others.reserve(200'000);
  for (uint32_t host = 0; host < 200'000; ++host) others.push_back(Prefix::of(Address::of({1U << 24 | host})));
  store.change(Op::unblock, others);
  store.change(Op::block, "192.0.2.3");
  store.absorb(lost.records);
  EXPECT_TRUE(store.blocks("192.0.2.2"));
  KNOWN_ISSUE("Lost changes", EXPECT_FALSE(store.blocks("192.0.2.1")));
}

struct SynLimit : ::testing::Test {
  [[nodiscard]] int passed(const Address& source, int syns) const {
    int count = 0;
    while (syns-- > 0) count += screen.judge({1, 2}, source, true) == Drop::none ? 1 : 0;
    return count;
  }

  std::unique_ptr<SynCounts> counts = std::make_unique<SynCounts>();
  Screen screen{.counts = counts.get(), .syns_per_source = 5, .second = 7};
};

TEST_F(SynLimit, ASourceGetsItsAllowanceEachSecondUnlessItIsExempt) {
  Store store;
  store.change(Op::exempt, "100.64.0.0/10");
  const RangeTable table = store.table();
  screen.ranges = SourceRanges(table.words.data());
  const Address abuser = *parse_address("192.0.2.1");
  EXPECT_EQ(passed(abuser, 50), 5);
  EXPECT_EQ(screen.judge({1, 2}, abuser, false), Drop::none);
  EXPECT_EQ(passed(*parse_address("100.64.0.1"), 50), 50);
  ++screen.second;
  EXPECT_EQ(passed(abuser, 50), 5);

  int from_network = 0;
  for (uint64_t host = 1; host <= 1000; ++host) from_network += passed({0x20, host}, 1);
  EXPECT_EQ(from_network, 5 * Screen::sources_per_network);
}

TEST_F(SynLimit, AFloodFromOtherAddressesCostsNoClientASynAndFreesNoAbuser) {
  const Address abuser = Address::of({1});
  EXPECT_EQ(passed(abuser, 50), 5);
  for (uint32_t fake = 0; fake < 1'000'000; ++fake) std::ignore = passed(Address::of({1'000'000 + fake}), 1);
  EXPECT_EQ(passed(abuser, 50), 0);
  for (uint32_t client = 2; client < 10'000; ++client) ASSERT_EQ(passed(Address::of({client}), 5), 5);
}

}  // namespace
}  // namespace hover
