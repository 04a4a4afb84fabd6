// What each request does to the records. A request dates every field that it names, even one that already has the value
// asked for, so that no earlier request from a lost history can overrule it. These are pure functions.
#pragma once

#include "control/changes/change.hpp"
#include "fleet/records/view.hpp"

namespace hover {

// Gives flat views of records that are not signed yet. It remembers each service's last, and reads only what differs.
class Viewer {
 public:
  [[nodiscard]] SharedSet view(const Records& records, const std::string& service);
  // Goes on from the last `committed` records that it was given, and not from a draft that may have been given up.
  // Undoing an add would read every former member.
  void start_from(const Records& committed, const std::string& service);

 private:
  std::map<std::string, SharedSet> last_;
  std::map<std::string, SharedSet> committed_;
};

// Applies any change but a restore, as part of the version `counter`. Unless it is done, the records stay as they are.
// Blocks count from `unix_s`, since a date may have run ahead of the time. New members' ids start at `least_id`.
Effect apply_change(Records& records, const Change& change, const Date& date, uint64_t counter, Viewer& viewer,
                    uint64_t unix_s, size_t least_id = 0);

// Whether the member's drain has emptied it, and its gate has gone silent since. Any connection that the host has after
// that did not come through the gate, so the drain must not end it. That holds until the drain is asked for again.
[[nodiscard]] bool has_spent_drain(const SignedSet& view, Ipv4 member);

// How two views differ. Unless it is `in_full`, it names only the first few services.
[[nodiscard]] Effect compare_views(const SignedSet& before, const SignedSet& after, bool in_full = false);

// The records that give the default service its first settings. Any request overrules them.
[[nodiscard]] std::vector<Row> first_rows(const ServiceSettings& settings, uint64_t unix_ms);

}  // namespace hover
