// What a change may do to endpoints.
#pragma once

#include "control/changes/change.hpp"

#include <absl/container/flat_hash_set.h>

namespace hover {

// Throws unless the change may name this endpoint. `recorded` is the one that has its alias, if any has.
void check_endpoint(const SignedSet& before, const Change& change, const Endpoint& named, const Endpoint& recorded);

// For each of `newcomers`, an id that a former endpoint of the same node has left, oldest first, if there is one.
// Whoever still carries it reaches that node as before, so it needs no long rest even if it was lost with its
// connections (journal/endpoints/ids.md). `taken` are not to be given.
[[nodiscard]] std::vector<std::optional<BackendId>> ids_from_own_nodes(const SignedSet& before, const Change& change,
                                                                       std::span<const Target* const> newcomers,
                                                                       const absl::flat_hash_set<BackendId>& taken);

// Throws if a change has left two members of a node in one namespace.
void check_namespaces(const Change& change, const SignedSet& after);

// Adds the members whose namespaces, ports or URLs have changed to the effect, and describes the first few.
[[nodiscard]] std::string add_changed_endpoints(Effect& effect, const SignedSet& before, const SignedSet& after);

}  // namespace hover
