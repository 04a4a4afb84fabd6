// What the store does when it is full, and when a retry comes late.
#include "fleet/base/text.hpp"
#include "fleet/records/tombstones.hpp"
#include "unit/edits.hpp"
#include "unit/known_issue.hpp"

namespace hover {
namespace {

using testing::HasSubstr;

constexpr Ipv4 first{0x0a800001};
constexpr Ipv4 second{0x0a800002};

struct StoreLimits : Edits {
  Effect weigh(uint16_t weight) { return ask({.op = Op::add, .targets = {{first, weight}}}); }
  Effect list(Op op) {
    return ask({.op = op, .prefixes = {Prefix::of(*parse_address("198.51.100.1"))}, .for_s = 86'400});
  }
};

TEST_F(StoreLimits, ARetryThatIsOlderThanTheLogIsRefused) {
  const Change retried{.op = Op::add, .targets = {{first, 7}}, .request_id = "retried"};
  ask(retried);
  unix_ms += 1000;
  for (size_t request = 0; request < RequestLog::max_size; ++request) weigh(1);
  unix_ms += 500'000;
  Change retry = retried;
  retry.waited = 501s;
  EXPECT_THAT(ask(retry).reason, HasSubstr("waited_ms"));
  EXPECT_EQ(member(first).backend.weight, 1);
  retry.waited = 400s;
  retry.request_id = "never arrived";
  EXPECT_EQ(ask(retry).ruling, Ruling::done) << "the log would still hold an attempt that recent";
}

TEST_F(StoreLimits, NorIsOneCarriedOutAgainThatDoesNotSayHowOldItIs) {
  const Change retried{.op = Op::add, .targets = {{first, 7}}, .request_id = "retried"};
  ask(retried);
  for (size_t request = 0; request < RequestLog::max_size; ++request) weigh(1);
  EXPECT_THAT(ask(retried).reason, HasSubstr("long ago"));
  const Bytes backup = archive.whole();
  found();
  restore(backup);
  EXPECT_THAT(ask(retried).reason, HasSubstr("long ago"));
  EXPECT_EQ(member(first).backend.weight, 1);
}

TEST_F(StoreLimits, NorOneAfterAQuarterOfAMillionOtherChanges) {
  const Change retried{.op = Op::add, .targets = {{first, 7}}, .request_id = "retried"};
  ask(retried);
  weigh(1);
  for (size_t other = 0; other < RequestLog::max_size + RequestLog::max_expired; ++other)
    archive.log.append({.request = digest(encode(other))});
  ask(retried);
  KNOWN_ISSUE("Lost changes", EXPECT_EQ(member(first).backend.weight, 1));
}

TEST_F(StoreLimits, ABackendThatALateCopyAddsToAFullSetIsNotLost) {
  ask(Op::add, first);
  const Archive lost = archive;
  found();
  Change fill;
  for (uint32_t host = 0; host < max_backends; ++host) fill.targets.push_back({{0x0b000000 + host}});
  ask(fill);
  commit([&](Draft& draft) { draft.take_late(lost, Source::fleet); });
  ASSERT_THAT(archive.log.entries().back().effect.reason, HasSubstr("no room"));
  const SharedSet view = viewer.view(archive.records, std::string(default_name));
  KNOWN_ISSUE("Lost stores", EXPECT_NE(view->set.find(first), nullptr));
}

TEST_F(StoreLimits, ABackendThatOnlyACopyFromBeforeTheHorizonHasIsNotLost) {
  ask(Op::add, first);
  const Archive lost = archive;
  found();
  ask(Op::add, second);
  ask({.op = Op::remove, .targets = {{second}}, .force = true});
  archive.records = without_old_tombstones(archive.records, archive.records.latest().next(0, 1), 0);
  ASSERT_TRUE(is_beyond_horizon(archive.records, lost.records));
  commit([&](Draft& draft) { draft.take_late(lost, Source::fleet); });
  KNOWN_ISSUE("Lost stores", EXPECT_TRUE(member(first).backend.is_member()));
}

TEST_F(StoreLimits, AFullStoreTakesDrainsAndRemovalsButNothingNew) {
  ask({.op = Op::add, .targets = {{first}, {second}}});
  std::vector<Row> rows;
  const Dated<std::string> filler{std::string(700, 'x'), archive.records.latest()};
  for (uint32_t node = 1; node <= Archive::full_records / 700; ++node)
    rows.push_back(node_key({node}).row({.zone = filler}));
  archive.records = archive.records.with(std::move(rows));

  EXPECT_THAT(ask(Op::add, {0x0a800003}).reason, HasSubstr("as large as can be recovered"));
  EXPECT_EQ(list(Op::block).ruling, Ruling::conflict);
  EXPECT_EQ(ask({.op = Op::drain, .targets = {{first}}, .force = true}).ruling, Ruling::done);
  EXPECT_EQ(ask({.op = Op::remove, .targets = {{second}}, .force = true}).ruling, Ruling::done);
}

TEST_F(StoreLimits, ALongLogIsCutShortAsItIsRead) {
  std::string reason;
  while (reason.size() < 300'000) reason += "€";
  const LogEntry entry{.request = digest(encode(reason.size())), .effect = {.reason = reason}};
  const Archive read = Archive::from(write_commit({.epoch = 1, .log = {entry}}));
  const std::string& kept = read.log.entries().at(0).effect.reason;
  EXPECT_LE(kept.size(), LogEntry::max_reason);
  EXPECT_THAT(kept, testing::EndsWith("€ ..."));
}

}  // namespace
}  // namespace hover
