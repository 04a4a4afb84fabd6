#pragma once

#include "control/upgrade/ledger.hpp"

namespace hover {

// The set with its dates, some of which only its log can tell.
[[nodiscard]] History history_of(Roster roster, std::span<const LogEntry> log);

// The changes that go into one commit. Each sees those before it and is atomic by itself. Together they raise the set's
// counter by one at most. Nothing that add() says holds until the store has matched call().
class Batch {
 public:
  // `fleet` is the newest signed set that any node is known to hold, or null. `blind` says that a listed balancer is
  // silent, and so may hold a newer one.
  Batch(const Ledger& ledger, SharedSet fleet, uint64_t unix_seconds, bool blind = false);

  // The outcome's version has no hash of the content, which is known only after the commit.
  // This format does not say all that a request named, so one with a `fence` may follow no record but that one.
  Outcome add(const Change& change, std::optional<uint64_t> fence = std::nullopt);

  // A restore without a backup, which opens an epoch even if the batch is blind.
  void open_epoch(const std::string& request_id);

  // The first epoch of a fleet that has no set anywhere. `token` is random.
  void found(const std::string& request_id, uint64_t token);

  // Every listed balancer has been heard, and none holds a set that the store lacks.
  void end_doubt();

  // Gives the set these settings, unless it has some. Nobody asked for that, so it is not logged.
  void seed(const ServiceSettings& first);

  // Only reads, if there is nothing to write.
  [[nodiscard]] StoreCall call() const;

 private:
  // A restore under way, which may yet be refused.
  struct Restoring {
    History ours;
    Footing footing;
    uint64_t counter = 0;
    Source source = Source::store;  // Of the newest set.
    bool altered = false;           // From that.
    std::string left_out;

    // `seen_by_them` is the counter of the store's last request that `theirs` is known to have had.
    void take(const History& theirs, Source from, uint64_t seen_by_them, bool before_founding = false);
    void put_last(uint64_t since, uint64_t first);
  };

  [[nodiscard]] const LogEntry* find(const Digest& request) const;
  [[nodiscard]] bool would_succeed(const Change& change) const;
  [[nodiscard]] bool is_stranger(const Record& backup) const;
  [[nodiscard]] bool is_from_before_founding(const Record& backup, const BackendSet& theirs) const;
  Effect edit(const Change& change);
  Effect restore(const Change& change);
  void recover_log(const Record& backup);
  void raise_epoch();

  const Ledger& ledger_;
  SharedSet fleet_;
  uint64_t unix_seconds_;
  bool blind_;
  Roster roster_;
  Footing footing_;
  uint64_t counter_;
  bool restored_ = false;
  std::vector<LogEntry> recovered_log_;  // Backups' entries that the store lacks.
  std::vector<LogEntry> log_;
};

}  // namespace hover
