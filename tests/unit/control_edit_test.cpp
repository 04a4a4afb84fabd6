#include <gmock/gmock.h>

#include <random>

#include "control/changes/draft.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/tombstones.hpp"
#include "unit/edits.hpp"

namespace hover {
namespace {

using enum BackendState;
using testing::HasSubstr;

constexpr Ipv4 first{101};
constexpr Ipv4 second{102};

std::vector<Target> targets(uint32_t from, size_t count) {
  std::vector<Target> all(count);
  for (Target& target : all) target.address = {from++};
  return all;
}

TEST_F(Edits, ChangeToOneOf20000MembersInAThousandServicesWritesOnlyItself) {
  for (uint32_t service = 0; service < 1000; ++service) {
    ASSERT_EQ(ask({.targets = targets(1 + 10 * service, 20), .service = fmt::format("s{}", service)}).count, 20);
  }
  const Records before = archive.records;
  EXPECT_EQ(ask({.op = Op::drain, .targets = {{{11}}}, .service = "s1"}).count, 1);
  EXPECT_LT(written, 300);
  EXPECT_THAT(changed_services(before, archive.records), testing::ElementsAre("s1"));
  EXPECT_EQ(member({11}, "s1").backend.id, backend_id(0)) << "ids belong to the service";
  EXPECT_EQ(member({11}, "s0").backend.state, active);
}

TEST_F(Edits, ListIsOfEveryPoolUnlessItNamesOne) {
  ask({.targets = {{first}}, .pool = "canary"});
  EXPECT_EQ(ask({.op = Op::apply, .targets = {{second}}, .pool = "default"}).count, 1);
  EXPECT_EQ(member(first).backend.state, active);
  EXPECT_EQ(ask({.op = Op::apply, .targets = {{second}}}).count, 1);
  EXPECT_EQ(member(first).backend.state, leaving);
}

TEST_F(Edits, RequestThatOutlivesItsSenderUndoesNoLaterOne) {
  ask({.targets = {{first}, {second}}});
  Change late{.op = Op::drain, .targets = {{first}}, .request_id = "late", .as_of = archive.records.latest().clock};
  EXPECT_EQ(ask(Op::undrain, first).count, 0);
  EXPECT_EQ(ask(late).ruling, Ruling::overtaken);
  EXPECT_EQ(member(first).backend.state, active);

  late.as_of = archive.records.latest().clock;
  ask(Op::undrain, second);
  EXPECT_EQ(ask(late).count, 1) << "a sender that is still there retries under the same id";
}

TEST_F(Edits, DrainFromABackupIsHeldAndStartsAfreshWhenAskedForAgain) {
  ask(Op::add, first);
  ask(Op::drain, first);
  const Bytes backup = archive.whole();
  found();
  restore(backup);
  const Membership held = member(first);
  EXPECT_TRUE(held.is_held && held.backend.state == draining);
  ask(Op::drain, first);
  EXPECT_FALSE(member(first).is_held);
  EXPECT_NE(member(first).backend.drain, held.backend.drain);
}

TEST_F(Edits, FullSetGivesAwayAnIdOnlyAfterItsRestAndRefusesARestoreThatDoesNotFit) {
  ask(Op::add, first);
  const Bytes backup = archive.whole();
  found();
  ASSERT_EQ(ask({.targets = targets(1000, max_backends)}).ruling, Ruling::done);
  EXPECT_THAT(ask(Op::add, second).reason, HasSubstr("16384 at most"));
  EXPECT_THAT(restore(backup).reason, HasSubstr("no room"));

  ask({.op = Op::remove, .targets = {{{1007}}}, .force = true});
  EXPECT_THAT(ask({.targets = {{second}}, .resting_from = archive.counter}).reason, HasSubstr("three hours"));
  EXPECT_EQ(ask({.targets = {{second}}, .resting_from = archive.counter + 1}).count, 1);
  EXPECT_EQ(member(second).backend.id, backend_id(7));
  EXPECT_THAT(ask(Op::add, {1007}).reason, HasSubstr("16384 at most"));
}

TEST_F(Edits, OldTombstonesAreCollectedAndABackupFromBeforeThemIsRefused) {
  ask(Op::add, first);
  const Bytes backup = archive.whole();
  ask({.op = Op::remove, .targets = {{first}}, .force = true});
  ask(Op::add, second);
  for (const uint32_t from : {100'000, 200'000}) {
    ask({.targets = targets(from, tombstones_kept / 2)});
    ask({.op = Op::remove, .targets = targets(from, tombstones_kept / 2), .force = true});
  }
  unix_ms += 2 * tombstone_life_us / 1000;
  archive.counter = 4095;
  ask(Op::undrain, second);
  EXPECT_FALSE(membership_of(archive.records, default_name, first));
  EXPECT_THAT(restore(backup).reason, HasSubstr("forgotten"));
  EXPECT_EQ(member(first).backend.state, removed);
}

}  // namespace
}  // namespace hover
