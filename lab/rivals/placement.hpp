// The rivals' forwarding tables. In both, a backend that fails its health check is treated as draining.
#pragma once

#include <span>
#include <vector>

#include "fleet/set/backend_set.hpp"

namespace hover::lab {

// Where the packets of one row go.
struct Hops {
  Ipv4 first;
  Ipv4 second;

  friend bool operator==(const Hops&, const Hops&) = default;
};

// Windhover's own Maglev table, with no second hop. Empty if no backend is active.
[[nodiscard]] std::vector<Hops> place_by_maglev(std::span<const Backend> backends);

// Each row ranks the members by weighted rendezvous hashing. The best active one is first, and the best of the others
// is second. After one addition or drain, the second is the row's previous owner, and no other row has changed.
[[nodiscard]] std::vector<Hops> place_by_rendezvous(std::span<const Backend> backends);

}  // namespace hover::lab
