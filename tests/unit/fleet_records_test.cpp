#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "fleet/records/blocks.hpp"
#include "fleet/records/load_weights.hpp"
#include "fleet/records/tombstones.hpp"
#include "unit/requests.hpp"

namespace hover {
namespace {

constexpr Ipv4 first{1};
constexpr Ipv4 second{2};

uint32_t any_below(uint32_t end) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0U, end)); }
std::string any_service() { return *rc::gen::element<std::string>("a", "ab", "default"); }

// Few keys and few dates, so that rows often clash, and some have one date for two values.
Row any_row() {
  const auto field = [](auto value) {
    using Field = Dated<decltype(value)>;
    return any_below(3) == 0 ? Field{} : Field{value, {1 + any_below(4), any_below(2)}};
  };
  Row row = any_below(20) == 0 ? pool_key(any_service(), default_name).row({field(true)})
                               : member_key(any_service(), {any_below(40)})
                                     .row({.id = field(backend_id(any_below(60))),
                                           .presence = field(static_cast<Presence>(any_below(3))),
                                           .drain = field(DrainOrder{any_below(3), 600}),
                                           .weight = field(static_cast<uint16_t>(1 + any_below(3))),
                                           .ended = field(true),
                                           .held = field(true)});
  row.changed_at = any_below(5);
  return row;
}

Records any_records(uint32_t most = 80) {
  std::vector<Row> rows(any_below(most));
  std::ranges::generate(rows, any_row);
  return Records().with(std::move(rows));
}

RC_GTEST_PROP(Join, IsCommutative, ()) {
  const Records a = any_records();
  const Records b = any_records();
  RC_ASSERT(join(a, b) == join(b, a));
}

RC_GTEST_PROP(Join, IsAssociative, ()) {
  const Records a = any_records();
  const Records b = any_records();
  const Records c = any_records();
  RC_ASSERT(join(join(a, b), c) == join(a, join(b, c)));
}

RC_GTEST_PROP(Join, IsIdempotent, ()) {
  const Records a = any_records();
  const Records both = join(a, any_records());
  RC_ASSERT(a.with(a.rows()) == a);
  RC_ASSERT(join(both, a) == both);
}

RC_GTEST_PROP(Join, AddsNothingExactlyWhenOursCoverTheirs, ()) {
  const Records a = any_records(400);
  const Records b = any_records(3);
  const Records both = join(a, b);
  RC_ASSERT(covers(both, a) && covers(both, b));
  RC_ASSERT(covers(a, b) == std::ranges::equal(a.rows(), both.rows(), {}, &Row::cells, &Row::cells));
}

RC_GTEST_PROP(RecordsTree, HoldsWhatAMapWouldAndForgetsHowItGotThere, ()) {
  Records records;
  std::map<std::string, Row> plain;
  for (int step = 0; step < 6; ++step) {
    RecordsDelta delta{any_records().rows()};
    for (const Row& row : any_records(step % 2 == 0 ? 10 : 300).rows()) {
      if (std::ranges::count(delta.rows, row.key, &Row::key) == 0) delta.erased.push_back(row.key);
    }
    for (const Row& row : delta.rows) plain[row.key] = row;
    for (const std::string& key : delta.erased) plain.erase(key);
    const Records before = std::exchange(records, records.patched(delta).value_or(Records()));

    std::vector<Row> rows;
    for (const auto& [key, row] : plain) {
      rows.push_back(row);
      RC_ASSERT(records.find(key) == row);
    }
    RC_ASSERT(records.rows() == rows);
    RC_ASSERT(records == Records(page_of(rows)));
    RC_ASSERT(before.patched(delta_between(before, records)) == records);
  }
}

RC_GTEST_PROP(ServiceView, IsTheSameWhateverItIsUpdatedFrom, ()) {
  Requests store{any_records(30)};
  const SharedSet before = view_of(store.copy(), default_name);
  store.commit(join(store.records, any_records(6)));
  const SharedSet afresh = view_of(store.copy(), default_name);
  const SharedSet updated = view_of(store.copy(), default_name, before);
  RC_ASSERT(updated->set == afresh->set);
  RC_ASSERT(updated->held == afresh->held);
}

RC_GTEST_PROP(LateCopy, NeverEndsAConnectionOrLeavesAMemberWithoutAnEntry, ()) {
  Requests store;
  store.absorb(any_records());
  const Requests before = store;
  store.absorb(any_records());
  const BackendSet set = backends_of(store.records, default_name);
  for (uint32_t address = 0; address < 40; ++address) {
    const Backend old = before.member({address}).backend;
    const Membership now = store.member({address});
    if (now.backend.is_member()) RC_ASSERT(set.backends.at(index_of(now.backend.id)) == now.backend);
    if (old.state < BackendState::leaving) RC_ASSERT(now.backend.is_member());
    if (now.backend.drain != 0 && now.backend.drain != old.drain) RC_ASSERT(now.is_held);
  }
}

