// SPDX-License-Identifier: MIT OR GPL-2.0
#pragma once

#include "packet/checksum.hpp"
#include "packet/parse.hpp"

namespace hover {

// The ICMP error that tells a segment's sender that only `room` bytes fit (RFC 1191, RFC 4443). It comes as if from the
// segment's destination, and quotes as much as TCP reads: the addresses, the ports and the sequence number.
class TooBig {
 public:
  static constexpr uint32_t max_size = 40 + 8 + 40 + 8;

  HOVER_INLINE TooBig(const Packet& segment, uint32_t room) : ipv4_(segment.source.is_ipv4()) {
    ipv4_ ? write<20>(segment, room) : write<40>(segment, room);
  }

  [[nodiscard]] HOVER_INLINE const uint8_t* data() const { return bytes_; }
  [[nodiscard]] HOVER_INLINE uint32_t size() const { return ipv4_ ? 20 + 8 + 20 + 8 : max_size; }

 private:
  template <uint32_t ip_size>
  HOVER_INLINE static void write_ip(uint8_t* ip, const Address& from, const Address& to, uint8_t next,
                                    uint32_t length) {
    constexpr uint8_t hops = 64;
    if constexpr (ip_size == 20) {
      store32(ip, 0x45 << 24 | length);
      store32(ip + 8, hops << 24 | next << 16);
      store(ip + 12, static_cast<uint32_t>(from.tail >> 32));
      store(ip + 16, static_cast<uint32_t>(to.tail >> 32));
      seal_ipv4_header(ip, ip_size);
    } else {
      ip[0] = 6 << 4;
      store32(ip + 4, (length - ip_size) << 16 | next << 8 | hops);
      store(ip + 8, from.head);
      store(ip + 16, from.tail);
      store(ip + 24, to.head);
      store(ip + 32, to.tail);
    }
  }

  template <uint32_t ip_size>
  HOVER_INLINE void write(const Packet& segment, uint32_t room) {
    constexpr bool ipv4 = ip_size == 20;
    constexpr uint32_t icmp_size = 8 + ip_size + 8;
    uint8_t* icmp = bytes_ + ip_size;
    write_ip<ip_size>(bytes_, segment.destination, segment.source, ipv4 ? protocol::icmp : protocol::icmpv6,
                      ip_size + icmp_size);
    store16(icmp, ipv4 ? 3 << 8 | 4 : 2 << 8);
    store32(icmp + 4, room);
    write_ip<ip_size>(icmp + 8, segment.source, segment.destination,
                      segment.kind == PacketKind::segment ? protocol::tcp : protocol::udp, segment.length);
    store32(icmp + 8 + ip_size, segment.source_port << 16 | segment.destination_port);
    store32(icmp + 12 + ip_size, segment.seq);
    // ICMPv6's checksum covers the addresses, which come just before it, and its length and protocol.
    constexpr uint32_t addresses = ipv4 ? 0 : 32;
    uint32_t sum = ipv4 ? 0 : icmp_size + protocol::icmpv6;
    for (uint32_t at = ip_size - addresses; at < ip_size + icmp_size; at += 2) {
      asm volatile("" ::: "memory");  // Or the compiler holds every word at once, on a BPF program's small stack.
      sum += load16(bytes_ + at);
    }
    store16(icmp + 2, checksum(sum));
  }

  alignas(8) uint8_t bytes_[max_size] = {};
  bool ipv4_;
};

}  // namespace hover
