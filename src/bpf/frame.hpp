// SPDX-License-Identifier: MIT OR GPL-2.0
// The Ethernet, IPv4 and UDP headers round a tunnelled packet, which only BPF programs see: sockets hide them.
#pragma once

#include "bpf/interface.hpp"
#include "packet/checksum.hpp"
#include "packet/hash.hpp"
#include "packet/tunnel.hpp"

namespace hover {

inline constexpr int ethernet_size = 14;
inline constexpr int outer_size = 20 + 8;
inline constexpr uint16_t ethertype_ipv4 = 0x0800;
inline constexpr uint16_t ethertype_ipv6 = 0x86dd;

// A whole datagram, with no IP options, for the data port of `self`.
HOVER_INLINE bool is_tunnelled(const uint8_t* ip, Ipv4 self) {
  return ip[0] == 0x45 && ip[9] == protocol::udp && (load16(ip + 6) & 0x3fff) == 0 && load32(ip + 16) == self.value &&
         load16(ip + 22) == data_port;
}

// Addresses `size` bytes to the data port of `to`. The UDP checksum is left out, as IPv4 allows: the packet inside has
// its own.
HOVER_INLINE void write_outer_headers(uint8_t* ip, Ipv4 from, Ipv4 to, FlowHash hash, uint32_t size) {
  // "Don't fragment" makes the identification free to be zero (RFC 6864).
  const uint32_t words[] = {0x4500'0000 | (outer_size + size), 0x0000'4000, 64U << 24 | protocol::udp << 16, from.value,
                            to.value};
  uint64_t sum = 0;
  for (int i = 0; i < 5; ++i) {
    store32(ip + 4 * i, words[i]);
    sum += words[i];
  }
  store16(ip + 10, checksum((sum >> 16) + (sum & 0xffff)));

  // The source port varies by flow, so that the receiver's network card spreads the load.
  uint8_t* udp = ip + 20;
  store32(udp, (0xc000 | hash.high()) << 16 | data_port);
  store32(udp + 4, (8 + size) << 16);
}

}  // namespace hover
