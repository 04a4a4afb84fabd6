#include "control/upgrade/import_store.hpp"

#include "control/upgrade/batch.hpp"
#include "control/upgrade/import.hpp"
#include "fleet/records/schema.hpp"

namespace hover {

bool is_format_1(ByteView whole) {
  uint32_t format = 0;
  Reader(whole).read(format);
  return format == Record::current_format || format == Record::closed_format;
}

Commit import_commit(ByteView whole) {
  const Record record = read_record(whole);
  if (!record.whole) throw Error("data: is not a whole backup; take an intact one");
  Roster roster;
  replay(record, roster);
  const History history = history_of(std::move(roster), record.log);
  const Records records = import_set(history.roster.set, history.dates, history.roster.crashed);

  Commit commit{record.epoch, record.counter, {records.rows()}};
  std::ranges::copy_if(record.log, std::back_inserter(commit.log),
                       [](const LogEntry& entry) { return !footing_in(entry); });
  return commit;
}

Bytes import_store(ByteView whole) {
  Commit commit = import_commit(whole);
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
