// What each change does to the backend set. These are pure functions.
#pragma once

#include "control/changes/change.hpp"
#include "fleet/set/drain.hpp"
#include "fleet/upgrade/former_set.hpp"

namespace hover {

// The backend set, and what only the controllers need to know of it.
struct Roster {
  BackendSet set{.epoch = 0};  // Epoch 0: nothing has been committed.
  std::vector<bool> crashed;   // By id: clients may carry it for connections that were lost without a word.

  friend bool operator==(const Roster&, const Roster&) = default;
};

// Applies any change but a restore. Whatever it alters, and then the set too, gets `counter`.
// If the effect's ruling is not `done`, the roster is as it was.
Effect apply_change(Roster& roster, const Change& change, uint64_t counter);

// How the members and settings of two sets differ.
[[nodiscard]] Effect compare_sets(const BackendSet& before, const BackendSet& after);

// Puts the entry at its id.
void put_entry(Roster& roster, const Backend& entry, bool crashed);
// Spells the settings in the set's notes. Returns false, and changes nothing, if too few ids are free.
[[nodiscard]] bool put_settings(Roster& roster, const ServiceSettings& settings);

// The next `count` ids for new addresses, or all that are free if there are fewer: the unused, then the removed, and
// last the abandoned. Of each kind, the one that has been free the longest comes first.
[[nodiscard]] std::vector<BackendId> free_ids(const BackendSet& set, size_t count);

}  // namespace hover
