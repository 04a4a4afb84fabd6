// SPDX-License-Identifier: MIT OR GPL-2.0
// What a traffic-control program does to a frame: it reads, rewrites, unwraps, wraps and routes it.
#pragma once

#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

#include "bpf/frame.hpp"
#include "packet/gate/tcp/bare_segment.hpp"

namespace hover {

inline constexpr uint32_t tcp_checksum_at = 16;

// Of Linux 6.3 and 6.4, and so not in Debian 12's headers.
inline constexpr uint64_t inner_is_ipv6 = 1 << 8;   // BPF_F_ADJ_ROOM_DECAP_L3_IPV6
inline constexpr uint32_t skip_neighbour = 1 << 2;  // BPF_FIB_LOOKUP_SKIP_NEIGH

// Brings the first `size` bytes in reach: a payload is kept in pages of its own, and some cards put the headers there.
HOVER_INLINE Frame reach(__sk_buff* buffer, uint32_t size) {
  size = size < buffer->len ? size : buffer->len;
  if (const Frame frame(buffer); frame.end - frame.begin < size) call<long>(BPF_FUNC_skb_pull_data, buffer, size);
  return Frame(buffer);
}

HOVER_INLINE bool read_bytes(__sk_buff* buffer, uint32_t at, void* bytes, uint64_t size) {
  return call<long>(BPF_FUNC_skb_load_bytes, buffer, at, bytes, size) == 0;
}

// Whether the TCP checksum of the packet that starts at `at` is right. None beyond a jumbo frame's size is trusted.
HOVER_INLINE bool is_intact(__sk_buff* buffer, uint32_t at, const Packet& packet) {
  constexpr uint32_t piece_size = 256;
  constexpr uint32_t most_pieces = 40;
  const uint32_t size = packet.length - packet.transport_at;
  // The marker of an IPv4 address adds up to zero.
  uint64_t pseudo_header[] = {packet.source.head, packet.source.tail, packet.destination.head, packet.destination.tail,
                              __builtin_bswap32(protocol::tcp + size)};
  auto sum = call<uint32_t>(BPF_FUNC_csum_diff, nullptr, 0, pseudo_header, sizeof pseudo_header, 0);
  volatile uint32_t left = size;  // In memory, or the verifier would follow every size.
#pragma GCC unroll 1
  for (uint32_t index = 0; index < most_pieces; ++index) {
    alignas(8) uint8_t piece[piece_size] = {};
    // From the end, where the odd piece is.
    uint64_t taken = left - 1;
    asm volatile("" : "+r"(taken));
    taken = taken % piece_size + 1;
    if (!read_bytes(buffer, at + packet.transport_at + (left - taken), piece, taken)) return false;
    sum = call<uint32_t>(BPF_FUNC_csum_diff, nullptr, 0, piece, piece_size, sum);
    left = left - taken;
    if (left == 0) return fold(sum) == 0xffff;
  }
  return false;
}

// Keeps up the sum of the whole frame, which some cards supply.
HOVER_INLINE bool overwrite(__sk_buff* buffer, uint32_t at, const void* bytes, uint64_t size) {
  return call<long>(BPF_FUNC_skb_store_bytes, buffer, at, bytes, size, uint64_t{BPF_F_RECOMPUTE_CSUM}) == 0;
}

// Changes a word of the TCP header that follows the Ethernet one. The helper knows whether the checksum is finished or
// is still left to the card.
HOVER_INLINE bool rewrite_tcp_word(__sk_buff* buffer, const Packet& packet, uint32_t at, uint32_t from, uint32_t to) {
  if (from == to) return true;
  const uint32_t word = __builtin_bswap32(to);
  const auto as_summed = [&](uint32_t value) __attribute__((always_inline)) {
    return uint64_t{at % 2 == 0 ? __builtin_bswap32(value) : value};
  };
  return call<long>(BPF_FUNC_skb_store_bytes, buffer, ethernet_size + at, &word, sizeof word, 0ULL) == 0 &&
         call<long>(BPF_FUNC_l4_csum_replace, buffer, ethernet_size + packet.transport_at + tcp_checksum_at,
                    as_summed(from), as_summed(to), sizeof word) == 0;
}

// Removes the tunnel's headers and the label, and with them any checksum that the sender left to its card.
HOVER_INLINE bool unwrap(__sk_buff* buffer, bool ipv4) {
  const uint16_t ethertype = __builtin_bswap16(ethertype_ipv6);
  return call<long>(BPF_FUNC_skb_adjust_room, buffer, -int{tunnel_overhead}, BPF_ADJ_ROOM_MAC,
                    ipv4 ? 0 : inner_is_ipv6) == 0 &&
         (ipv4 ||
          call<long>(BPF_FUNC_skb_store_bytes, buffer, ethernet_size - 2, &ethertype, sizeof ethertype, 0ULL) == 0);
}

// Replaces the unwrapped packet by one of its own family.
template <typename Replacement>
HOVER_INLINE bool replace_packet(__sk_buff* buffer, const Replacement& packet) {
  const uint64_t size = bounded(packet.size() - 1, Replacement::max_size) + 1;
  const bool fits = buffer->len == ethernet_size + size;  // As a SYN-ACK does in Linux's SYN.
  return (fits || call<long>(BPF_FUNC_skb_change_tail, buffer, ethernet_size + size, 0ULL) == 0) &&
         overwrite(buffer, ethernet_size, packet.data(), size);
}

// The same for a segment of the host's, whose checksum may be left to the card. A firewall that reads the replacement
// would finish that sum, and spoil it. The kernel forgets the sum once the place where it starts has been cut off.
template <typename Replacement>
HOVER_INLINE bool replace_own_segment(__sk_buff* buffer, const Packet& segment, const Replacement& packet) {
  const uint32_t cut = ethernet_size + segment.transport_at + 2;
  return call<long>(BPF_FUNC_skb_change_tail, buffer, ethernet_size + cut + packet.size(), 0ULL) == 0 &&
         call<long>(BPF_FUNC_skb_adjust_room, buffer, -static_cast<int>(cut), BPF_ADJ_ROOM_MAC, 0ULL) == 0 &&
         replace_packet(buffer, packet);
}

// The outer headers go on one large segment, and the kernel or the card repeats them as it cuts that up.
// `gap` bytes are left between them and the packet, for a label.
HOVER_INLINE bool wrap(__sk_buff* buffer, Ipv4 from, Ipv4 to, FlowHash hash, uint32_t gap = 0) {
  constexpr uint64_t flags = BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 | BPF_F_ADJ_ROOM_ENCAP_L4_UDP;
  alignas(4) uint8_t outer[outer_size];
  write_outer_headers(outer, from, to, hash, gap + buffer->len - ethernet_size);
  return call<long>(BPF_FUNC_skb_adjust_room, buffer, outer_size + gap, BPF_ADJ_ROOM_MAC, flags) == 0 &&
         call<long>(BPF_FUNC_skb_store_bytes, buffer, ethernet_size, outer, outer_size, 0ULL) == 0;
}

// A TUN device's packets have no link header. The kernel fills in this blank one as it sends the frame.
HOVER_INLINE bool add_link_header(__sk_buff* buffer) {
  const auto ethertype = static_cast<uint16_t>(buffer->protocol);
  return call<long>(BPF_FUNC_skb_change_head, buffer, ethernet_size, 0ULL) == 0 &&
         call<long>(BPF_FUNC_skb_store_bytes, buffer, ethernet_size - 2, &ethertype, sizeof ethertype, 0ULL) == 0;
}

// In a frame's tc_index, which TCP leaves zero: the gate has finished with it.
inline constexpr uint32_t released = data_port;

// The source of the IP packet that follows the Ethernet header.
HOVER_INLINE bool read_source(__sk_buff* buffer, bpf_fib_lookup& route) {
  if (buffer->protocol == __builtin_bswap16(ethertype_ipv4))
    return read_bytes(buffer, ethernet_size + 12, &route.ipv4_src, sizeof route.ipv4_src);
  return read_bytes(buffer, ethernet_size + 8, route.ipv6_src, sizeof route.ipv6_src);
}

// The same, and all else that a routing rule can ask of a packet with no IP options.
HOVER_INLINE bool describe_packet(__sk_buff* buffer, bpf_fib_lookup& route) {
  const Frame frame(buffer);
  const uint8_t* ip = frame.begin + ethernet_size;
  if (buffer->protocol == __builtin_bswap16(ethertype_ipv4)) {
    if (ip + 24 <= frame.end && ip[0] == 0x45 && (load16(ip + 6) & 0x1fff) == 0) {
      route.tos = ip[1];
      route.l4_protocol = ip[9];
      route.sport = load<uint16_t>(ip + 20);
      route.dport = load<uint16_t>(ip + 22);
    }
  } else if (ip + 44 <= frame.end && (ip[6] == protocol::tcp || ip[6] == protocol::udp)) {
    route.flowinfo = load<uint32_t>(ip) & __builtin_bswap32(0x0ff0'0000);
    route.l4_protocol = ip[6];
    route.sport = load<uint16_t>(ip + 40);
    route.dport = load<uint16_t>(ip + 42);
  }
  return read_source(buffer, route);
}

// Asks the host's routes, as for a packet that `own_device` took, which is the only way that a program can ask. `route`
// comes with its source, and may have a `tot_len` to check. Returns one of BPF_FIB_LKUP_RET_*, or less than zero.
HOVER_INLINE long find_route(__sk_buff* buffer, uint32_t own_device, const Address& to, FlowHash hash,
                             bpf_fib_lookup& route, uint32_t flags = 0) {
  constexpr uint8_t inet = 2;
  constexpr uint8_t inet6 = 10;
  route.family = to.is_ipv4() ? inet : inet6;
  if (route.l4_protocol == 0) {
    route.l4_protocol = protocol::tcp;
    route.dport = hash.low();  // Spreads the flows over equal paths.
  }
  route.ifindex = own_device;
  store(reinterpret_cast<uint8_t*>(route.ipv6_dst), to.is_ipv4() ? to.tail >> 32 : to.head);
  store(reinterpret_cast<uint8_t*>(route.ipv6_dst + 2), to.is_ipv4() ? 0 : to.tail);
  return call<long>(BPF_FUNC_fib_lookup, buffer, &route, sizeof route, flags | skip_neighbour);
}

HOVER_INLINE int send_by(__sk_buff* buffer, const bpf_fib_lookup& route) {
  bpf_redir_neigh next_hop{.nh_family = route.family};
  for (int i = 0; i < 4; ++i) next_hop.ipv6_nh[i] = route.ipv6_dst[i];
  buffer->tc_index = released;
  return call<int>(BPF_FUNC_redirect_neigh, route.ifindex, &next_hop, sizeof next_hop, 0ULL);
}

}  // namespace hover
