// SPDX-License-Identifier: MIT OR GPL-2.0
// Reads a bare IP packet from the outside. The file builds upward: options, transports, IP versions, parse().
#pragma once

#include "packet/address.hpp"
#include "packet/drop.hpp"

namespace hover {

namespace protocol {
inline constexpr uint8_t hop_by_hop = 0, icmp = 1, ipv4 = 4, tcp = 6, udp = 17, ipv6 = 41, routing = 43, fragment = 44,
                         icmpv6 = 58, destination_options = 60;
}

namespace tcp {
inline constexpr uint8_t fin = 0x01, syn = 0x02, rst = 0x04, psh = 0x08, ack = 0x10, ece = 0x40, cwr = 0x80;
}

namespace tcp_option {
inline constexpr uint8_t end = 0, nop = 1, mss = 2, window_scale = 3, sack_permitted = 4, timestamp = 8, fast_open = 34;
}

enum class PacketKind : uint8_t {
  segment,   // TCP.
  too_big,   // ICMP about a TCP segment. Addresses and ports read as if the far end had sent it; `seq` is the quoted
             // one.
  fragment,  // Part of an IP packet. Only the addresses, `length` and `transport_at` are set.
  datagram,  // UDP, which only parse_udp() reads.
};

// What the headers say. Offsets count from the start of the IP header.
struct Packet {
  Address source;
  Address destination;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t seq = 0;
  uint32_t ack = 0;
  uint32_t timestamp = 0;
  uint32_t timestamp_echo = 0;
  uint16_t length = 0;        // Of the whole packet, without any padding after it.
  uint16_t transport_at = 0;  // In an IPv6 fragment, where the fragment header is.
  uint16_t payload_at = 0;
  uint16_t timestamp_at = 0;  // Of TSval; zero without the option.
  uint16_t window = 0;
  uint8_t flags = 0;
  PacketKind kind = PacketKind::segment;
  uint32_t called = 0;  // As in Flow. Whoever finds the packet's service sets it.

