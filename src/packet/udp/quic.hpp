// SPDX-License-Identifier: MIT OR GPL-2.0
// What can be read of a QUIC packet without its keys (RFC 8999, RFC 9000 and RFC 9369). Only a datagram's first packet
// is read, since all that are coalesced with it have the same connection ID.
#pragma once

#include "packet/hash.hpp"

namespace hover {

// The bytes of its connection IDs in which a server writes its own number, as with QUIC-LB's plain form.
struct IdField {
  uint8_t at = 0;
  uint8_t bytes = 0;  // Zero if servers write none.

  bool operator==(const IdField&) const = default;
};

// A connection ID, with whatever follows it.
struct IdBytes {
  static constexpr uint32_t longest = 20;
  // A shorter ID tells too few connections apart, and counts as none.
  static constexpr uint32_t shortest = 4;
  // One of this length is evidence by itself. Four bytes match another backend's ID once in some hundreds.
  static constexpr uint32_t least_sure = 8;

  uint64_t words[3] = {};

  HOVER_INLINE static IdBytes at(const uint8_t* bytes) {
    return {{load<uint64_t>(bytes), load<uint64_t>(bytes + 8), load<uint32_t>(bytes + 16)}};
  }

  // The keyed hash of the first `length` bytes, which gates claim as they do a flow's. Zero for an ID that is none.
  // No outsider sees a hash, so a few multiplications are enough.
  [[nodiscard]] HOVER_INLINE uint64_t hash(const FlowKey& key, uint32_t length) const {
    if (length < shortest || length > longest) return 0;
    uint64_t bits = key.first + length;
    for (uint32_t place = 0; place < 3; ++place) {
      const uint32_t left = length - 8 * place;
      bits = remix(bits ^ (left < 8 ? words[place] & ((uint64_t{1} << 8 * left) - 1) : words[place])) + key.second;
      if (left <= 8) break;
    }
    return bits | 1;
  }

  // Likewise for the server's number alone.
  [[nodiscard]] HOVER_INLINE uint64_t hash(const FlowKey& key, IdField field) const {
    if (field.bytes == 0) return 0;
    const uint64_t chosen = ((uint64_t{1} << field.bytes % 32) - 1) << field.at % 32;  // A bit for each byte.
    uint64_t bits = key.first;
    for (uint32_t place = 0; place < 3; ++place) {
      const uint64_t spread = (chosen >> 8 * place & 0xff) * 0x0101'0101'0101'0101 & 0x8040'2010'0804'0201;
      const uint64_t mask = ((spread + 0x7f7f'7f7f'7f7f'7f7f) >> 7 & 0x0101'0101'0101'0101) * 0xff;
      bits = remix(bits ^ (words[place] & mask)) + key.second;
    }
    return bits | 1;
  }
};

enum class QuicKind : uint8_t {
  invalid,  // Too short to be QUIC, or a version negotiation.
  one_rtt,  // It has a short header, which does not say how long its ID is.
  handshake,
  initial,  // Also 0-RTT, and any long header of an unknown version. It may be a connection's first packet.
  retry,
};

struct QuicHeader {
  static constexpr uint32_t longest = 7 + 2 * IdBytes::longest;  // As far as it is read.

  IdBytes id;  // The server's, or in a client's first packets one that the client made up.
  uint8_t id_length = 0;
  QuicKind kind = QuicKind::invalid;

  [[nodiscard]] HOVER_INLINE bool opens() const { return kind == QuicKind::initial; }
  // For a server whose IDs have `usual_length`.
  [[nodiscard]] HOVER_INLINE uint32_t length_or(uint32_t usual_length) const {
    return kind == QuicKind::one_rtt ? usual_length : id_length;
  }
};

enum class QuicSender : uint8_t { client, server };

// Header protection samples 20 bytes after the IDs, so in any real packet IdBytes are there to read. The fixed bit is
// not checked, since clients may clear it (RFC 9287).
template <QuicSender sender>
HOVER_INLINE QuicHeader parse_quic(const uint8_t* begin, const uint8_t* end) {
  constexpr uint32_t version_1 = 1;
  constexpr uint32_t version_2 = 0x6b3343cf;
  if (begin + 1 + IdBytes::longest > end) return {};
  if ((begin[0] & 0x80) == 0) [[likely]]
    return {sender == QuicSender::client ? IdBytes::at(begin + 1) : IdBytes{}, 0, QuicKind::one_rtt};

  const uint32_t version = load32(begin + 1);
  const uint64_t first_length = begin[5];
  if (version == 0 || first_length > IdBytes::longest) return {};
  const uint8_t* length = sender == QuicSender::client ? begin + 5 : begin + 6 + first_length;
  if (length + 1 + IdBytes::longest > end) return {};
  QuicHeader header{IdBytes::at(length + 1), *length, QuicKind::initial};
  if (version != version_1 && version != version_2) return header;
  const uint32_t type = ((begin[0] >> 4) - (version == version_2 ? 1 : 0)) % 4U;
  if (type == 2) header.kind = QuicKind::handshake;
  if (type == 3) header.kind = sender == QuicSender::server ? QuicKind::retry : QuicKind::invalid;
  return header;
}

}  // namespace hover
