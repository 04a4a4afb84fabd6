#pragma once

#include "control/ledger.hpp"

namespace hover {

// The changes that go into one commit. Each sees those before it and is atomic by itself. Together they raise the set's
// counter by one at most. Nothing that add() says holds until the store has matched call().
class Batch {
 public:
  // `fleet` is the newest signed set that any node is known to hold, or null.
  Batch(const Ledger& ledger, SharedSet fleet, uint64_t unix_seconds);

  // The outcome's version has no hash of the content, which is known only after the commit.
  Outcome add(const Change& change);

  // Gives the set these settings, unless it has some. Nobody asked for that, so it is not logged.
  void seed(const ServiceSettings& first);

  // Only reads, if there is nothing to write.
  [[nodiscard]] StoreCall call() const;

 private:
  [[nodiscard]] const LogEntry* find(const Digest& request) const;
  Effect restore(const Record* backup);

  const Ledger& ledger_;
  SharedSet fleet_;
  uint64_t unix_seconds_;
  Roster roster_;
  uint64_t counter_;
  bool restored_ = false;
  std::vector<LogEntry> recovered_log_;  // A backup's entries from before the store's first.
  std::vector<LogEntry> log_;
};

}  // namespace hover
