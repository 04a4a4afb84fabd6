#include "control/format_1/ledger.hpp"

namespace hover {
namespace {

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

Record read_record(ByteView bytes) {
  uint32_t format = 0;
  Reader(bytes).read(format);
  if (format != Record::open_format && format != Record::closed_format) {
    throw Error("the stored data has format {:#x} and this version reads {:#x}; run the version that wrote it", format,
                Record::open_format);
  }
  auto record = decode<Record>(bytes);
  if (!record || !well_ordered(*record)) throw Error("the stored data is damaged; restore an intact backup");
  return std::move(*record);
}

bool Ledger::append(ByteView bytes) {
  Record record = read_record(bytes);
  if (!record.whole && record.follows != head_) return false;
  if (record.whole) *this = {};
  head_ = {record.follows.sequence + 1, digest(bytes)};
  sum_.format = record.format;
  sum_.epoch = record.epoch;
  sum_.counter = record.counter;
  sum_.settings = record.settings;
  for (const Record::Entry& entry : record.entries) {
    const size_t index = index_of(entry.backend.id);
    sum_.entries.resize(std::max(sum_.entries.size(), index + 1));
    sum_.entries[index] = entry;
  }
  for (LogEntry& entry : record.log) log_.append(std::move(entry));
  return true;
}

Record Ledger::whole() const {
  Record record = sum_;
  record.log.assign(log_.entries().begin(), log_.entries().end());
  return record;
}

}  // namespace hover
