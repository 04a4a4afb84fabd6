#pragma once

#include "control/changes/change.hpp"
#include "control/saved_observations.hpp"

namespace hover {

// Times the removals of services. Every controller does so from when it first sees each stage, so no step comes early.
class ServiceRemovals {
 public:
  // Balancers carry a closing service for this long, so that its gates can reset every client.
  static constexpr Duration closing_time = 60s;

  // Returns the steps that are due, if any. It repeats them until the set shows them.
  [[nodiscard]] std::optional<Change> tick(const SignedSet& set, Instant now);

  [[nodiscard]] std::vector<SavedObservations::Removal> recollect(Instant now) const;
  // What an earlier process knew at `at`.
  void recall(std::span<const SavedObservations::Removal> removals, Instant at);

 private:
  std::map<std::tuple<std::string, uint64_t, ServiceStage>, Instant> seen_at_;  // By name, removal and stage.
};

}  // namespace hover
