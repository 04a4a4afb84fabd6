#include "control/format_1/import_store.hpp"

#include "control/format_1/ledger.hpp"
#include "fleet/format_1/import.hpp"
#include "fleet/records/schema.hpp"

namespace hover {
namespace {

// An epoch that followed a loss skipped this many counters.
constexpr uint64_t counters_missed = 1'000'000;

// What a store knew of its own past.
struct Footing {
  bool may_have_lost_changes = false;
  uint64_t own_since = 1;  // All that is dated from this counter on was asked of this store.
};

// A footing is stored as an entry that belongs to no request.
bool is_footing(const LogEntry& entry) { return entry.request == Digest{}; }

// Whether the store took its set from a backup or a balancer.
bool is_adoption(const LogEntry& entry) {
  return entry.op == Op::restore && entry.effect.ruling == Ruling::done && entry.effect.source != Source::store;
}

Footing footing_after(Footing footing, const LogEntry& entry) {
  if (is_adoption(entry)) footing.own_since = entry.counter;
  if (!is_footing(entry)) return footing;
  struct {
    uint8_t loss = 0;
    uint64_t blind_since = 0;
  } doubt;
  Reader(entry.content).read(doubt);
  return {doubt.loss != 0,
          entry.unix_seconds != 0 ? entry.unix_seconds : std::max(footing.own_since, doubt.blind_since)};
}

// Releases before 0.5.0 do not date a switch of stamps, so the log does, or else the last change of any setting.
// None of them skips counters: a set that has was given its note then, if it needed one.
uint64_t switched_at(const BackendSet& set, bool is_noted, std::span<const LogEntry> log) {
  uint64_t unlogged = log.empty() || log.size() >= RequestLog::max_size ? set.counter : 0;
  uint64_t logged = 0;
  Footing footing;
  for (const LogEntry& entry : log) {
    footing = footing_after(footing, entry);
    if (is_adoption(entry)) unlogged = entry.counter;
    const Effect& effect = entry.effect;
    const bool switched = entry.op == Op::stamps && effect.stamps_before != effect.stamps_after;
    if (switched && effect.stamps_after == set.settings.stamps && (!is_noted || entry.epoch == set.epoch))
      logged = entry.counter;
  }
  if (is_noted) return logged;
  if (!log.empty() && !footing.may_have_lost_changes) unlogged = std::min(unlogged, footing.own_since - 1);
  unlogged = set.settings.changed_at < counters_missed ? std::min(unlogged, set.settings.changed_at) : 0;
  const uint64_t date = std::max(logged, unlogged);
  return date > 1 ? date : set.settings.stamps ? 0 : 1;
}

// 0.4.0 skipped no counters after a recovery, so a backup of what it had lost could pass for later than its own
// requests.
void skip_missed_counters(Dates& dates, std::span<const LogEntry> log) {
  Footing footing;
  for (const LogEntry& entry : log) footing = footing_after(footing, entry);
  if (footing.own_since == 1 || footing.own_since >= counters_missed) return;
  for (auto& [subject, date] : dates) date += date > footing.own_since ? counters_missed : 0;
}

Commit import_record(ByteView whole, bool is_the_store) {
  const Record record = read_record(whole);
  if (!record.whole) throw Error("data: is not a whole backup; take an intact one");
  BackendSet set{record.epoch, record.counter, record.settings};
  std::vector<bool> crashed;
  for (const Record::Entry& entry : record.entries) {
    set.backends.push_back(entry.backend);
    crashed.push_back(entry.crashed);
  }
  Dates dates = dates_in(set);
  const uint64_t switched = switched_at(set, dates.contains(subject::stamps), record.log);
  if (switched > date_of(dates, subject::stamps)) dates[subject::stamps] = switched;
  if (is_the_store) skip_missed_counters(dates, record.log);
  const Records records = import_set(set, dates, crashed);

  Commit commit{record.epoch, record.counter, {records.rows()}};
  std::ranges::copy_if(record.log, std::back_inserter(commit.log),
                       [](const LogEntry& entry) { return !is_footing(entry); });
  return commit;
}

}  // namespace

bool is_format_1(ByteView whole) {
  uint32_t format = 0;
  Reader(whole).read(format);
  return format == Record::open_format || format == Record::closed_format;
}

Commit import_commit(ByteView whole) { return import_record(whole, false); }

Bytes import_store(ByteView whole) {
  Commit commit = import_record(whole, true);
  ++commit.counter;
  for (LogEntry& entry : commit.log) {
    if (entry.op == Op::upgrade) entry.counter = commit.counter;
  }
  Row touched = fleet_key().row({.touched = {true, Date::of_counter(commit.counter)}});
  touched.changed_at = commit.counter;

  Archive archive;
  archive.apply(std::move(commit));
  archive.records = archive.records.with({touched});
  return archive.whole();
}

}  // namespace hover
