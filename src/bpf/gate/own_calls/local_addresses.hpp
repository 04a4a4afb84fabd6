// SPDX-License-Identifier: MIT OR GPL-2.0
// What the programs and their loader agree on about a map of the services' addresses that the host holds.
#pragma once

#include "packet/hash.hpp"

namespace hover {

HOVER_INLINE uint64_t local_key(const Address& address) { return remix(remix(address.head) ^ address.tail); }

}  // namespace hover
