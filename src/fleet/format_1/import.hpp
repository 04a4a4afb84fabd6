// Turns a set of format 1 into records.
#pragma once

#include "fleet/format_1/dates.hpp"
#include "fleet/records/records.hpp"

namespace hover {

// The set becomes the default service and pool. Ids stay, and counters become dates below those of any clock. The
// result depends on nothing else, so sets that are imported at different times join as they would have merged.
//
// A store knows more than its set does: which members have crashed, by id, and from its log, when stamps were switched.
[[nodiscard]] Records import_set(const BackendSet& set, const Dates& dates, const std::vector<bool>& crashed);
[[nodiscard]] inline Records import_set(const BackendSet& set) { return import_set(set, dates_in(set), {}); }

}  // namespace hover
