#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <random>
#include <sstream>

#include "embedded/maglev_vectors.hpp"
#include "fleet/base/error.hpp"
#include "fleet/set/maglev.hpp"

namespace hover {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

using Pool = std::vector<Backend>;

// The pools of tests/reference/maglev.py: the weights repeat, and the order of addresses is not the order of ids.
Pool make_pool(uint32_t count, const std::vector<uint16_t>& weights, uint32_t draining_every = 0) {
  Pool pool;
  for (uint32_t i = 0; i < count; ++i) {
    const bool draining = draining_every != 0 && i % draining_every == 0;
    pool.push_back({.id = backend_id(i),
                    .address = {i * 2'654'435'761U + 1},
                    .weight = weights[i % weights.size()],
                    .state = draining ? BackendState::draining : BackendState::active});
  }
  return pool;
}

std::string digest_of(const std::vector<BackendId>& table) {
  const ByteView bytes(reinterpret_cast<const uint8_t*>(table.data()), table.size() * sizeof(BackendId));
  return fmt::format("{:02x}", fmt::join(digest(bytes), ""));
}

// The greatest difference between a backend's slots and its due, as a fraction of the due.
double worst_share_error(const Pool& pool) {
  const auto table = build_maglev(pool);
  std::vector<uint32_t> slots(pool.size());
  for (const BackendId id : table) ++slots.at(index_of(id));
  double total = 0;
  for (const Backend& backend : pool) total += backend.weight;

  double worst = 0;
  for (const Backend& backend : pool) {
    const double due = table.size() * backend.weight / total;
    worst = std::max(worst, std::abs(slots[index_of(backend.id)] / due - 1));
  }
  return worst;
}

// Table 1 of the Maglev paper, before and after its second backend is removed.
TEST(Maglev, GivesThePapersExample) {
  const BackendId a{0};
  const BackendId b{1};
  const BackendId c{2};
  std::vector<MaglevTurn> turns = {{a, 3, 4}, {b, 0, 2}, {c, 3, 1}};
  EXPECT_THAT(fill_maglev(turns, 7), ElementsAre(b, a, b, a, c, c, a));
  turns.erase(turns.begin() + 1);
  EXPECT_THAT(fill_maglev(turns, 7), ElementsAre(a, a, a, a, c, c, c));
}

TEST(Maglev, MatchesTheIndependentReferenceInEverySlot) {
  std::istringstream vectors{std::string(embedded::maglev_vectors())};
  int checked = 0;
  for (std::string line; std::getline(vectors, line);) {
    if (line.starts_with('#')) continue;
    std::istringstream fields(line);
    size_t slots = 0;
    std::string expected;
    uint32_t count = 0;
    uint32_t draining_every = 0;
    ASSERT_TRUE(fields >> slots >> expected >> count >> draining_every) << line;
    const std::vector<uint16_t> weights(std::istream_iterator<uint16_t>(fields), {});

    const auto table = build_maglev(make_pool(count, weights, draining_every));
    EXPECT_EQ(table.size(), slots) << line;
    EXPECT_EQ(digest_of(table), expected) << line;
    ++checked;
  }
  EXPECT_EQ(checked, 11);
}

TEST(Maglev, IsTheSameForAnyOrderOfTheSameBackends) {
  std::mt19937 random(1);
  for (Pool pool : {make_pool(3, {1}), make_pool(60, {1, 1, 2, 4}), make_pool(1'800, {2, 3, 5}, 7)}) {
    const std::string expected = digest_of(build_maglev(pool));
    for (int i = 0; i < 10; ++i) {
      std::ranges::shuffle(pool, random);
      EXPECT_EQ(digest_of(build_maglev(pool)), expected) << pool.size() << " backends";
    }
  }
}

TEST(Maglev, GivesAnAddressTheSameSlotsWhateverIdItJoinedUnder) {
  const Pool pool = make_pool(60, {1, 1, 2, 4});
  const auto mirrored = [](BackendId id) { return backend_id(59 - index_of(id)); };
  Pool joined_in_reverse = pool;
  for (Backend& backend : joined_in_reverse) backend.id = mirrored(backend.id);

  auto table = build_maglev(joined_in_reverse);
  std::ranges::transform(table, table.begin(), mirrored);
  EXPECT_EQ(digest_of(table), digest_of(build_maglev(pool)));
}

TEST(Maglev, BackendThatIsNotActiveLeavesNoTrace) {
  const std::string without = digest_of(build_maglev(make_pool(9, {1, 2})));
  for (const auto state :
       {BackendState::draining, BackendState::leaving, BackendState::removed, BackendState::abandoned}) {
    Pool pool = make_pool(10, {1, 2});
    pool.back().state = state;
    pool.back().weight = max_weight;
    EXPECT_EQ(digest_of(build_maglev(pool)), without) << to_string(state);
  }
}

TEST(Maglev, IsEmptyWithNoActiveBackend) {
  EXPECT_TRUE(build_maglev({}).empty());
  EXPECT_TRUE(build_maglev(make_pool(5, {1}, 1)).empty());
}

TEST(Maglev, GivesEveryWeightItsShare) {
  for (const Pool& pool : {make_pool(2, {1, 2}), make_pool(2, {1, 10}), make_pool(2, {1, max_weight}),
                           make_pool(3, {999, max_weight, 501}), make_pool(1'310, {1}), make_pool(1'800, {1, 1, 2, 4}),
                           make_pool(10'000, {1, 2}), make_pool(max_backends, {1})}) {
    EXPECT_LE(worst_share_error(pool), 0.02) << pool.size() << " backends, the last of weight " << pool.back().weight;
  }
}

TEST(Maglev, GivesRandomWeightsTheirShare) {
  std::mt19937 random(1);
  for (int i = 0; i < 40; ++i) {
    const uint32_t lightest = 1 + random() % 100;
    std::vector<uint16_t> weights(1 + random() % 400);
    for (uint16_t& weight : weights) weight = lightest + random() % (max_weight - lightest + 1) % (100 * lightest);
    const Pool pool = make_pool(weights.size(), weights);
    ASSERT_NO_THROW(check_weights(pool));
    EXPECT_LE(worst_share_error(pool), 0.05) << fmt::format("weights {}", weights);
  }
}

TEST(Maglev, HonoursTheSmallestShareThatItAcceptsAndRefusesASmallerOne) {
  const auto one_light_among = [](uint32_t heavy) {
    Pool pool = make_pool(heavy + 1, {max_weight});
    pool.front().weight = 1;
    return pool;
  };
  EXPECT_NO_THROW(check_weights(one_light_among(52)));
  EXPECT_LE(worst_share_error(one_light_among(52)), 0.05);
  EXPECT_THAT([&] { check_weights(one_light_among(53)); },
              ThrowsMessage<Error>(AllOf(HasSubstr("weight: 0.0.0.1"), HasSubstr("at least 2"))));
}

TEST(Maglev, OneDrainMovesFewSlots) {
  Pool pool = make_pool(1'800, {1});
  const auto before = build_maglev(pool);
  pool[900].state = BackendState::draining;
  const auto after = build_maglev(pool);

  ASSERT_EQ(after.size(), before.size());
  size_t moved = 0;
  for (size_t slot = 0; slot < before.size(); ++slot) moved += before[slot] != after[slot];
  EXPECT_LT(moved, before.size() / 100);
}

}  // namespace
}  // namespace hover
