// What the store holds, and the form in which it is stored.
#pragma once

#include "control/commits/request_log.hpp"
#include "fleet/records/copy.hpp"

namespace hover {

// What a store knows only for as long as no recovery can have missed a change. No other store takes it over.
struct Tenure {
  static constexpr size_t max_foundings = 64;

  // Those that have dated its requests. It has had the majority since, so any history that it lacks is earlier.
  std::vector<uint64_t> foundings;
  // A history that it lacks will have given out the next ids, so new members get none below this.
  uint32_t least_id = 0;

  // Call this when `records` may lack members. Two stores that lack the same ones differ by `random`.
  void skip_ids(const Records& records, uint64_t random);

  friend bool operator==(const Tenure&, const Tenure&) = default;
  static void fields(auto& self, auto& field) {
    field.fixed(1, self.foundings, max_foundings);
    field(2, self.least_id);
  }
};

// The difference that one commit makes. A whole store, and so a backup, is the difference from nothing.
struct Commit {
  static constexpr uint32_t format = 0x57485202;  // "WHR", then 2. The encoded fields follow these four bytes.

  uint64_t epoch = 0;
  uint64_t counter = 0;
  RecordsDelta delta;
  std::vector<LogEntry> recovered_log;  // Entries of another history.
  std::vector<LogEntry> log;
  std::vector<LogEntry> refusals;  // Of a whole store, or of another history.
  std::optional<Tenure> tenure;    // If it has changed.
  std::vector<uint64_t> expired;   // The tags of requests that have left a whole store's log, or another history's.

  static void fields(auto& self, auto& field) {
    field(1, self.epoch);
    field(2, self.counter);
    field(3, self.delta);
    field(4, self.recovered_log);
    field(5, self.log, RequestLog::max_size);
    field(6, self.refusals);
    field(7, self.tenure);
    field.fixed(8, self.expired, RequestLog::max_expired);
  }
};

[[nodiscard]] Bytes write_commit(const Commit& commit);
// Also reads a whole store of an earlier format. Throws Error if the bytes are damaged or of a later one.
[[nodiscard]] Commit read_commit(ByteView bytes);

// What the commits so far add up to.
struct Archive {
  // A recovery moves the whole store in one request to etcd, and a restore in one to the API. They allow this much.
  static constexpr size_t max_bytes = size_t{95} << 20;
  // No request may add more to records of this size. The rest is for the logs, removals and other histories.
  static constexpr size_t full_records = size_t{44} << 20;

  uint64_t epoch = 0;  // Rises whenever another history is joined in. Zero until the first commit.
  uint64_t counter = 0;
  Records records;
  RequestLog log;
  RequestLog refusals;  // They have a log of their own, so that no number of them pushes out a change.
  Tenure tenure;

  // From a whole store, or from no bytes. Throws as apply() does.
  [[nodiscard]] static Archive from(ByteView whole);
  // Throws Error if the commit is malformed.
  void apply(Commit commit);

  [[nodiscard]] const LogEntry* find(const Digest& request) const;
  [[nodiscard]] bool is_empty() const { return epoch == 0; }
  [[nodiscard]] Version version() const { return version_of(records, epoch, counter); }
  [[nodiscard]] Bytes whole() const;
};

}  // namespace hover
