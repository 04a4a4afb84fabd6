// SPDX-License-Identifier: MIT OR GPL-2.0
// The little of the kernel's BPF interface that our programs need. libbpf's own header does not compile as C++.
#pragma once

#include <linux/bpf.h>

#include "packet/bytes.hpp"

// An array of one value that the loader sizes and maps. libbpf reads a map's definition from the sizes of the arrays
// that its fields point to.
struct PlainMappedValue {
  int (*type)[BPF_MAP_TYPE_ARRAY];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[1];
  int (*max_entries)[1];
  int (*map_flags)[BPF_F_MMAPABLE];
};

// A slot for another map. The process makes such a map only when it has something to put there.
struct ReplaceableValue {
  int (*type)[BPF_MAP_TYPE_ARRAY_OF_MAPS];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[sizeof(uint32_t)];
  int (*max_entries)[1];
};

// One value for each CPU, which the loader sizes.
struct PlainPerCpuValue {
  int (*type)[BPF_MAP_TYPE_PERCPU_ARRAY];
  int (*key_size)[sizeof(uint32_t)];
  int (*value_size)[1];
  int (*max_entries)[1];
};

// Records for the process, in a ring that the loader sizes.
struct PlainRingBuffer {
  int (*type)[BPF_MAP_TYPE_RINGBUF];
  int (*max_entries)[4096];
};

// A word that the kernel keeps with each socket that is given one, and frees with it.
struct SocketWord {
  int (*type)[BPF_MAP_TYPE_SK_STORAGE];
  int (*map_flags)[BPF_F_NO_PREALLOC];
  int* key;
  uint32_t* value;
};

// Linux 6.12 refuses an object whose type information has a name with angle brackets.
#ifdef __bpf__
#define HOVER_NAMELESS [[gnu::nodebug]]
#else
#define HOVER_NAMELESS
#endif

// The gate's programs are compiled a second time, to serve all of a node's endpoints (bpf/slots.hpp).
// There, a map that is a backend's own is an array of such maps, with one in each endpoint's slot. Reach it by own().
#ifdef HOVER_ENDPOINTS
struct SlotMaps;
template <typename Map>
using Own HOVER_NAMELESS = SlotMaps;
#else
template <typename Map>
using Own HOVER_NAMELESS = Map;
#endif

using MappedValue = Own<PlainMappedValue>;
using PerCpuValue = Own<PlainPerCpuValue>;
using RingBuffer = Own<PlainRingBuffer>;

namespace hover {

// The kernel's helpers are called through pointers whose values are their numbers.
template <typename Result, typename... Args>
HOVER_INLINE Result call(bpf_func_id helper, Args... args) {
  return reinterpret_cast<Result (*)(Args...)>(helper)(args...);
}

template <typename Value>
HOVER_INLINE Value* only_value(void* map) {
  const uint32_t key = 0;
  return call<Value*>(BPF_FUNC_map_lookup_elem, map, &key);
}

// Null only if an endpoint has gone.
HOVER_INLINE void* own(void* map) { return map; }

// A frame's bounds. Moving its head voids them.
struct Frame {
  template <typename Context>
  HOVER_INLINE explicit Frame(const Context* context)
      : begin(reinterpret_cast<uint8_t*>(uint64_t{context->data})),
        end(reinterpret_cast<uint8_t*>(uint64_t{context->data_end})) {}

  uint8_t* begin;
  uint8_t* end;
};

}  // namespace hover

#ifdef HOVER_ENDPOINTS
#include "bpf/slots.hpp"
#else
namespace hover {
inline constexpr bool serves_endpoints = false;
}
// Defines one of the gate's filters.
#define HOVER_PROGRAM(name) extern "C" [[gnu::section("tc")]] int name(__sk_buff* buffer)
#endif
