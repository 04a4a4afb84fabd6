// The guard against a routine change that takes the service down.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/view.hpp"

namespace hover {

// What a controller knew of the backends' health when a change came. One that is not listed is unknown.
struct HealthSurvey {
  struct Entry {
    GateHealth health = GateHealth::unknown;
    std::vector<Ailment> ailments;
  };

  std::vector<Door> doors;  // For a set that has no settings yet.
  absl::flat_hash_map<Ipv4, Entry> backends;
  bool is_final = false;  // The gates that are still unknown have had their time to answer.
};

// Throws Error if `after` has no active backend for a door that `before` has one for. The ruling is
// `undecided` if that depends on a member whose gate may yet answer.
void check_last_server(const BackendSet& before, const BackendSet& after,
                       const std::optional<ServiceSettings>& settings, const HealthSurvey& survey);

}  // namespace hover
