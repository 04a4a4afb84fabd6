// SPDX-License-Identifier: MIT OR GPL-2.0
// How a BPF program reads the kernel's own types. It declares only the fields that it reads, and libbpf finds each by
// name in the running kernel.
#pragma once

#include "bpf/interface.hpp"

// C++ ignores the attribute that does this for a whole type. The index of these files is compiled for the host.
#ifdef __bpf__
#define HOVER_FIELD(field) __builtin_preserve_access_index(field)
#define HOVER_FIELD_INFO(field, what) __builtin_preserve_field_info(field, what)
#define HOVER_TYPE_ID(value) __builtin_btf_type_id(value, 1)
#else
#define HOVER_FIELD(field) (field)
#define HOVER_FIELD_INFO(field, what) \
  uint32_t { what }
#define HOVER_TYPE_ID(value) sizeof(value)
#endif

#define HOVER_HAS(field) (HOVER_FIELD_INFO(field, BPF_CORE_FIELD_EXISTS) != 0)

extern "C" [[gnu::section(".ksyms")]] void* bpf_rdonly_cast(const void*, uint32_t);

namespace hover::detail {

// The struct that has `field` at `offset`. The kernel makes reading it safe, whatever is there.
template <typename Struct>
HOVER_INLINE const Struct* struct_around(const void* field, uint32_t offset = 0) {
  const Struct* const type = nullptr;
  return static_cast<const Struct*>(bpf_rdonly_cast(static_cast<const uint8_t*>(field) - offset, HOVER_TYPE_ID(*type)));
}

}  // namespace hover::detail
