// SPDX-License-Identifier: MIT OR GPL-2.0
// Congestion marks at a tunnel's end (RFC 6040, section 4.2).
#pragma once

#include "packet/checksum.hpp"

namespace hover {

enum class Ecn : uint8_t { not_ect, ect1, ect0, ce };

HOVER_INLINE Ecn ecn_in(uint8_t type_of_service) { return static_cast<Ecn>(type_of_service & 3); }

HOVER_INLINE bool may_change_inner(Ecn outer) { return outer == Ecn::ce || outer == Ecn::ect1; }

// Gives the IP packet at `ip` the mark that its tunnel's header had. Returns false if the packet must be dropped, which
// is the only sign of congestion that a sender without ECN understands.
[[nodiscard]] HOVER_INLINE bool inherit_ecn(Ecn outer, uint8_t* ip, const uint8_t* end) {
  if (!may_change_inner(outer) || ip + 20 > end) return true;
  const bool ipv4 = ip[0] >> 4 == 4;
  const int shift = ipv4 ? 16 : 20;
  const uint32_t word = load32(ip);
  const Ecn inner = ecn_in(word >> shift);
  if (inner == Ecn::not_ect) return outer != Ecn::ce;
  if (inner == Ecn::ce) return true;
  const uint32_t marked = (word & ~(3U << shift)) | static_cast<uint32_t>(outer) << shift;
  store32(ip, marked);
  if (ipv4) store16(ip + 10, with_word_replaced(load16(ip + 10), word, marked));
  return true;
}

}  // namespace hover
