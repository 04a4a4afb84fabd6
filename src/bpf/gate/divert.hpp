// What the diverting filter and its loader agree on.
#pragma once

#include "packet/address.hpp"

namespace hover {

struct Diversion {
  Address ipv4;
  Address ipv6;
  uint64_t device = 0;  // The balancer's.

  friend bool operator==(const Diversion&, const Diversion&) = default;
};

}  // namespace hover
