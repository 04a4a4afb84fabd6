// SPDX-License-Identifier: MIT OR GPL-2.0
// What floating.bpf.cpp and its loader agree on.
#pragma once

#include "packet/hash.hpp"

namespace hover {

inline constexpr uint32_t most_floating_addresses = 8'192;

HOVER_INLINE uint64_t floating_key(const Address& address) { return remix(remix(address.head) ^ address.tail); }

}  // namespace hover
