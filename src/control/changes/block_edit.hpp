// What a request does to the lists of blocked and exempt prefixes. These are pure functions.
#pragma once

#include "control/changes/change.hpp"

namespace hover {

// A longer list is sent in parts, so that no other change waits long behind it.
inline constexpr size_t max_prefixes_per_change = 50'000;
inline constexpr uint32_t max_block_s = 10 * 365 * 24 * 3600;

[[nodiscard]] constexpr bool edits_prefixes(Op op) { return op >= Op::block && op <= Op::unexempt; }

// Applies such a change to the records, of which `view` is the view, at the fleet's time `unix_s`. Throws Error to
// refuse it.
Effect edit_prefixes(Records& records, const SignedSet& view, const Change& change, const Date& date, uint64_t unix_s);

}  // namespace hover
