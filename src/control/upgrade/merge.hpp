// Two histories of the set become one by a single rule: each backend and each setting is as it was last asked to be
// (journal/merging-histories.md). These are pure functions.
#pragma once

#include "control/upgrade/dates.hpp"

namespace hover {

struct History {
  Roster roster;
  Dates dates;
};

struct Merged {
  History history;       // It has the version and the ids of the base.
  bool altered = false;  // From the base.
  std::string left_out;  // What the set has no room for, if anything.
};

// The base wins a tie, but for settings that nobody has asked for if `other_seeded_first`. A member of the base is
// never dropped, only drained, and drains that begin are named by `counter`.
[[nodiscard]] Merged merge(const History& base, const History& other, bool other_seeded_first, uint64_t counter);

// Gives the members of `in_use` the ids that they have there, by exchange. write_dates() must follow.
void keep_ids(Roster& merged, const BackendSet& in_use);

}  // namespace hover
