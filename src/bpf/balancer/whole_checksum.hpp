// How the XDP program adds up a whole segment. Both functions are global, so that the verifier checks each once.
#pragma once

#include "bpf/frame.hpp"

namespace hover {

inline constexpr uint32_t summed_at_once = 64;

// NOLINTBEGIN(misc-definitions-in-headers)

// The sum of the next few of the `left` bytes at `at` in the frame, or -1.
extern "C" [[gnu::noinline]] int hover_sum_piece(xdp_md* context, uint32_t at, uint32_t left) {
  alignas(8) uint8_t bytes[summed_at_once]{};
  uint64_t last = (left < summed_at_once ? left : summed_at_once) - 1;
  asm volatile("" : "+r"(last));  // Linux 6.1's verifier learns the size's bounds only from the remainder below.
  if (call<long>(BPF_FUNC_xdp_load_bytes, context, at, bytes, last % summed_at_once + 1) != 0) return -1;
  return static_cast<int>(add_words(0, bytes, summed_at_once));
}

// For a TCP segment whose checksum field holds its pseudo-header's sum: whether that is its true checksum all the same.
// The segment has `size` bytes, from `tcp_at` in the frame.
extern "C" [[gnu::noinline]] int hover_is_finished(xdp_md* context, uint32_t tcp_at, uint32_t size) {
  constexpr uint32_t longest = 9216;
  uint32_t sum = hover_sum_piece(context, tcp_at + 16, 2);  // The field stands in for the pseudo-header.
#pragma nounroll
  for (uint32_t done = 0; done < longest; done += summed_at_once) {
    if (done >= size) return checksum(sum) == 0 ? 1 : 0;
    const int piece = hover_sum_piece(context, tcp_at + done, size - done);
    if (piece < 0) break;
    sum += piece;
  }
  return 0;
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace hover
