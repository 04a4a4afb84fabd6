// The gate's shortcut in the kernel: packet/shortcut.hpp at the network card's ingress and the TUN device's egress.
// Whatever it does not pass goes on untouched, to the gate's process.
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

#include "daemon/bpf_frame.hpp"
#include "daemon/gate/gate_layout.hpp"
#include "packet/shortcut.hpp"

extern "C" {

[[gnu::section(".maps")]] MappedValue loans_map;
[[gnu::section(".maps")]] PerCpuValue counts_map;
[[gnu::section(".rodata")]] extern const volatile hover::GateConstants constants = {};

}  // extern "C"

namespace hover {
namespace {

constexpr int long_way = TC_ACT_UNSPEC;     // Leaves the packet to any other filter, and then to the kernel.
constexpr uint32_t headers_size = 40 + 60;  // IPv6, and TCP with all its options.
constexpr uint32_t tcp_checksum_at = 16;
constexpr uint32_t longest_ip_packet = 0xffff;
constexpr uint32_t copy_of_reset = 1;  // In a packet's tc_index, which TCP leaves zero.

// Brings the first `size` bytes in reach: a payload is kept in pages of its own, and some cards put the headers there.
HOVER_INLINE Frame reach(__sk_buff* buffer, uint32_t size) {
  size = size < buffer->len ? size : buffer->len;
  if (const Frame frame(buffer); frame.end - frame.begin < size) call<long>(BPF_FUNC_skb_pull_data, buffer, size);
  return Frame(buffer);
}

HOVER_INLINE bool overwrite(__sk_buff* buffer, uint32_t at, auto bytes) {
  return call<long>(BPF_FUNC_skb_store_bytes, buffer, at, &bytes, sizeof bytes, 0ULL) == 0;
}

// A phone's checksum is finished. The kernel's helper would leave it alone if the tunnel's own were not.
HOVER_INLINE bool rewrite_inbound(__sk_buff* buffer, uint32_t packet_at, const Packet& packet, const Passage& passage) {
  if (passage.rewrite_at == 0) return true;
  const uint32_t checksum_at = packet_at + packet.transport_at + tcp_checksum_at;
  uint16_t old = 0;
  if (call<long>(BPF_FUNC_skb_load_bytes, buffer, checksum_at, &old, sizeof old) != 0) return false;
  const uint16_t corrected = with_word_replaced(__builtin_bswap16(old), passage.old_word, passage.new_word);
  return overwrite(buffer, packet_at + passage.rewrite_at, __builtin_bswap32(passage.new_word)) &&
         overwrite(buffer, checksum_at, __builtin_bswap16(corrected));
}

// The helper knows whether the checksum is finished or is still left to the card.
HOVER_INLINE bool rewrite_outbound(__sk_buff* buffer, const Packet& packet, const Passage& passage) {
  if (passage.rewrite_at == 0) return true;
  const uint32_t from = __builtin_bswap32(passage.old_word);
  const uint32_t to = __builtin_bswap32(passage.new_word);
  const uint32_t checksum_at = packet.transport_at + tcp_checksum_at;
  return overwrite(buffer, passage.rewrite_at, to) &&
         call<long>(BPF_FUNC_l4_csum_replace, buffer, checksum_at, uint64_t{from}, uint64_t{to}, sizeof to) == 0;
}

// The kernel removes only what follows an IP header, so the inner header is copied over the outer and goes in its
// place.
template <uint32_t header_size>
HOVER_INLINE bool unwrap(__sk_buff* buffer) {
  uint8_t header[header_size];
  constexpr uint16_t ipv6 = __builtin_bswap16(ethertype_ipv6);
  if (call<long>(BPF_FUNC_skb_load_bytes, buffer, ethernet_size + tunnel_overhead, header, header_size) != 0)
    return false;
  if (header_size == 40 && call<long>(BPF_FUNC_skb_change_proto, buffer, ipv6, 0ULL) != 0) return false;
  return call<long>(BPF_FUNC_skb_adjust_room, buffer, -int{header_size + 8 + label_size}, BPF_ADJ_ROOM_NET, 0ULL) ==
             0 &&
         call<long>(BPF_FUNC_skb_store_bytes, buffer, ethernet_size, header, header_size, BPF_F_RECOMPUTE_CSUM) == 0;
}

// The outer headers go on one large segment, and the kernel or the card repeats them as it cuts that up.
HOVER_INLINE bool wrap_for_router(__sk_buff* buffer, const Packet& packet, FlowHash hash) {
  const uint64_t flags = BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 | BPF_F_ADJ_ROOM_ENCAP_L4_UDP;
  if (call<long>(BPF_FUNC_skb_adjust_room, buffer, outer_size, BPF_ADJ_ROOM_MAC, flags) != 0) return false;
  const Ipv4 router{constants.routers[bounded(scale(hash.low(), constants.router_count), max_gate_routers)]};
  alignas(4) uint8_t outer[outer_size];
  write_outer_headers(outer, {constants.self}, router, hash, packet.length);
  return call<long>(BPF_FUNC_skb_store_bytes, buffer, 0, outer, outer_size, 0ULL) == 0;
}

HOVER_INLINE int pass_inbound(__sk_buff* buffer, const LoanTable& loans, ShortcutCounts& counts) {
  constexpr uint32_t datagram_at = ethernet_size + outer_size;
  if (buffer->protocol != __builtin_bswap16(ethertype_ipv4) || buffer->pkt_type != PACKET_HOST ||
      buffer->vlan_present != 0 || buffer->gso_size != 0)
    return long_way;
  const Frame start = reach(buffer, datagram_at);
  if (start.begin + datagram_at > start.end || !is_tunnelled(start.begin + ethernet_size, {constants.self}))
    return long_way;

  const Frame frame = reach(buffer, datagram_at + label_size + headers_size);
  if (frame.begin + datagram_at > frame.end) return long_way;
  Packet packet;
  const Passage passage = shortcut_inbound(loans, {load32(frame.begin + ethernet_size + 12)}, frame.begin + datagram_at,
                                           frame.end, buffer->len - datagram_at, packet);
  if (!passage.passes) return long_way;
  if (!rewrite_inbound(buffer, datagram_at + label_size, packet, passage)) return TC_ACT_SHOT;
  if (!(packet.source.is_ipv4() ? unwrap<20>(buffer) : unwrap<40>(buffer))) return TC_ACT_SHOT;
  ++counts.delivered;
  buffer->queue_mapping = 0;  // It names a queue of the card, which the TUN device may not have.
  // It arrives on the TUN device, as it would the long way, so the same routes and firewall rules apply.
  return call<int>(BPF_FUNC_redirect, constants.tun, uint64_t{BPF_F_INGRESS});
}

// TCP never repeats a RST, and there may be no process to pass it on. So a copy comes round and leaves from here.
HOVER_INLINE int send_copy_of_reset(__sk_buff* buffer, Loan& loan) {
  loan.resets_sent.set(1);
  buffer->tc_index = copy_of_reset;
  call<long>(BPF_FUNC_clone_redirect, buffer, constants.tun, 0ULL);
  return long_way;
}

HOVER_INLINE int pass_outbound(__sk_buff* buffer, const LoanTable& loans, ShortcutCounts& counts) {
  if (buffer->len > longest_ip_packet - outer_size) return long_way;
  const Frame frame = reach(buffer, headers_size);
  Packet packet;
  const Passage passage = shortcut_outbound(loans, frame.begin, frame.end, buffer->len, packet);
  if (passage.reset != nullptr && buffer->tc_index != copy_of_reset) return send_copy_of_reset(buffer, *passage.reset);
  if (!passage.passes && passage.reset == nullptr) return long_way;
  counts.returned += buffer->gso_segs > 1 ? buffer->gso_segs : 1;
  if (!rewrite_outbound(buffer, packet, passage)) return TC_ACT_SHOT;
  if (constants.router_count != 0 && !wrap_for_router(buffer, packet, passage.hash)) return TC_ACT_SHOT;
  // The kernel routes the packet and fills in this blank Ethernet header.
  if (call<long>(BPF_FUNC_skb_change_head, buffer, ethernet_size, 0ULL) != 0) return TC_ACT_SHOT;
  return call<int>(BPF_FUNC_redirect_neigh, constants.interface, nullptr, 0, 0ULL);
}

HOVER_INLINE int with_maps(__sk_buff* buffer, auto pass) {
  auto* loans = only_value<LoanHeader>(&loans_map);
  auto* counts = only_value<ShortcutCounts>(&counts_map);
  return loans != nullptr && counts != nullptr ? pass(buffer, LoanTable(loans, constants.capacity), *counts) : long_way;
}

}  // namespace
}  // namespace hover

extern "C" [[gnu::section("tc")]] int hover_gate_in(__sk_buff* buffer) {
  return hover::with_maps(buffer, hover::pass_inbound);
}

extern "C" [[gnu::section("tc")]] int hover_gate_out(__sk_buff* buffer) {
  return hover::with_maps(buffer, hover::pass_outbound);
}
