// A balancer that is too starved to build its table in time.
#include <gtest/gtest.h>

#include "balancer/balancer.hpp"
#include "fleet/base/text.hpp"
#include "lab/fleet/made_set.hpp"
#include "os/files.hpp"

namespace hover {
namespace {

struct Stopgap : testing::Test {
  static SharedSet set_of(uint64_t counter, const std::vector<uint32_t>& weights) {
    BackendSet set{1, counter};
    for (const uint32_t weight : weights) {
      const auto index = static_cast<uint32_t>(set.backends.size());
      set.backends.push_back({.id = backend_id(index), .address = {100 + index}});
      set.backends.back().weight = weight;
    }
    set.backends.back().state = BackendState::draining;
    return sign_set(set, SigningKey{{6}});
  }

  [[nodiscard]] LiveTable live() const { return LiveTable::unpack(view.tables().live_table.get()); }
  [[nodiscard]] std::vector<BackendId> slots() const {
    std::vector<BackendId> ids(live().size);
    for (size_t slot = 0; slot < ids.size(); ++slot) ids[slot] = view.tables().maglev[live().buffer][slot].get();
    return ids;
  }

  FleetConfig config{
      .service = {*parse_address("192.0.2.1"), {}, {443}}, .tracked_connections = 8, .fleet_connections = 8};
  NodeKeys keys{{7, 8}, {ControlKey{{9}}}, {verifying_key(SigningKey{{6}})}};
  TableLayout layout{config};
  Mapping memory{layout.size()};
  TableView view = layout.view(memory.bytes());
  SharedSet set = set_of(2, {1, 3, 4, 9});
  Instant began = Instant{} + 1h;
  Balancer balancer{config, keys, {Ipv4{1}, 1}, view, set, began};
};

TEST_F(Stopgap, APunctualBalancerWaitsForItsTable) {
  balancer.handle_table(build_table(*set_of(1, {1, 1})));
  for (Duration passed{}; passed < 200ms; passed += Balancer::tick_interval) balancer.tick(began + passed);
  EXPECT_EQ(live().counter, 1);
}

TEST_F(Stopgap, AStarvedOneHasTheNewSharesAtItsNextTick) {
  balancer.tick(began + 100ms);
  EXPECT_EQ(live().counter, 2);
  const std::vector<BackendId> table = slots();
  const auto first_part = std::span(table).first(1'000);
  for (const auto& [index, share] : std::map<uint32_t, double>{{0, 0.125}, {1, 0.375}, {2, 0.5}, {3, 0}}) {
    EXPECT_NEAR(std::ranges::count(table, backend_id(index)), share * table.size(), 1);
    EXPECT_NEAR(std::ranges::count(first_part, backend_id(index)), share * first_part.size(), 10);
  }
}

TEST_F(Stopgap, ItMovesOnlyTheSlotsThatMust) {
  balancer.handle_table(build_table(*set_of(1, {1, 3, 4, 2, 1})));
  const std::vector<BackendId> before = slots();
  balancer.tick(began + 100ms);
  const std::vector<BackendId> after = slots();
  ASSERT_EQ(std::pair(live().counter, after.size()), std::pair(2U, before.size()));
  for (size_t slot = 0; slot < before.size(); ++slot)
    ASSERT_EQ(after[slot] != before[slot], before[slot] == backend_id(3));
}

TEST_F(Stopgap, OnlyTheTableOfThatSetOrALaterOneReplacesIt) {
  balancer.tick(began + 100ms);
  balancer.handle_table(build_table(*set_of(1, {1, 1})));
  EXPECT_EQ(live().counter, 2);
  balancer.handle_table(build_table(*set));
  balancer.tick(began + 200ms);
  EXPECT_EQ(slots(), build_table(*set).slots);
}

}  // namespace
}  // namespace hover
