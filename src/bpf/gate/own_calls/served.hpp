// SPDX-License-Identifier: MIT OR GPL-2.0
// The map of local addresses. See local_addresses.hpp.
#pragma once

#include "bpf/gate/own_calls/local_addresses.hpp"
#include "bpf/interface.hpp"

struct LocalAddresses {
  int (*type)[BPF_MAP_TYPE_HASH];
  int (*map_flags)[BPF_F_NO_PREALLOC];
  int (*max_entries)[34'816];  // For every address and door that a fleet can have.
  uint64_t* key;
  uint32_t* value;
};

// The next process takes it over.
extern "C" {
[[gnu::section(".maps")]] Own<LocalAddresses> hover_locals_1;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {

HOVER_INLINE const Served* find_served(const Address& address, uint16_t port) {
  const uint64_t key = local_key(address, port);
  void* map = own(&hover_locals_1);
  return map != nullptr ? call<const Served*>(BPF_FUNC_map_lookup_elem, map, &key) : nullptr;
}

HOVER_INLINE bool is_local(const Address& address) { return find_served(address, 0) != nullptr; }

}  // namespace hover