  [[nodiscard]] HOVER_INLINE bool has(uint8_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] HOVER_INLINE bool opens() const { return (flags & (tcp::syn | tcp::ack)) == tcp::syn; }
  [[nodiscard]] HOVER_INLINE Flow inbound_flow() const { return {source, source_port, destination_port, called}; }
  [[nodiscard]] HOVER_INLINE Flow outbound_flow() const { return {destination, destination_port, source_port, called}; }
  [[nodiscard]] HOVER_INLINE uint32_t echo_at() const { return timestamp_at + 4U; }
  [[nodiscard]] HOVER_INLINE uint32_t payload_size() const { return length - payload_at; }
  [[nodiscard]] HOVER_INLINE uint32_t end_seq() const {
    return seq + payload_size() + (has(tcp::syn) ? 1 : 0) + (has(tcp::fin) ? 1 : 0);
  }
};

// Where to look for a timestamp.
enum class Seek : uint8_t {
  everywhere,
  except_in_syns,
  usual_place,  // For a caller that has seen it there. The search is then left out, which spares the BPF verifier.
};

namespace detail {

inline constexpr int max_extension_headers = 6;

inline constexpr uint32_t timestamp_size = 10;
inline constexpr uint32_t last_timestamp_at = 40 - timestamp_size;  // Among the options.
inline constexpr uint16_t timestamp_head = tcp_option::timestamp << 8 | timestamp_size;
// Nearly every segment has the layout that RFC 7323 suggests in its appendix A: two NOPs, then the option.
inline constexpr uint32_t usual_timestamp_head = tcp_option::nop << 24 | tcp_option::nop << 16 | timestamp_head;

// 1 or 0, by arithmetic that the compiler cannot turn back into a branch.
HOVER_INLINE uint32_t is_zero(uint32_t value) {
  uint64_t less_one = uint64_t{value} - 1;
  asm("" : "+r"(less_one));
  return less_one >> 63;
}

// Where the walk through `size` bytes of options stops: at a timestamp, if there is one before any malformed option.
// It visits every byte and never branches on one. Linux 6.1's verifier would follow each mix of options, and give up.
HOVER_INLINE uint32_t seek_timestamp(const uint8_t* options, uint32_t size, const uint8_t* end) {
  uint32_t next = 0;
  for (uint32_t at = 0; at < last_timestamp_at && at + timestamp_size < size && options + at + 2 <= end; ++at) {
    const uint32_t kind = options[at];
    const uint32_t length = options[at + 1];
    const uint32_t is_nop = is_zero(kind ^ tcp_option::nop);
    const uint32_t stops = is_zero(kind) | is_zero(length / 2) | is_zero((kind << 8 | length) ^ timestamp_head);
    next += is_zero(next ^ at) * (is_nop + is_zero(is_nop | stops) * length);
  }
  return next;
}

HOVER_INLINE void parse_timestamp(const uint8_t* header, const uint8_t* end, Packet& packet, Seek seek) {
  const uint32_t size = packet.payload_at - packet.transport_at - 20;
  const auto found = [&](const uint8_t* option) __attribute__((always_inline)) {
    packet.timestamp_at = packet.transport_at + (option - header) + 2;
    packet.timestamp = load32(option + 2);
    packet.timestamp_echo = load32(option + 6);
  };
  if (size >= 12 && header + 32 <= end && load32(header + 20) == usual_timestamp_head) return found(header + 22);
  if (size < timestamp_size || seek == Seek::usual_place) return;
  uint64_t at = seek_timestamp(header + 20, size, end);
  asm("" : "+r"(at));
  if (at > last_timestamp_at || at + timestamp_size > size) return;
  const uint8_t* option = header + 20 + at;
  if (option + timestamp_size <= end && load16(option) == timestamp_head) found(option);
}

HOVER_INLINE Drop parse_tcp(const uint8_t* header, const uint8_t* end, Packet& packet, Seek seek) {
  if (header + 20 > end || packet.transport_at + 20 > packet.length) return Drop::truncated;
  const uint32_t header_size = (header[12] >> 4) * 4;
  if (header_size < 20) return Drop::bad_tcp_header;
  if (packet.transport_at + header_size > packet.length) return Drop::truncated;
  packet.source_port = load16(header);
  packet.destination_port = load16(header + 2);
  packet.seq = load32(header + 4);
  packet.ack = load32(header + 8);
  packet.flags = header[13];
  packet.window = load16(header + 14);
  packet.payload_at = packet.transport_at + header_size;
  if (packet.has(tcp::syn) ? packet.has(tcp::rst | tcp::fin) : !packet.has(tcp::ack | tcp::rst)) {
    return Drop::bad_tcp_header;
  }
  if (seek == Seek::everywhere || !packet.opens()) parse_timestamp(header, end, packet, seek);
  return Drop::none;
}

// An ICMP error quotes the IP header and at least eight bytes of TCP: the ports and the sequence number.
HOVER_INLINE Drop parse_too_big(const uint8_t* icmp, const uint8_t* end, Packet& packet,
                                uint8_t about = protocol::tcp) {
  const uint8_t* quoted = icmp + 8;
  if (quoted + 20 > end) return Drop::truncated;
  uint32_t quoted_header_size = 40;
  Address sender;
  if (packet.destination.is_ipv4()) {
    if (icmp[0] != 3 || icmp[1] != 4 || quoted[9] != about) return Drop::not_tcp;
    quoted_header_size = (quoted[0] & 0x0f) * 4;
    sender = Address::from_ipv4(quoted + 12);
    packet.source = Address::from_ipv4(quoted + 16);
  } else {
    if (icmp[0] != 2 || quoted[6] != about) return Drop::not_tcp;
    if (quoted + 40 > end) return Drop::truncated;
    sender = Address::from_ipv6(quoted + 8);
    packet.source = Address::from_ipv6(quoted + 24);
    if (packet.source.is_ipv4()) return Drop::bad_ip_header;
  }
  if (quoted_header_size < 20 || sender != packet.destination) return Drop::bad_ip_header;
  const uint8_t* header = quoted + quoted_header_size;
  if (header + 8 > end || packet.transport_at + 8 + quoted_header_size + 8 > packet.length) return Drop::truncated;
  packet.kind = PacketKind::too_big;
  packet.destination_port = load16(header);
  packet.source_port = load16(header + 2);
  packet.seq = load32(header + 4);
  packet.payload_at = packet.length;
  return Drop::none;
}

// What follows the IP headers, and where.
struct Transport {
  uint8_t protocol = 0;  // protocol::fragment for a fragment, and protocol::icmp for either family's ICMP.
  uint32_t at = 0;
};

HOVER_INLINE Drop parse_ipv4(const uint8_t* begin, Packet& packet, Transport& transport) {
  transport.at = (begin[0] & 0x0f) * 4;
  packet.length = load16(begin + 2);
  if (transport.at < 20 || packet.length < transport.at) return Drop::bad_ip_header;
  packet.source = Address::from_ipv4(begin + 12);
  packet.destination = Address::from_ipv4(begin + 16);
  if (begin[9] != protocol::tcp && begin[9] != protocol::icmp) return Drop::not_tcp;
  transport.protocol = (load16(begin + 6) & 0x3fff) != 0 ? protocol::fragment : begin[9];
  return Drop::none;
}

HOVER_INLINE Drop parse_ipv6(const uint8_t* begin, const uint8_t* end, Packet& packet, Transport& transport) {
  if (begin + 40 > end) return Drop::truncated;
  const uint32_t length = 40U + load16(begin + 4);
  packet.source = Address::from_ipv6(begin + 8);
  packet.destination = Address::from_ipv6(begin + 24);
  if (length > 0xffff || packet.source.is_ipv4() || packet.destination.is_ipv4()) return Drop::bad_ip_header;
  packet.length = length;
  transport.protocol = begin[6];
  transport.at = 40;
  for (int skipped = 0; transport.protocol == protocol::hop_by_hop || transport.protocol == protocol::routing ||
                        transport.protocol == protocol::destination_options;
       ++skipped) {
    if (skipped == max_extension_headers) return Drop::bad_ip_header;
    const uint8_t* header = begin + transport.at;
    if (header + 8 > end) return Drop::truncated;
    // A routing header with segments left would have a backend send the packet on (RFC 5095).
    if (transport.protocol == protocol::routing && header[3] != 0) return Drop::bad_ip_header;
    transport.protocol = header[0];
    transport.at += (header[1] + 1) * 8;
  }
  if (transport.at + 8 > length) return Drop::truncated;
  if (transport.protocol == protocol::icmp) return Drop::not_tcp;
  if (transport.protocol == protocol::icmpv6) transport.protocol = protocol::icmp;
  return Drop::none;
}

}  // namespace detail

// As parse(), for `size` bytes of which only [begin, end) are in reach.
[[nodiscard]] HOVER_INLINE Drop parse_headers(const uint8_t* begin, const uint8_t* end, int64_t size, Packet& packet,
                                              Seek seek) {
  if (begin + 20 > end) return Drop::truncated;
  detail::Transport transport;
  Drop fault = Drop::bad_ip_header;
  if (begin[0] >> 4 == 4) fault = detail::parse_ipv4(begin, packet, transport);
  if (begin[0] >> 4 == 6) fault = detail::parse_ipv6(begin, end, packet, transport);
  if (fault != Drop::none) return fault;
  if (packet.length > size) return Drop::truncated;

  packet.transport_at = transport.at;
  switch (transport.protocol) {
    case protocol::tcp:
      return detail::parse_tcp(begin + transport.at, end, packet, seek);
    case protocol::icmp:
      return detail::parse_too_big(begin + transport.at, end, packet);
    case protocol::fragment:
      packet.kind = PacketKind::fragment;
      return Drop::none;
    default:
      return Drop::not_tcp;
  }
}

// Fills a default-constructed `packet` from [begin, end), or says why not. Checksums are left to the endpoints.
[[nodiscard]] HOVER_INLINE Drop parse(const uint8_t* begin, const uint8_t* end, Packet& packet,
                                      Seek seek = Seek::everywhere) {
  return parse_headers(begin, end, end - begin, packet, seek);
}

// As parse(), and the packet must be for the service. A SYN has no stamp, so a flood's options are not searched.
[[nodiscard]] HOVER_INLINE Drop parse_inbound(const Service& service, const uint8_t* begin, const uint8_t* end,
                                              Packet& packet) {
  if (const Drop fault = parse(begin, end, packet, Seek::except_in_syns); fault != Drop::none) return fault;
  const bool ours = service.has_address(packet.destination) &&
                    (packet.kind == PacketKind::fragment || service.has_port(packet.destination_port));
  return ours ? Drop::none : Drop::not_service;
}

}  // namespace hover
