// The guard against a routine change that takes the service down.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/changes/change.hpp"
#include "control/changes/readiness_probes.hpp"
#include "control/view.hpp"

namespace hover {

// What a controller knew of the backends' health when a change came. One that is not listed is unknown.
struct HealthSurvey {
  struct Entry {
    GateHealth health = GateHealth::unknown;
    std::vector<Ailment> ailments;
    SharedDoors tried;                             // Those that its gate has reported on. None if it lacks its entry.
    bool is_reached = false;                       // By a balancer, just now.
    std::vector<ReadinessProbes::Result> sounded;  // Since the change came.
    bool is_on_trial = false;                      // As in GateFindings.
  };

  std::vector<Door> doors;  // For a set that has no settings yet.
  absl::flat_hash_map<Ipv4, Entry> backends;
  bool is_final = false;  // The gates that are still unknown have had their time to answer.
};

// Whether the change can take a door's new connections from a backend, and so should come with a survey.
[[nodiscard]] bool needs_survey(const Change& change);

// Throws Error if the change leaves an open door worse served than by one backend that it had, whether it takes
// backends out, moves them or moves the door. The ruling is
// `undecided` if that depends on a gate that may yet answer, or that only other nodes hear.
void check_pools(const Change& change, const SignedSet& before, const SignedSet& after);

}  // namespace hover
