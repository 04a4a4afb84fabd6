// SPDX-License-Identifier: MIT OR GPL-2.0
// Finds the services beyond the default one. See packet/gate/service_table.hpp.
#pragma once

#include "bpf/interface.hpp"
#include "packet/gate/service_table.hpp"

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
[[gnu::section(".maps")]] MappedValue hover_serves_1;  // The next process takes it over.

// Returns a Calling. It is a global function, so that the verifier follows its loop only once.
[[gnu::noinline]] int hover_find_calling(uint64_t head, uint64_t tail) {
  using namespace hover;
  const auto* table = only_value<ServiceTable>(&hover_serves_1);
  return static_cast<int>(table != nullptr ? calling(*table, {head, tail}) : Calling::nobody);
}
}
// NOLINTEND(misc-definitions-in-headers)

namespace hover {

HOVER_INLINE Calling find_calling(const Service& by_default, const Address& address) {
  if (by_default.has_address(address)) return Calling::this_host;
  return static_cast<Calling>(hover_find_calling(address.head, address.tail));
}

HOVER_INLINE bool is_held(const Service& by_default, const Address& address) {
  return find_calling(by_default, address) == Calling::this_host;
}

}  // namespace hover
