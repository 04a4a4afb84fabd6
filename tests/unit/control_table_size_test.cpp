// A pool's Maglev table does not shrink, since a new size moves every slot.
#include "fleet/records/view.hpp"
#include "fleet/set/maglev.hpp"
#include "unit/edits.hpp"

namespace hover {
namespace {

struct TableSize : Edits {
  static std::vector<Target> backends(uint32_t from, size_t count, const std::string& pool = "default") {
    std::vector<Target> all(count);
    for (Target& target : all) target = {.address = {from++}, .pool = pool};
    return all;
  }
  void finish_upgrade() { ASSERT_EQ(ask({.op = Op::finish_upgrade}).ruling, Ruling::done); }
  void lose(const std::vector<Target>& some) {
    std::vector<Target> named;
    named.reserve(some.size());
    for (const Target& target : some) named.push_back({target.address});
    ASSERT_EQ(ask({.op = Op::remove, .targets = named, .force = true}).ruling, Ruling::done);
  }
  uint32_t size_of(std::string_view pool) {
    const SharedSet set = viewer.view(archive.records, std::string(default_name));
    return maglev_sizes(*set, members_by_pool(*set)).at(pool);
  }
};

TEST_F(TableSize, OutlastsTheLossOfAZoneAndStillGrows) {
  finish_upgrade();
  ASSERT_EQ(ask({.targets = backends(1, 1'800)}).ruling, Ruling::done);
  ASSERT_EQ(size_of("default"), 262'139);
  lose(backends(1, 600));
  EXPECT_EQ(size_of("default"), 262'139);
  ask({.targets = backends(10'000, 5'000)});
  EXPECT_EQ(size_of("default"), 1'048'573);
}

TEST_F(TableSize, OfANamedPoolOutlastsADrain) {
  finish_upgrade();
  ASSERT_EQ(ask({.targets = backends(1, 6, "canary")}).ruling, Ruling::done);
  ASSERT_EQ(size_of("canary"), 1'021);
  ask({.op = Op::drain, .targets = {{{1}}}, .force = true});
  EXPECT_EQ(size_of("canary"), 1'021);
}

TEST_F(TableSize, ShrinksAsTheLastReleasesDoesUntilTheUpgradeIsFinished) {
  ask({.targets = backends(1, 1'800)});
  lose(backends(1, 600));
  EXPECT_EQ(size_of("default"), 65'521);
}

TEST(KeptSizes, GiveWayIfTheNamedPoolsHaveNoRoom) {
  SignedSet set;
  for (const std::string pool : {"a", "b", "c"}) {
    const auto id = static_cast<uint32_t>(set.terms.size());
    set.set.backends.push_back({backend_id(id), {id + 1}, 1});
    set.terms.emplace_back().pool = pool;
    set.table_sizes[pool] = 1'048'573;
  }
  EXPECT_EQ(maglev_sizes(set, members_by_pool(set)).at("b"), 61);
}

}  // namespace
}  // namespace hover