struct TwoHistories : testing::Test {
  TwoHistories() {
    lost.add(first, 2);
    store = lost.recovered();
  }

  Requests lost;
  Requests store;
};

TEST_F(TwoHistories, ALateDrainIsHeldUntilItIsAskedForAgain) {
  lost.drain(first);
  store.edit(first, {.weight = {5, store.date()}});
  store.absorb(lost.records);
  EXPECT_EQ(store.member(first).backend.state, BackendState::draining);
  EXPECT_EQ(store.member(first).backend.weight, 5);
  EXPECT_TRUE(store.member(first).is_held);
  store.drain(first);
  EXPECT_FALSE(store.member(first).is_held);
}

TEST_F(TwoHistories, ALostRepeatOfAHeldDrainLeavesItHeld) {
  lost.unix_ms += 3'600'000;  // Its clock was ahead.
  lost.drain(first);
  store.absorb(lost.records);
  lost.edit(first, {.drain = {member_key(default_name, first).in(lost.records).drain.value, lost.date()}});
  lost.edit(first, {.drain = {member_key(default_name, first).in(lost.records).drain.value, lost.date()}});
  store.absorb(lost.records);
  EXPECT_TRUE(store.member(first).is_held);
}

TEST_F(TwoHistories, ARemovalThatFoundNoMemberOnlyDrainsOneThatALostRequestHadAdded) {
  const Records before_it_left = lost.records;
  lost.force_out(first);
  store = lost.recovered();
  lost.undrain(first);
  store.edit(first, {.presence = {Presence::leaving, store.date()}, .ended = {true, store.date()}});
  store.absorb(before_it_left);
  EXPECT_FALSE(store.member(first).backend.is_member());
  store.absorb(lost.records);
  EXPECT_EQ(store.member(first).backend.state, BackendState::leaving);
  EXPECT_TRUE(store.member(first).is_held);
}

TEST_F(TwoHistories, ARequestThatAltersNothingStillOverrulesALostOne) {
  lost.drain(first);
  const uint64_t changed_at = store.member(first).backend.changed_at;
  store.undrain(first);
  EXPECT_TRUE(covers(store.records, lost.records));
  EXPECT_EQ(store.member(first).backend.changed_at, changed_at);
}

TEST_F(TwoHistories, ALateForcedRemovalOnlyDrains) {
  lost.force_out(first);
  store.absorb(lost.records);
  EXPECT_EQ(store.member(first).backend.state, BackendState::leaving);
  EXPECT_TRUE(store.member(first).is_held);
  store.force_out(first);
  EXPECT_EQ(store.member(first).backend.state, BackendState::abandoned);
}

TEST_F(TwoHistories, TheEndOfARemovalDoesNotOverruleALostUndrain) {
  lost.edit(first, {.presence = {Presence::leaving, lost.date()}, .drain = {{7, 600}, lost.date()}});
  store = lost.recovered();
  lost.undrain(first);
  store.edit(first, {.ended = {true, store.date()}});
  EXPECT_EQ(store.member(first).backend.state, BackendState::removed);
  store.absorb(lost.records);
  EXPECT_EQ(store.member(first).backend.state, BackendState::active);
}

TEST_F(TwoHistories, AListLeavesOutAMemberThatItNeverHeardOf) {
  lost.add({3});
  store.ask({pool_key(default_name, default_name).row({{true, store.date()}}),
             member_key(default_name, second).row({.presence = {Presence::in, store.date()}})});
  store.absorb(lost.records);
  EXPECT_EQ(store.member(second).backend.state, BackendState::active);
  EXPECT_EQ(store.member({3}).backend.state, BackendState::leaving);
  EXPECT_TRUE(store.member({3}).is_held);
}

TEST_F(TwoHistories, TheLaterHolderOfAnIdKeepsItsEntry) {
  lost.add({3});
  store.add({4});
  store.absorb(lost.records);
  EXPECT_EQ(store.member({4}).backend.id, backend_id(2));
  EXPECT_EQ(store.member({3}).backend.id, backend_id(3));
}

TEST(HybridClock, AClockThatIsWrongByYearsReordersNothing) {
  Requests store;
  store.add(first);
  for (const uint64_t unix_ms : {9'000'000'000'000UL, 0UL, 1'800'000'000'000UL}) {
    store.unix_ms = unix_ms;
    store.drain(first);
    EXPECT_EQ(store.member(first).backend.state, BackendState::draining);
    store.undrain(first);
    EXPECT_EQ(store.member(first).backend.state, BackendState::active);
  }
  EXPECT_GT(Date().next(0, 1), Date::of_counter(UINT64_MAX));
}

