// How much of each earlier founding's history the records have taken in. One founding has one history, so a date of its
// own says all that a copy of it holds.
#pragma once

#include "fleet/records/schema.hpp"

namespace hover {

// The tokens of some foundings, which stand for the requests that those dated.
using Foundings = std::span<const uint64_t>;
[[nodiscard]] inline bool is_of(Foundings foundings, const Date& date) {
  return std::ranges::count(foundings, date.founding) > 0;
}

// `joined`, noting that the store of `founding` has taken in both of the records that it was made from.
[[nodiscard]] Records with_lineage(const Records& joined, const Records& ours, const Records& theirs,
                                   uint64_t founding);

// `records`, noting that they hold their latest founding's history. Every copy that descends from them says so too.
[[nodiscard]] Records with_own_lineage(const Records& records);
[[nodiscard]] bool has_heard_of(const Records& records, Foundings any);

// Whether `ours` is known to have taken in all of `theirs`, even if it has forgotten some of that since.
[[nodiscard]] bool descends_from(const Records& ours, const Records& theirs);

}  // namespace hover
