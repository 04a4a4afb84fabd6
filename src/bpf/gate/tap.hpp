// SPDX-License-Identifier: MIT OR GPL-2.0
// Shows each reply to packet/tap.hpp.
#pragma once

#include "bpf/gate/step.hpp"
#include "packet/tap.hpp"

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
[[gnu::section(".maps")]] MappedValue tap_map;
}

namespace hover {

extern "C" [[gnu::noinline]] int hover_tap_reply(__sk_buff* buffer) {
  auto* tap = only_value<Tap>(&tap_map);
  const Frame frame(buffer);
  if (tap == nullptr || !tap->wants(Tap::Way::to_client, frame.begin + ethernet_size, frame.end)) return 0;
  const uint64_t length = buffer->len - ethernet_size;
  tap->ring.add({call<uint64_t>(BPF_FUNC_ktime_get_boot_ns), length}, length,
                [&](uint8_t* to, uint64_t size) __attribute__((always_inline)) {
                  call<long>(BPF_FUNC_skb_load_bytes, buffer, ethernet_size, to, size);
                });
  return 0;
}
// NOLINTEND(misc-definitions-in-headers)

// The frame holds the bare reply, as the client will get it.
HOVER_INLINE void tap_reply(__sk_buff* buffer) {
  if (const auto* tap = only_value<Tap>(&tap_map); tap != nullptr && tap->is_open.get() != 0) [[unlikely]]
    hover_tap_reply(buffer);
}

}  // namespace hover
