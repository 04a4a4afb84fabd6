// SPDX-License-Identifier: MIT OR GPL-2.0
// The Internet checksum (RFC 1071) and its incremental update (RFC 1624).
#pragma once

#include "packet/bytes.hpp"

namespace hover {

// The first fold can carry again, so it takes two.
HOVER_INLINE uint16_t fold(uint32_t sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(sum + (sum >> 16));
}

// Adds up to 64 KiB of bytes to a sum of 16-bit words.
HOVER_INLINE uint32_t add_words(uint32_t sum, const uint8_t* bytes, uint32_t size) {
  for (uint32_t i = 0; i + 1 < size; i += 2) sum += load16(bytes + i);
  if (size % 2 != 0) sum += bytes[size - 1] << 8;
  return sum;
}

HOVER_INLINE uint16_t checksum(uint32_t sum) { return ~fold(sum); }

// Fills in the checksum of an IPv4 header of `size` bytes.
HOVER_INLINE void seal_ipv4_header(uint8_t* header, uint32_t size) {
  store16(header + 10, 0);
  store16(header + 10, checksum(add_words(0, header, size)));
}

// What a checksum becomes when four of the bytes that it covers change, at an even offset.
HOVER_INLINE uint16_t with_word_replaced(uint16_t old, uint32_t from, uint32_t to) {
  return checksum((old ^ 0xffffU) + (~from >> 16) + (~from & 0xffff) + (to >> 16) + (to & 0xffff));
}

// Overwrites `size` bytes at any offset in a TCP header, and corrects its checksum.
inline void rewrite_tcp(uint8_t* tcp, uint32_t offset, const uint8_t* bytes, uint32_t size) {
  uint16_t sum = load16(tcp + 16);
  for (uint32_t at = offset; at < offset + size; ++at) {
    const int shift = at % 2 == 0 ? 8 : 0;
    sum = with_word_replaced(sum, tcp[at] << shift, bytes[at - offset] << shift);
    tcp[at] = bytes[at - offset];
  }
  store16(tcp + 16, sum);
}

}  // namespace hover
