// What has been removed leaves a record, so that an older copy cannot bring it back. Such tombstones are erased in the
// end, and the horizon says up to when.
#pragma once

#include "fleet/records/copy.hpp"

namespace hover {

// A tombstone goes only if it is this old and this many are newer, so a wrong clock alone erases none.
inline constexpr uint64_t tombstone_life_us = uint64_t{30} * 24 * 3600 * 1'000'000;
inline constexpr size_t tombstones_kept = 16'384;
// Beyond so many times that number, or so many bytes, the oldest go however young they are. They must not fill the
// store.
inline constexpr size_t most_tombstones_per_kept = 8;
inline constexpr size_t most_tombstone_bytes = size_t{24} << 20;

// Erases old tombstones and moves the horizon past them, as a change dated `now`. It reads every record.
[[nodiscard]] Records without_old_tombstones(const Records& records, const Date& now, size_t kept = tombstones_kept);

// Whether joining `theirs` would tell `ours` nothing, apart from tombstones that it has erased.
[[nodiscard]] bool covers(const Records& ours, const Records& theirs);

// Leaves out the removals that `ours` has finished and forgotten, so that a join does not begin them again.
[[nodiscard]] Records without_forgotten(const Records& ours, const Records& theirs);

// Such records must not be joined whole, since they may hold what has been removed and forgotten.
[[nodiscard]] bool is_beyond_horizon(const Records& ours, const Records& theirs);
// What can be joined. Of records that are beyond the horizon, that is the blocks and the rows that `ours` has too.
[[nodiscard]] Records joinable_part(const Records& ours, const Records& theirs);

// Whether `ours` may have removed and forgotten the row that was made at this date, or else never have heard of it.
[[nodiscard]] bool may_have_forgotten(const Records& ours, const Row& row, const Date& made);

// Whether `older` can be dropped for `newer`. A node keeps and offers a copy until it has one that supersedes it.
[[nodiscard]] bool supersedes(const SignedCopy& newer, const SignedCopy& older);

}  // namespace hover
