// What the diverting filter and its loader agree on.
#pragma once

#include "packet/gate/service_table.hpp"

namespace hover {

struct Diversion {
  Address held[ServiceTable::max_held];  // Unused places, all at the end, are zero.
  uint64_t device = 0;                   // The balancer's.

  friend bool operator==(const Diversion&, const Diversion&) = default;
};

}  // namespace hover
