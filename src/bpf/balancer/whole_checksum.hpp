// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "bpf/frame.hpp"
#include "packet/checksum.hpp"

// For a TCP segment whose checksum field equals its pseudo-header's sum: whether that is its true checksum all the
// same. The segment has `size` bytes, from `tcp_at` in the frame. This is global, so that the verifier checks its loop
// once.
extern "C" [[gnu::noinline]] int hover_is_finished(xdp_md* context, uint32_t tcp_at, uint32_t size) {
  using namespace hover;
  constexpr uint32_t piece = 64;
  constexpr uint32_t longest = 9216;
  uint32_t sum = 0;
#pragma GCC unroll 1
  for (uint32_t done = 0; done < longest; done += piece) {
    if (done >= size) return checksum(sum) == 0 ? 1 : 0;
    uint16_t words[piece / 2]{};
    const uint64_t count = bounded((size - done < piece ? size - done : piece) - 1, piece) + 1;
    if (call<long>(BPF_FUNC_xdp_load_bytes, context, tcp_at + done, words, count) != 0) return 0;
    for (const uint16_t word : words) sum += word;
    if (done == 0) sum += words[8];  // The field stands in for the pseudo-header.
  }
  return 0;
}
