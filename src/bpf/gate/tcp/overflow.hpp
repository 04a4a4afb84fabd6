// SPDX-License-Identifier: MIT OR GPL-2.0
// How the gate's programs reach the overflow. Only a flood's aftermath needs it, so they find its map only then, and in
// global functions, whose loops the verifier follows once. Only step.hpp may include this.
#pragma once

#include "bpf/gate/layout.hpp"
#include "bpf/interface.hpp"

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {

[[gnu::section(".maps")]] MappedValue hover_pushed_1;  // The next process takes it over.
[[gnu::section(".rodata")]] extern const volatile hover::GateConstants constants = {};

[[gnu::noinline]] int hover_recall_handshake(uint64_t name, uint32_t cookie, uint64_t now_ms) {
  auto* overflow = hover::only_value<hover::Overflow>(&hover_pushed_1);
  return overflow != nullptr ? static_cast<int>(overflow->recall(name, cookie, constants.rows, now_ms)) : 0;
}

[[gnu::noinline]] int hover_keep_handshake(uint64_t name, uint32_t cookie, uint64_t now_ms) {
  if (auto* overflow = hover::only_value<hover::Overflow>(&hover_pushed_1))
    overflow->row(name, constants.rows).keep(name, cookie, now_ms);
  return 0;
}

[[gnu::noinline]] int hover_erase_handshake(uint64_t name) {
  if (auto* overflow = hover::only_value<hover::Overflow>(&hover_pushed_1))
    overflow->row(name, constants.rows).erase(name);
  return 0;
}

}  // extern "C"
// NOLINTEND(misc-definitions-in-headers)

#ifdef __bpf__
namespace hover {

HOVER_INLINE Recall recall_in_overflow(const GateView& /*gate*/, uint64_t name, uint32_t cookie, uint64_t now_ms) {
  return static_cast<Recall>(hover_recall_handshake(name, cookie, now_ms));
}
HOVER_INLINE void keep_in_overflow(const GateView& /*gate*/, uint64_t name, uint32_t cookie, uint64_t now_ms) {
  hover_keep_handshake(name, cookie, now_ms);
}
HOVER_INLINE void erase_in_overflow(const GateView& /*gate*/, uint64_t name) { hover_erase_handshake(name); }

}  // namespace hover
#endif
