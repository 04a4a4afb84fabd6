// SPDX-License-Identifier: MIT OR GPL-2.0
// A loop that the kernel counts. The verifier follows a plain loop through every turn that it could take, but this one
// only until nothing new comes of it. Each turn costs a call, so it is for long loops that few packets reach.
// Use it only where few paths lead in, since the verifier merges fewer paths around such a loop.
#pragma once

#include "packet/bytes.hpp"

// The kernel's bpf_iter_num, which Debian 12's headers lack.
struct KernelCounter {
  uint64_t opaque;
};

extern "C" {
[[gnu::section(".ksyms")]] int bpf_iter_num_new(KernelCounter*, int, int);
[[gnu::section(".ksyms")]] int* bpf_iter_num_next(KernelCounter*);
[[gnu::section(".ksyms")]] void bpf_iter_num_destroy(KernelCounter*);
}

namespace hover {

// Calls `test(index)` for each index below `count`, until one passes. Returns whether one did.
HOVER_INLINE bool any_index(uint32_t count, auto test) {
  KernelCounter counter;
  bpf_iter_num_new(&counter, 0, static_cast<int>(count));
  const int* index = nullptr;
  while ((index = bpf_iter_num_next(&counter)) != nullptr && !test(static_cast<uint32_t>(*index))) {
  }
  const bool passed = index != nullptr;
  bpf_iter_num_destroy(&counter);
  return passed;
}

}  // namespace hover
