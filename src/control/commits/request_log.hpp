// The latest requests and what came of each. It answers `hover log`, and keeps a retry from being applied twice.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "control/changes/change.hpp"

namespace hover {

// Requests that were refused or altered nothing are kept too, or a delayed retry of one could take effect later.
struct LogEntry {
  static constexpr size_t max_differences = 8;
  static constexpr size_t max_reason = 800;

  Digest request{};  // Of the request's id.
  Digest content{};  // Of what it asked.
  uint64_t unix_seconds = 0;
  std::string who;
  Op op = Op::add;
  bool force = false;
  uint64_t epoch = 0;
  uint64_t counter = 0;
  Effect effect;

  // Fills in what came of the request.
  void conclude(const Outcome& outcome);
  // Cuts the description short, so that a full log has a bounded size.
  void abridge();
  // The answer to a later request with the same id.
  [[nodiscard]] Outcome answer_to(const LogEntry& retry) const;

  static void fields(auto& self, auto& field) {
    field(1, self.request);
    field(2, self.content);
    field(3, self.unix_seconds);
    field(4, self.who);
    field(5, self.op);
    field(6, self.force);
    field(7, self.epoch);
    field(8, self.counter);
    field(9, self.effect);
  }
};

// The entry for a request that has yet to be ruled on.
[[nodiscard]] LogEntry entry_for(const Change& change, uint64_t unix_seconds);

class RequestLog {
 public:
  static constexpr size_t max_size = 10'000;
  // Of so many earlier requests it keeps only a tag, by which it knows a retry.
  static constexpr size_t max_expired = 250'000;

  // The oldest entry makes room.
  void append(LogEntry entry);
  // Takes in another history's entries by their times. Each history keeps its own order.
  void weave(std::span<const LogEntry> others);
  void expire(uint64_t tag);

  [[nodiscard]] const std::deque<LogEntry>& entries() const { return entries_; }
  [[nodiscard]] const LogEntry* find(const Digest& request) const;
  [[nodiscard]] const std::deque<uint64_t>& expired() const { return expired_; }
  [[nodiscard]] bool has_expired(const Digest& request) const;
  // Whether the entry of a request that was made in this span of time may have had to make room.
  [[nodiscard]] bool may_have_dropped(uint64_t from_unix_s, uint64_t to_unix_s) const;
  // The last entries that altered something or made a version, oldest first.
  [[nodiscard]] std::vector<LogEntry> last_changes(size_t limit) const;

 private:
  std::deque<LogEntry> entries_;
  std::deque<uint64_t> expired_;
  uint64_t dropped_ = 0;
  absl::flat_hash_map<Digest, uint64_t> places_;  // Counted from the first entry ever.
};

// Whether `earlier` has a change that `later` lacks, and not for want of room. In a store from 0.6.0, its `refusals`
// took some of that room.
[[nodiscard]] bool has_lost_changes(std::span<const LogEntry> later, std::span<const LogEntry> earlier,
                                    size_t refusals = 0);

}  // namespace hover
