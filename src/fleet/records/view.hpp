// The flat view of one service that balancers, gates and the API read.
#pragma once

#include "fleet/records/copy.hpp"
#include "fleet/records/membership.hpp"

namespace hover {

// The service's members and former members, each at its id. An id that nobody has had gets a removed entry with no
// address.
[[nodiscard]] BackendSet backends_of(const Records& records, std::string_view service, const Version& version = {});

// Give the same service's view of any other copy as `before`, and only the members that differ are read.
[[nodiscard]] SharedSet view_of(const SharedCopy& copy, std::string_view service, const SharedSet& before = nullptr);

// The services whose views may differ, in order.
[[nodiscard]] std::vector<std::string> changed_services(const Records& before, const Records& after);

// The next `count` ids for new members, or all that are free if there are fewer: the unused, then the removed, and last
// the abandoned. Of each kind, the one that has been free the longest comes first.
// Unused ids below `least` come after the other unused ones.
[[nodiscard]] std::vector<BackendId> spare_ids(const BackendSet& set, size_t count, size_t least = 0);

}  // namespace hover
