// SPDX-License-Identifier: MIT OR GPL-2.0
// The list of living connections: those whose sockets have given no sign of ending.
//
// A socket that ends sends or takes a FIN or a RST, or retransmits in vain, and the gate sees each of those. The
// exception is one that its server closes with TCP_REPAIR, to restore it later. So a flow that is on this list and has
// no socket is *away*: its client is not reset, and its splice waits here for the new socket.
//
// Those signs mislead if a firewall drops them, or if a socket is moved while it retransmits. So TCP's own word
// overrules them (closings.bpf.cpp), and it is pinned so that it comes while the gate has no process too.
//
// No packet is delivered on the list's word. The gate's process corrects it after each socket dump
// (daemon/gate/claims/living_flows.hpp). See journal/moved-sockets.md.
#pragma once

#include "bpf/gate/notices.hpp"
#include "packet/gate/tcp/splice.hpp"

// By the flow's hash. The value is all zeros if the connection is not spliced. The loader sizes it.
struct LivingSplices {
  int (*type)[BPF_MAP_TYPE_HASH];
  int (*map_flags)[BPF_F_NO_PREALLOC];
  int (*max_entries)[1];
  uint64_t* key;
  uint32_t (*value)[sizeof(hover::Splice) / sizeof(uint32_t)];
};

// A spliced socket's own copy, which goes with it.
struct SocketSplices {
  int (*type)[BPF_MAP_TYPE_SK_STORAGE];
  int (*map_flags)[BPF_F_NO_PREALLOC];
  int* key;
  decltype(LivingSplices::value) value;
};

// The next process takes these over.
extern "C" {
[[gnu::section(".maps")]] SocketSplices hover_splices_1;      // NOLINT(misc-definitions-in-headers)
[[gnu::section(".maps")]] Own<LivingSplices> hover_living_1;  // NOLINT(misc-definitions-in-headers)
}

// By the flow's hash.
struct FlowMarks {
  int (*type)[BPF_MAP_TYPE_LRU_HASH];
  int (*max_entries)[16'384];
  uint64_t* key;
  uint32_t* value;
};

extern "C" {
// Marks a new socket to which a RST is on its way, so that what it sends meanwhile does not list it again.
[[gnu::section(".maps")]] SocketWord resets_map;  // NOLINT(misc-definitions-in-headers)
// The latest connections that came round the gate, as a container's does, and so took no place under the cap.
[[gnu::section(".maps")]] FlowMarks unplaced_map;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {

HOVER_INLINE Splice* find_living(const FlowHash& hash) {
  void* list = own(&hover_living_1);
  return list != nullptr ? call<Splice*>(BPF_FUNC_map_lookup_elem, list, &hash.bits) : nullptr;
}

// Returns whether it was listed.
HOVER_INLINE bool strike_off(const FlowHash& hash) {
  void* list = own(&hover_living_1);
  return list != nullptr && call<long>(BPF_FUNC_map_delete_elem, list, &hash.bits) == 0;
}

HOVER_INLINE void note_unplaced(const FlowHash& hash) {
  const uint32_t mark = 1;
  call<long>(BPF_FUNC_map_update_elem, &unplaced_map, &hash.bits, &mark, uint64_t{BPF_ANY});
}

// For a connection that is sure to be over. Of all who see that, one finds it listed. That one frees its place under
// the cap, and gets true. It must then send a notice, and not before, or the process could free the same place too.
HOVER_INLINE bool end_life(const FlowHash& hash) {
  GateTables* tables = find_tables();
  if (tables == nullptr || !strike_off(hash)) return false;
  if (call<uint32_t*>(BPF_FUNC_map_lookup_elem, &unplaced_map, &hash.bits) != nullptr) return true;
  tables->connection_limit.give_back();
  tables->bookings.give_back();
  return true;
}

// `splice` may be null. If the list is full, the connection goes on, but cannot be moved.
HOVER_INLINE void list_as_living(const FlowHash& hash, const Splice* splice) {
  Splice entry{};
  if (splice != nullptr) __builtin_memcpy(static_cast<void*>(&entry), splice, sizeof entry);
  if (const Splice* listed = find_living(hash); listed != nullptr && listed->host_isn == entry.host_isn) return;
  if (void* list = own(&hover_living_1))
    call<long>(BPF_FUNC_map_update_elem, list, &hash.bits, &entry, uint64_t{BPF_ANY});
}

// Call it after listing a socket without its lock. Another core may have aborted it, and struck it off, just before.
HOVER_INLINE void strike_off_if_closed(const volatile bpf_sock* socket, const FlowHash& hash) {
  if (socket->state == BPF_TCP_CLOSE) strike_off(hash);
}

HOVER_INLINE void mark_as_reset(bpf_sock* socket) {
  call<uint32_t*>(BPF_FUNC_sk_storage_get, &resets_map, socket, 0ULL, uint64_t{BPF_SK_STORAGE_GET_F_CREATE});
}

// Call it after listing a socket for a segment that it sent.
HOVER_INLINE void strike_off_if_reset(bpf_sock* socket, const FlowHash& hash) {
  if (call<uint32_t*>(BPF_FUNC_sk_storage_get, &resets_map, socket, 0ULL, 0ULL) != nullptr) strike_off(hash);
}

}  // namespace hover
