// SPDX-License-Identifier: MIT OR GPL-2.0
// Reads the IP packets that parse() refuses as not TCP's.
#pragma once

#include "packet/parse.hpp"

namespace hover {

inline constexpr uint32_t udp_header_size = 8;
inline constexpr uint32_t udp_checksum_at = 6;

// Whether an IP header of at least 20 bytes names UDP itself. An error or an IPv6 fragment does not.
HOVER_INLINE bool names_udp(const uint8_t* ip) { return ip[ip[0] >> 4 == 4 ? 9 : 6] == protocol::udp; }

// Fills a default-constructed `packet` from `size` bytes, of which [begin, end) are in reach. Returns false unless they
// are a sound UDP datagram, a fragment of one, or an ICMP "too big" about one. IPv6 may have no other extension header.
//
// A first fragment has its ports and `payload_at` set, and any fragment has its identification in `seq`.
[[nodiscard]] HOVER_INLINE bool parse_udp(const uint8_t* begin, const uint8_t* end, int64_t size, Packet& packet) {
  if (begin + 20 > end) return false;
  uint64_t udp_at = 40;
  uint8_t next = 0;
  bool is_first = true;
  packet.kind = PacketKind::datagram;
  if (begin[0] >> 4 == 4) {
    udp_at = (begin[0] & 0x0f) * 4;
    next = begin[9];
    packet.source = Address::from_ipv4(begin + 12);
    packet.destination = Address::from_ipv4(begin + 16);
    packet.length = load16(begin + 2);
    packet.transport_at = udp_at;
    if ((load16(begin + 6) & 0x3fff) != 0) {
      packet.kind = PacketKind::fragment;
      packet.seq = load16(begin + 4);
      is_first = (load16(begin + 6) & 0x1fff) == 0;
    }
  } else {
    if (begin + 48 > end || begin[0] >> 4 != 6 || load16(begin + 4) > 0xffff - 40) return false;
    next = begin[6];
    packet.source = Address::from_ipv6(begin + 8);
    packet.destination = Address::from_ipv6(begin + 24);
    packet.length = 40 + load16(begin + 4);
    packet.transport_at = 40;
    if (packet.source.is_ipv4() || packet.destination.is_ipv4() || next == protocol::icmp) return false;
    if (next == protocol::icmpv6) next = protocol::icmp;
    if (next == protocol::fragment) {
      packet.kind = PacketKind::fragment;
      packet.seq = load32(begin + 44);
      is_first = (load16(begin + 42) & 0xfff8) == 0;
      next = begin[40];
      udp_at = 48;
    }
  }
  if (udp_at < 20 || packet.length > size || packet.length < udp_at) return false;
  const uint8_t* header = begin + udp_at;
  if (next != protocol::udp) [[unlikely]] {
    return next == protocol::icmp && packet.kind == PacketKind::datagram &&
           detail::parse_too_big(header, end, packet, protocol::udp) == Drop::none;
  }
  if (!is_first) return true;
  if (header + udp_header_size > end || udp_at + udp_header_size > packet.length) return false;
  packet.source_port = load16(header);
  packet.destination_port = load16(header + 2);
  packet.payload_at = udp_at + udp_header_size;
  return true;
}

}  // namespace hover
