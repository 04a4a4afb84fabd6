// The store in format 1: a chain of records in etcd. A backup is one whole record.
#pragma once

#include "control/commits/request_log.hpp"

namespace hover {

// Names the last record of a chain. The default names an empty store.
struct Head {
  uint64_t sequence = 0;
  Digest record{};

  friend bool operator==(const Head&, const Head&) = default;
};

// One commit, as it is stored: the difference from the record before it or, if it is whole, from nothing.
// Its fields are encoded in order (fleet/base/codec.hpp).
struct Record {
  static constexpr uint32_t open_format = 0x57485201;    // "WHR", then 1.
  static constexpr uint32_t closed_format = 0x57485281;  // Of the last record before format 2. It is encoded alike.

  struct Entry {
    Backend backend;
    bool crashed = false;
  };

  uint32_t format = open_format;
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
[[nodiscard]] size_t sound_records(std::span<const Bytes> records, const Head& head);

// What a chain of records adds up to.
class Ledger {
 public:
  // Returns false, and changes nothing, unless the record is whole or follows the head. Throws as read_record() does.
  bool append(ByteView bytes);

  [[nodiscard]] const Head& head() const { return head_; }
  [[nodiscard]] Record whole() const;

 private:
  Head head_;
  Record sum_{.whole = true};  // Without its log.
  RequestLog log_;
};

}  // namespace hover
