// What the store knows of its own past: whether the fleet may hold a set that it has never seen, and which of its own
// requests are later than all in such a set, whatever the counters say.
//
// A new epoch overrules every such set. So while a listed balancer is silent none is opened until a change needs it,
// and a newer set that turns up even later is merged with the changes since (journal/refounding.md).
#pragma once

#include "control/upgrade/merge.hpp"

namespace hover {

// An epoch that follows a loss skips this many counters, so that it dates nothing before what the lost store did.
inline constexpr uint64_t counters_missed = 1'000'000;

// Of changes, from the store. Anything but `none` ends before the next change is taken.
enum class StoreLoss : uint8_t {
  none,
  possible,  // It was copied from disks that could all have been old.
  likely,    // It was copied from too few disks, a backup or a balancer.
};
constexpr StoreLoss last_of(StoreLoss /*tag*/) { return StoreLoss::likely; }

struct Footing {
  StoreLoss loss = StoreLoss::none;
  // The counter that opened an epoch without a word from every listed balancer. 0 once all have been heard.
  uint64_t blind_since = 0;
  // The counter that opened the first epoch after the last loss. All that is dated from then on was asked of this
  // store.
  uint64_t own_since = 1;
  // The counter that followed the last doubt which ended with no new epoch. The balancers may have been as old as the
  // disks, so a backup can still have later changes.
  uint64_t heard_since = 0;

  // No lost change can have overtaken a date from here on.
  [[nodiscard]] uint64_t fresh_since() const { return std::max(own_since, heard_since); }

  friend bool operator==(const Footing&, const Footing&) = default;
};

// A fleet that is founded again and given the same requests would look like the old fleet's past. So a founding leaves
// a note with a random `token`, which the old fleet's sets lack.
void mark_founding(Roster& roster, uint64_t token);
[[nodiscard]] bool lacks_founding(const BackendSet& ours, const BackendSet& theirs);

// For a backup whose log does not reach back to the store's. If it has come from the store as that was at its last
// doubt, the counter of that time, and otherwise 0.
[[nodiscard]] uint64_t shared_before_doubt(const Footing& footing, const History& ours, const History& theirs);

// The date from which the store's requests are known to be later than all of `theirs`, if there is one.
[[nodiscard]] std::optional<uint64_t> later_since(const Footing& footing, const History& ours, const History& theirs,
                                                  Source source);

}  // namespace hover
