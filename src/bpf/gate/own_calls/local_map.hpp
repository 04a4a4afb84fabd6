// SPDX-License-Identifier: MIT OR GPL-2.0
// The services' addresses that the host holds, for the small programs that have none of the gate's tables.
#pragma once

#include "bpf/gate/own_calls/local_addresses.hpp"
#include "bpf/interface.hpp"

struct LocalAddresses {
  int (*type)[BPF_MAP_TYPE_HASH];
  int (*map_flags)[BPF_F_NO_PREALLOC];
  int (*max_entries)[1024];
  uint64_t* key;
  uint32_t* value;
};

extern "C" {
[[gnu::section(".maps")]] LocalAddresses locals_map;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {

HOVER_INLINE bool is_local(const Address& address) {
  const uint64_t key = local_key(address);
  return call<void*>(BPF_FUNC_map_lookup_elem, &locals_map, &key) != nullptr;
}

}  // namespace hover
