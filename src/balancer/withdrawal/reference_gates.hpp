#pragma once

#include <algorithm>

#include "fleet/set/backend_set.hpp"
#include "packet/hash.hpp"

namespace hover {

// The gates through which a balancer compares itself with peers that it may not hear (gate/reference_gate.hpp). All
// balancers rank the gates alike, and each takes the first few that it reaches. `unproven` is in order.
[[nodiscard]] inline std::vector<BackendId> choose_reference_gates(const BackendSet& set,
                                                                   const std::vector<BackendId>& unproven) {
  constexpr ptrdiff_t most = 8;
  std::vector<BackendId> gates;
  for (const Backend& backend : set.backends) {
    if (backend.is_member() && !std::ranges::binary_search(unproven, backend.id)) gates.push_back(backend.id);
  }
  const auto end = gates.begin() + std::min(most, std::ssize(gates));
  std::ranges::partial_sort(gates, end, {}, [](BackendId id) { return remix(index_of(id)); });
  gates.erase(end, gates.end());
  return gates;
}

}  // namespace hover
