#pragma once

#include "control/changes/edit.hpp"
#include "control/commits/archive.hpp"

namespace hover {

// The next commit, as it is being put together. Each request sees those before it and is atomic by itself, and together
// they make one version at most. Nothing that a draft says holds until the store has committed it.
class Draft {
 public:
  // The time and the token are those of the store, and date the requests. Its controllers are in order.
  Draft(const Archive& base, Viewer& viewer, uint64_t unix_ms, uint64_t token, std::vector<Ipv4> controllers = {})
      : base_(base), viewer_(viewer), unix_ms_(unix_ms), token_(token), controllers_(std::move(controllers)) {}

  // Says that the token's founding has the majority, and so belongs to the store's tenure.
  void hold_office();

  // The outcome's version has no hash of the content, which is known only after the commit.
  Outcome add(const Change& change);

  // Makes a version that every node fetches, and compares with its own. A fleet's first is made so too.
  void open_epoch();
  // The first epoch of a fleet that has no set anywhere.
  void found(Level level);
  // Joins in a node's or another controller's copy, in a new epoch. Of one that is too old, it takes only the changes
  // to what the store still has.
  void take_late(const Archive& theirs, Source source);
  // Gives an empty store the copy that is known to be the fleet's newest, so its drains keep their deadlines.
  void resume_from(const Archive& newest);

  // Gives the default service these settings, unless it has had some. Nobody asked for that, so it is not logged.
  void seed(const ServiceSettings& first);

  // Call this last. It records the controllers and the tenure, if there is a version to make anyway or the last
  // list's majority has left. Nor is that logged.
  void note_office();

  // Nothing if there is nothing to write.
  [[nodiscard]] std::optional<Commit> commit() const;

 private:
  [[nodiscard]] Date next_date() const { return records_.latest().next(unix_ms_, token_); }
  [[nodiscard]] Version version() const { return {epoch_, records_ == base_.records ? base_.counter : counter_}; }
  [[nodiscard]] const LogEntry* find(const Digest& request) const;
  [[nodiscard]] bool is_stranger(const Archive& backup) const;
  [[nodiscard]] Records joined_with(const Records& theirs) const;
  Effect restore(const Change& change);
  Effect adopt(const Records& joined, const Archive& theirs, Source source);
  Outcome conclude(LogEntry entry, Effect effect);
  void log_own_restore(Effect effect);

  const Archive& base_;
  Viewer& viewer_;
  uint64_t unix_ms_;
  uint64_t token_;
  std::vector<Ipv4> controllers_;
  Records records_ = base_.records;
  Tenure tenure_ = base_.tenure;
  uint64_t epoch_ = base_.epoch;
  uint64_t counter_ = base_.counter + 1;
  std::vector<LogEntry> recovered_log_;
  std::vector<LogEntry> recovered_refusals_;
  std::vector<uint64_t> recovered_tags_;
  std::vector<LogEntry> log_;
};

}  // namespace hover