TEST(Tombstones, OnlyOldOnesGoAndCopiesFromBeforeThemAreBeyondTheHorizon) {
  Requests store;
  store.add(first, 3);
  const Records oldest = store.records;
  store.force_out(first);
  store.force_out(second);
  const Records before = store.records;
  EXPECT_EQ(without_old_tombstones(before, store.date(), 1), before);
  store.unix_ms += 2 * tombstone_life_us / 1000;
  EXPECT_EQ(without_old_tombstones(before, store.date(), 2), before);

  const Records after = without_old_tombstones(before, store.date(), 1);
  EXPECT_FALSE(membership_of(after, default_name, first));
  EXPECT_TRUE(membership_of(after, default_name, second));
  EXPECT_TRUE(covers(after, before));
  EXPECT_FALSE(is_beyond_horizon(after, before));
  EXPECT_TRUE(is_beyond_horizon(after, oldest));
}

TEST(Tombstones, TheirNumberIsBoundedHoweverYoungTheyAre) {
  Requests store;
  store.add(first, 20);
  for (uint32_t address = 1; address <= 20; ++address) store.force_out({address});
  const Records after = without_old_tombstones(store.records, store.date(), 1);
  EXPECT_EQ(after.rows(service_document(default_name)).size(), most_tombstones_per_kept);
  EXPECT_TRUE(covers(after, store.records));
}

TEST(Tombstones, ACopyFromTheMiddleOfAForgottenRemovalIsNoNews) {
  Requests store;
  store.add(first, 2);
  const Date asked = store.date();
  store.edit(first, {.presence = {Presence::leaving, asked}, .drain = {{7, 600}, asked}});
  store.drain(second);
  const Records midway = store.records;
  store.edit(first, {.ended = {true, asked}});
  store.records = without_old_tombstones(store.records, store.date(), 0);
  EXPECT_TRUE(covers(store.records, midway));
  store.absorb(midway);
  EXPECT_FALSE(membership_of(store.records, default_name, first));
}

TEST(Views, NodesAgreeOnAMemberThatAJoinHadNoRoomFor) {
  Requests lost;
  lost.add(first, max_backends - 1);
  Requests store = lost.recovered();
  lost.add({100'001});
  store.add({100'002});
  store.absorb(lost.records);
  const SharedSet before = view_of(store.copy(), default_name);
  store.force_out({100'002});
  EXPECT_TRUE(view_of(store.copy(), default_name, before)->set == view_of(store.copy(), default_name)->set);
}

TEST(Views, NodesAgreeOnAnIdWhoseLatestHolderLeftFirst) {
  Requests store;
  store.edit(second, {.id = {backend_id(0), {9}}, .presence = {Presence::forced_out, {9}}});
  SharedSet view = view_of(store.copy(), default_name);
  for (const Presence presence : {Presence::in, Presence::forced_out}) {
    store.edit(first, {.id = {backend_id(0), {5}}, .presence = {presence, store.date()}});
    view = view_of(store.copy(), default_name, view);
    EXPECT_TRUE(view->set == view_of(store.copy(), default_name)->set);
  }
}

TEST(RecordKeys, ServicesAreListedWithoutReadingTheirMembers) {
  Requests store;
  for (const char* service : {"chat", "a", "chats"}) store.add(first, service[0] == 'a' ? 1 : 50, service);
  store.ask({mark_key(1).row({{true, store.date()}}), node_key(first).row({.zone = {"west", store.date()}}),
             boot_key(first, 0).row({{true, store.date()}})});
  EXPECT_EQ(services_in(store.records), (std::vector<std::string>{"a", "chat", "chats"}));
  EXPECT_EQ(node_key(first).in(store.records).zone.value, "west");
  EXPECT_TRUE(boot_key(first, 0).in(store.records).has_ended.value);
}

TEST(SignedStatement, PassesOnlyForItsOwnKeyAndType) {
  const SigningKey key{{1}};
  const std::vector keys{verifying_key(key)};
  const LoadWeights weights{.counter = 2, .weights = {1, 500}};
  const auto statement = Signed<LoadWeights>::by(key, weights);
  EXPECT_EQ(statement.open(keys), weights);
  EXPECT_FALSE(statement.open(std::vector{verifying_key({{2}})}));
  EXPECT_FALSE((Signed<CopyHead>{statement.statement, statement.signature}.open(keys)));
}

}  // namespace
}  // namespace hover
