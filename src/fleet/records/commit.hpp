// What a controller does to records before it commits them.
#pragma once

#include "fleet/records/lineage.hpp"

namespace hover {

// Joins a copy that has turned up late, from a node or a backup, and makes the result safe to act on:
//
// - A member or service that was added before a whole list, which left it out unawares, is removed.
// - A drain or removal that `ours` did not know of is held, since the request that called it off may have been lost.
// - Of two members with one id, the one that got it earlier gets another. Its gate keeps the old one while it has
//   connections (gate/gate.cpp), and its record says so.
// - A service that would be left with no address or no port keeps those that it has in `ours`.
//
// Only those findings are dated, and the fleet's `touched`. Ask is_beyond_horizon() first. The requests of the `later`
// foundings are known to be later than all of `theirs`, whatever their dates say.
[[nodiscard]] Records absorb(const Records& ours, const Records& theirs, uint64_t unix_ms, uint64_t founding,
                             Foundings later = {});

// Sets `changed_at` in each row that differs from `before`. A member that means what it did keeps its own, so a request
// that alters nothing makes no gate fetch anything.
[[nodiscard]] Records with_counter(const Records& before, const Records& after, uint64_t counter);

}  // namespace hover
