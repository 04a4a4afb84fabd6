// What the store holds, and the form in which it is stored.
#pragma once

#include "control/request_log.hpp"
#include "fleet/records/copy.hpp"

namespace hover {

// The difference that one commit makes. A whole store, and so a backup, is the difference from nothing.
struct Commit {
  static constexpr uint32_t format = 0x57485202;  // "WHR", then 2. The encoded fields follow these four bytes.

  uint64_t epoch = 0;
  uint64_t counter = 0;
  RecordsDelta delta;
  std::vector<LogEntry> recovered_log;  // Entries of another history.
  std::vector<LogEntry> log;

  static void fields(auto& self, auto& field) {
    field(1, self.epoch);
    field(2, self.counter);
    field(3, self.delta);
    field(4, self.recovered_log);
    field(5, self.log, RequestLog::max_size);
  }
};

[[nodiscard]] Bytes write_commit(const Commit& commit);
// Also reads a whole store of an earlier format. Throws Error if the bytes are damaged or of a later one.
[[nodiscard]] Commit read_commit(ByteView bytes);

// What the commits so far add up to.
struct Archive {
  uint64_t epoch = 0;  // Rises whenever another history is joined in. Zero until the first commit.
  uint64_t counter = 0;
  Records records;
  RequestLog log;

  // From a whole store, or from no bytes. Throws as apply() does.
  [[nodiscard]] static Archive from(ByteView whole);
  // Throws Error if the commit is malformed.
  void apply(Commit commit);

  [[nodiscard]] bool is_empty() const { return epoch == 0; }
  [[nodiscard]] Version version() const { return version_of(records, epoch, counter); }
  [[nodiscard]] Bytes whole() const;
};

}  // namespace hover
