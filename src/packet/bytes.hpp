// SPDX-License-Identifier: MIT OR GPL-2.0
// Everything in packet/ is freestanding, so that the same source compiles for user space and for XDP.
#pragma once

#include <stdint.h>  // NOLINT(modernize-deprecated-headers): there is no C++ library for BPF

// BPF functions cannot take references to the caller's stack unless they are inlined.
#define HOVER_INLINE [[gnu::always_inline]] inline

namespace hover {

static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__);

// The BPF compiler splits an unaligned access into bytes, though the kernel runs it whole on x86 and Arm.
template <typename T>
#ifdef __bpf__
inline constexpr int access_alignment = alignof(T);
#else
inline constexpr int access_alignment = 1;
#endif

// Unaligned access in the machine's own order.
template <typename T>
HOVER_INLINE T load(const uint8_t* at) {
  using Unaligned [[gnu::aligned(access_alignment<T>), gnu::may_alias]] = T;
  return *reinterpret_cast<const Unaligned*>(at);
}

template <typename T>
HOVER_INLINE void store(uint8_t* at, T value) {
  using Unaligned [[gnu::aligned(access_alignment<T>), gnu::may_alias]] = T;
  *reinterpret_cast<Unaligned*>(at) = value;
}

// Unaligned access in network order.
HOVER_INLINE uint16_t load16(const uint8_t* at) { return __builtin_bswap16(load<uint16_t>(at)); }
HOVER_INLINE uint32_t load32(const uint8_t* at) { return __builtin_bswap32(load<uint32_t>(at)); }
HOVER_INLINE void store16(uint8_t* at, uint16_t value) { store(at, __builtin_bswap16(value)); }
HOVER_INLINE void store32(uint8_t* at, uint32_t value) { store(at, __builtin_bswap32(value)); }

// Maps 32 uniform bits onto [0, size) without a division, keeping their order.
HOVER_INLINE uint32_t scale(uint32_t bits, uint32_t size) { return (uint64_t{bits} * size) >> 32; }

// Whether `position` lies in [first, last] on TCP's 32-bit circle.
HOVER_INLINE bool between(uint32_t first, uint32_t position, uint32_t last) { return position - first <= last - first; }

// Whether `position` is later than `other` on TCP's 32-bit circle.
HOVER_INLINE bool after(uint32_t position, uint32_t other) { return static_cast<int32_t>(position - other) > 0; }

}  // namespace hover
