// SPDX-License-Identifier: MIT OR GPL-2.0
// packet/gate/udp/table.hpp over BPF maps. Each search is a global function, so that the verifier follows it only once.
#pragma once

#include "bpf/interface.hpp"
#include "packet/gate/udp/table.hpp"

// The next process takes both over. The slot is empty until the gate has a UDP port, so TCP alone pays for no rows.
// NOLINTBEGIN(misc-definitions-in-headers)
#ifndef HOVER_ENDPOINTS
extern "C" {
[[gnu::section(".maps")]] MappedValue hover_udp_1;
[[gnu::section(".maps")]] ReplaceableValue hover_rows_1;
}
#endif

namespace hover {

#ifdef HOVER_ENDPOINTS
HOVER_INLINE UdpState* find_udp_state() { return nullptr; }
HOVER_INLINE void* find_udp_rows() { return nullptr; }
#else
HOVER_INLINE UdpState* find_udp_state() { return only_value<UdpState>(&hover_udp_1); }
HOVER_INLINE void* find_udp_rows() { return only_value<void>(&hover_rows_1); }
#endif

struct KernelRows {
  UdpState* state = find_udp_state();
  void* map = find_udp_rows();

  HOVER_INLINE explicit operator bool() const { return state != nullptr && map != nullptr; }
  [[nodiscard]] HOVER_INLINE UdpRow* at(uint32_t index) const {
    return call<UdpRow*>(BPF_FUNC_map_lookup_elem, map, &index);
  }
};

extern "C" {

[[gnu::noinline]] int hover_udp_find(uint32_t now_s, uint64_t flow) {
  const UdpTable<KernelRows> table{.now_s = now_s};
  return table.rows ? table.find({flow}) : no_record;
}
[[gnu::noinline]] int hover_udp_find_by_id(uint32_t now_s, uint64_t id) {
  const UdpTable<KernelRows> table{.now_s = now_s};
  return table.rows ? table.find_by_id(id) : no_record;
}
[[gnu::noinline]] uint64_t hover_udp_room_in(uint32_t now_s, uint32_t index) {
  const UdpTable<KernelRows> table{.now_s = now_s};
  return table.rows ? table.room_in(index) : UINT64_MAX;
}
[[gnu::noinline]] int hover_udp_find_room(uint32_t now_s, uint64_t flow) {
  const UdpTable<KernelRows> table{.now_s = now_s};
  const auto look_in = [&](uint32_t index) __attribute__((always_inline)) { return hover_udp_room_in(now_s, index); };
  return table.rows ? table.choose_room({flow}, look_in) : no_record;
}
[[gnu::noinline]] int hover_udp_make(uint32_t now_s, int place, uint64_t flow, uint32_t port, uint32_t rank) {
  const UdpTable<KernelRows> table{.now_s = now_s};
  return table.rows ? table.make(place, {flow}, port, static_cast<UdpRecord::Rank>(rank)) : no_record;
}
[[gnu::noinline]] int hover_udp_index(uint32_t now_s, uint64_t id, int place) {
  if (const UdpTable<KernelRows> table{.now_s = now_s}; table.rows) table.index(id, place);
  return 0;
}
[[gnu::noinline]] int hover_udp_find_mark(uint32_t now_s, uint32_t stage, uint64_t flow, uint64_t id) {
  const UdpTable<KernelRows> table{.now_s = now_s};
  return table.rows ? static_cast<int>(table.find_mark(static_cast<MarkStage>(stage), {flow}, id)) : 0;
}
[[gnu::noinline]] int hover_udp_add_mark(uint32_t now_s, uint32_t stage, uint64_t flow, uint64_t id, uint32_t port) {
  if (const UdpTable<KernelRows> table{.now_s = now_s}; table.rows)
    table.add_mark(static_cast<MarkStage>(stage), {flow}, id, port);
  return 0;
}
[[gnu::noinline]] int hover_udp_forget_answers(uint64_t flow) {
  if (const UdpTable<KernelRows> table; table.rows) table.forget_answers({flow});
  return 0;
}

}  // extern "C"
// NOLINTEND(misc-definitions-in-headers)

// Check `rows` before it is used.
struct KernelTable : UdpTable<KernelRows> {
  HOVER_INLINE explicit KernelTable(uint32_t time_s) : UdpTable{.now_s = time_s} {}

  [[nodiscard]] HOVER_INLINE UdpPlace find(FlowHash flow) const { return hover_udp_find(now_s, flow.bits); }
  [[nodiscard]] HOVER_INLINE UdpPlace find_by_id(uint64_t id) const { return hover_udp_find_by_id(now_s, id); }
  [[nodiscard]] HOVER_INLINE UdpPlace find_room(FlowHash flow) const { return hover_udp_find_room(now_s, flow.bits); }
  [[nodiscard]] HOVER_INLINE UdpPlace make(UdpPlace place, FlowHash flow, uint8_t port, UdpRecord::Rank rank) const {
    return hover_udp_make(now_s, place, flow.bits, port, static_cast<uint32_t>(rank));
  }
  HOVER_INLINE void index(uint64_t id, UdpPlace place) const { hover_udp_index(now_s, id, place); }
  [[nodiscard]] HOVER_INLINE HandshakeMarks::Match find_mark(MarkStage stage, FlowHash flow, uint64_t id) const {
    return static_cast<HandshakeMarks::Match>(hover_udp_find_mark(now_s, static_cast<uint32_t>(stage), flow.bits, id));
  }
  HOVER_INLINE void add_mark(MarkStage stage, FlowHash flow, uint64_t id, uint8_t port) const {
    hover_udp_add_mark(now_s, static_cast<uint32_t>(stage), flow.bits, id, port);
  }
  HOVER_INLINE static void forget_answers(FlowHash flow) { hover_udp_forget_answers(flow.bits); }
};

}  // namespace hover
