// The guard against a routine change that takes the service down.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/change.hpp"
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

// Throws Error if a door's pools have no active backend for it after the change, and had one before. The ruling is
// `undecided` if that depends on a member whose gate may yet answer.
void check_pools(const Change& change, const SignedSet& before, const SignedSet& after);

}  // namespace hover
