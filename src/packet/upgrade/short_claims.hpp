// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/claim_key.hpp"

namespace hover::upgrade {

// A gate of 0.6.1 claims only 31 bits of a hash. A balancer files those under this key, and while it has any, it
// searches for each flow twice.
HOVER_INLINE ClaimKey short_key(FlowHash hash) {
  const uint32_t claim = Claim::exact(hash.high()).bits;
  return {uint64_t{claim} << 12 | (claim >> 6 & 0xfff)};
}

}  // namespace hover::upgrade
