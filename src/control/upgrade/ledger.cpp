#include "control/upgrade/ledger.hpp"

namespace hover {
namespace {

constexpr size_t max_chain_records = 2048;
constexpr size_t max_chain_bytes = size_t{2} << 20;

// Ids rise, and a whole record leaves none out.
bool well_ordered(const Record& record) {
  size_t next = 0;
  for (const Record::Entry& entry : record.entries) {
    const size_t index = index_of(entry.backend.id);
    if (index < next || (record.whole && index != next)) return false;
    if (entry.backend.weight == 0 || entry.backend.weight > max_weight) return false;
    next = index + 1;
  }
  return true;
}

// As much of a footing as fits in place of a digest.
struct Doubt {
  StoreLoss loss = StoreLoss::none;
  uint64_t blind_since = 0;
  uint16_t heard_since_high = 0;
  uint32_t heard_since_low = 0;
};

struct RecordStart {
  uint32_t format = 0;
  bool whole = false;
  Head follows;
};

RecordStart start_of(ByteView record) {
  RecordStart start;
  Reader(record).read(start);
  return start;
}

}  // namespace

size_t sound_records(std::span<const Bytes> records, const Head& head) {
  for (size_t index = 0; index < records.size(); ++index) {
    const Head named = index + 1 < records.size() ? start_of(records[index + 1]).follows : head;
    if (named != Head{start_of(records[index]).follows.sequence + 1, digest(records[index])}) return index;
  }
  return records.size();
}

bool is_whole(ByteView record) { return start_of(record).whole; }

Record read_record(ByteView bytes) {
  uint32_t format = 0;
  Reader(bytes).read(format);
  if (format != Record::current_format && format != Record::closed_format) {
    throw Error("the stored data has format {:#x} and this version reads {:#x}; run the version that wrote it", format,
                Record::current_format);
  }
  auto record = decode<Record>(bytes);
  if (!record || !well_ordered(*record)) throw Error("the stored data is damaged; restore an intact backup");
  return std::move(*record);
}

LogEntry entry_for(const Footing& footing, uint64_t epoch, uint64_t counter) {
  LogEntry entry{.unix_seconds = footing.own_since, .op = Op::finish, .epoch = epoch, .counter = counter};
  const Doubt doubt{footing.loss, footing.blind_since, static_cast<uint16_t>(footing.heard_since >> 32),
                    static_cast<uint32_t>(footing.heard_since)};
  std::ranges::copy(encode(doubt), entry.content.begin());
  return entry;
}

std::optional<Footing> footing_in(const LogEntry& entry) {
  if (entry.request != Digest{}) return std::nullopt;
  Doubt doubt;
  Reader(entry.content).read(doubt);
  return Footing{doubt.loss, doubt.blind_since, entry.unix_seconds,
                 uint64_t{doubt.heard_since_high} << 32 | doubt.heard_since_low};
}

bool is_adoption(const LogEntry& entry) {
  return entry.op == Op::restore && entry.effect.ruling == Ruling::done && entry.effect.source != Source::store;
}

Footing footing_after(Footing footing, const LogEntry& entry) {
  if (is_adoption(entry)) footing.own_since = entry.counter;
  Footing noted = footing_in(entry).value_or(footing);
  if (noted.own_since == 0) noted.own_since = std::max(footing.own_since, noted.blind_since);
  return noted;
}

Bytes recovered(ByteView whole, StoreLoss loss) {
  Record record = read_record(whole);
  Footing footing;
  for (const LogEntry& entry : record.log) footing = footing_after(footing, entry);
  footing.loss = std::max(footing.loss, loss);
  record.log.push_back(entry_for(footing, record.epoch, record.counter));
  return encode(record);
}

Record record_between(const Roster& before, const Roster& after) {
  Record record{.epoch = after.set.epoch, .counter = after.set.counter, .settings = after.set.settings};
  for (size_t index = 0; index < after.set.backends.size(); ++index) {
    const bool same = index < before.set.backends.size() && before.set.backends[index] == after.set.backends[index] &&
                      before.crashed[index] == after.crashed[index];
    if (!same) record.entries.push_back({after.set.backends[index], after.crashed[index]});
  }
  return record;
}

void replay(const Record& record, Roster& roster) {
  roster.set.epoch = record.epoch;
  roster.set.counter = record.counter;
  roster.set.settings = record.settings;
  for (const auto& [backend, crashed] : record.entries) put_entry(roster, backend, crashed);
}

bool Ledger::append(ByteView bytes) {
  Record record = read_record(bytes);
  if (record.whole) {
    *this = {};
  } else if (record.follows == head_) {
    ++chain_records_;
    chain_bytes_ += bytes.size();
  } else {
    return false;
  }
  head_ = {record.follows.sequence + 1, digest(bytes)};
  replay(record, roster_);
  for (LogEntry& entry : record.log) {
    footing_ = footing_after(footing_, entry);
    log_.append(std::move(entry));
  }
  closed_ = record.format == Record::closed_format;
  return true;
}

bool Ledger::wants_whole() const { return chain_records_ >= max_chain_records || chain_bytes_ >= max_chain_bytes; }

Record Ledger::whole() const {
  Record record = record_between({}, roster_);
  record.whole = true;
  record.log.assign(log().begin(), log().end());
  if (closed_) record.format = Record::closed_format;
  return record;
}

}  // namespace hover
