// SPDX-License-Identifier: MIT OR GPL-2.0
// One loaded copy of the gate's programs serves all of a node's endpoints. Each endpoint's namespace has a slot, which
// holds its own maps. A program enters the slot before it does anything else (journal/endpoints/slots.md).
// It is the second half of bpf/interface.hpp, which alone may include it.
#pragma once

#include "packet/shared.hpp"

namespace hover {
inline constexpr uint32_t slot_count = 1024;
}

// The loader gives it a model of the maps within.
struct SlotMaps {
  int (*type)[BPF_MAP_TYPE_ARRAY_OF_MAPS];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(uint32_t)];
  int (*max_entries)[hover::slot_count];
};

// By the namespace's cookie.
struct Slots {
  int (*type)[BPF_MAP_TYPE_HASH];
  int (*key_size)[sizeof(uint64_t)];
  int (*value_size)[sizeof(uint32_t)];
  int (*max_entries)[hover::slot_count];
};

// The slot that a core is in, or zero, which is no endpoint's.
struct CurrentSlot {
  int (*type)[BPF_MAP_TYPE_PERCPU_ARRAY];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(uint32_t)];
  int (*max_entries)[1];
};

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
[[gnu::section(".maps")]] Slots hover_slots_1;
[[gnu::section(".maps")]] CurrentSlot slot_map;
}
// NOLINTEND(misc-definitions-in-headers)

namespace hover {

inline constexpr bool serves_endpoints = true;

HOVER_INLINE void* own(SlotMaps* maps) {
  const auto* slot = only_value<uint32_t>(&slot_map);
  return slot != nullptr ? call<void*>(BPF_FUNC_map_lookup_elem, maps, slot) : nullptr;
}

template <typename Value>
HOVER_INLINE Value* only_value(SlotMaps* maps) {
  void* map = own(maps);
  return map != nullptr ? only_value<Value>(map) : nullptr;
}

enum class Entry : uint8_t {
  no_slot,
  entered,
  busy,  // A real-time kernel may begin a second program on the core before the first is done.
};

HOVER_INLINE Entry enter_slot(uint64_t namespace_cookie) {
  auto* current = only_value<Shared<uint32_t>>(&slot_map);
  const auto* slot = call<uint32_t*>(BPF_FUNC_map_lookup_elem, &hover_slots_1, &namespace_cookie);
  if (current == nullptr || slot == nullptr) return Entry::no_slot;
  return current->replace(0, *slot) ? Entry::entered : Entry::busy;
}

HOVER_INLINE void leave_slot() {
  if (auto* current = only_value<Shared<uint32_t>>(&slot_map)) current->set(0);
}

}  // namespace hover

// Global functions, so that their stacks are not added to their callers'. The first returns an Entry.
extern "C" int hover_enter_slot(__sk_buff* buffer);
extern "C" int hover_leave_slot(__sk_buff* buffer, int action);
extern "C" int hover_target_of(uint32_t port);

#define HOVER_PROGRAM(name)                                                 \
  HOVER_INLINE int name##_body(__sk_buff* buffer);                          \
  extern "C" [[gnu::section("tc")]] int name(__sk_buff* buffer) {           \
    const auto entry = static_cast<hover::Entry>(hover_enter_slot(buffer)); \
    if (entry == hover::Entry::no_slot) return TC_ACT_UNSPEC;               \
    if (entry != hover::Entry::entered) return TC_ACT_SHOT;                 \
    return hover_leave_slot(buffer, name##_body(buffer));                   \
  }                                                                         \
  HOVER_INLINE int name##_body(__sk_buff* buffer)
