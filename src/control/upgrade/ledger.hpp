#pragma once

#include "control/commits/request_log.hpp"
#include "control/upgrade/chain.hpp"
#include "control/upgrade/footing.hpp"

namespace hover {

// A footing is stored as an entry that belongs to no request and alters nothing, which older releases keep and never
// show.
[[nodiscard]] LogEntry entry_for(const Footing& footing, uint64_t epoch, uint64_t counter);
[[nodiscard]] std::optional<Footing> footing_in(const LogEntry& entry);
// Whether the store took its set from a backup or a balancer.
[[nodiscard]] bool is_adoption(const LogEntry& entry);
// An older release notes no footing, so what it did is read from its entries.
[[nodiscard]] Footing footing_after(Footing footing, const LogEntry& entry);

// One commit, as it is stored: the difference from the record before it or, if it is whole, from nothing.
// A backup is a whole record. Its fields are encoded in order (fleet/base/codec.hpp).
struct Record {
  static constexpr uint32_t current_format = 0x57485201;  // "WHR", then 1.
  // Of the last record before format 2. It is encoded alike, but 0.5.0 refuses it, and so cannot write after it.
  static constexpr uint32_t closed_format = 0x57485281;

  struct Entry {
    Backend backend;
    bool crashed = false;
  };

  uint32_t format = current_format;
  bool whole = false;
  Head follows;
  uint64_t epoch = 0;
  uint64_t counter = 0;
  FleetSettings settings;
  std::vector<Entry> entries;
  std::vector<LogEntry> log;
};

// Throws Error if the bytes are damaged or of another format.
[[nodiscard]] Record read_record(ByteView bytes);

// How many of a chain's records, from the first, have the digest that the next one, or at last `head`, gives for them.
// This and the next read only the fields that every format begins with.
[[nodiscard]] size_t sound_records(std::span<const Bytes> records, const Head& head);
[[nodiscard]] bool is_whole(ByteView record);

// The first record of a new store, from a whole one of the old store's.
[[nodiscard]] Bytes recovered(ByteView whole, StoreLoss loss);

// The record, without a log, that turns `before` into `after`.
[[nodiscard]] Record record_between(const Roster& before, const Roster& after);
void replay(const Record& record, Roster& roster);

// What the store's chain of records adds up to, as far as this controller has read it.
class Ledger {
 public:
  static constexpr size_t max_log = RequestLog::max_size;

  // Returns false, and changes nothing, unless the record is whole or follows the head. Throws as read_record() does.
  bool append(ByteView bytes);

  [[nodiscard]] const Head& head() const { return head_; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] const Footing& footing() const { return footing_; }
  [[nodiscard]] const RequestLog& requests() const { return log_; }
  [[nodiscard]] const std::deque<LogEntry>& log() const { return log_.entries(); }
  [[nodiscard]] const LogEntry* find(const Digest& request) const { return log_.find(request); }
  // Whether `hover upgrade finish` has ended the chain.
  [[nodiscard]] bool closed() const { return closed_; }

  // Whether the chain is so long that the next record should be whole. That bounds the store's size and a start's time.
  [[nodiscard]] bool wants_whole() const;
  [[nodiscard]] Record whole() const;

 private:
  Head head_;
  Roster roster_;
  Footing footing_;
  RequestLog log_;
  bool closed_ = false;
  size_t chain_records_ = 0;
  size_t chain_bytes_ = 0;
};

}  // namespace hover
