// SPDX-License-Identifier: MIT OR GPL-2.0
// For a balancer whose host is given a service's address, as keepalived does when it floats one. The kernel would then
// reset the clients whose packets XDP passes up. This hands those packets to the balancer's threads. It asks the routes
// for each packet, so it is right from the instant that the address comes.
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

#include "bpf/balancer/floating.hpp"
#include "bpf/frame.hpp"

// By floating_key(): the index of the threads' device.
struct ServiceAddresses {
  int (*type)[BPF_MAP_TYPE_HASH];
  int (*map_flags)[BPF_F_NO_PREALLOC];
  int (*max_entries)[hover::most_floating_addresses];
  uint64_t* key;
  uint32_t* value;
};

extern "C" {
[[gnu::section(".maps")]] ServiceAddresses addresses_map;
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";  // Only such a program may ask the routes.
}

namespace hover {
namespace {

constexpr uint32_t ipv6_header_size = 40;

// The host must go on answering for an address that it holds.
HOVER_INLINE bool is_neighbour_discovery(const uint8_t* ip) {
  constexpr uint8_t solicitation = 135;
  constexpr uint8_t advertisement = 136;
  return ip[6] == protocol::icmpv6 && (ip[ipv6_header_size] == solicitation || ip[ipv6_header_size] == advertisement);
}

HOVER_INLINE bool would_be_forwarded(__sk_buff* buffer, const uint8_t* ip, bool ipv4) {
  constexpr uint8_t inet = 2;
  constexpr uint8_t inet6 = 10;
  alignas(8) bpf_fib_lookup route{};
  route.family = ipv4 ? inet : inet6;
  route.ifindex = buffer->ifindex;
  route.tot_len = 1;  // No size is to be checked.
  ipv4 ? __builtin_memcpy(&route.ipv4_dst, ip + 16, 4) : __builtin_memcpy(route.ipv6_dst, ip + 24, 16);
  const auto found = call<long>(BPF_FUNC_fib_lookup, buffer, &route, sizeof route, 0ULL);
  return found != BPF_FIB_LKUP_RET_NOT_FWDED && found != BPF_FIB_LKUP_RET_FWD_DISABLED;
}

// The filter outlives the process, and stands aside once the operator has removed that device.
HOVER_INLINE bool exists(__sk_buff* buffer, uint32_t device) {
  uint32_t mtu = 0;
  return call<long>(BPF_FUNC_check_mtu, buffer, device, &mtu, 0ULL, 0ULL) >= 0;
}

}  // namespace
}  // namespace hover

extern "C" [[gnu::section("tc")]] int hover_floating(__sk_buff* buffer) {
  using namespace hover;
  if (buffer->tc_index != 0) return TC_ACT_UNSPEC;  // It is from a gate on this host.
  const bool ipv4 = buffer->protocol == __builtin_bswap16(ethertype_ipv4);
  const bool ipv6 = buffer->protocol == __builtin_bswap16(ethertype_ipv6);
  alignas(8) uint8_t ip[ipv6_header_size + 1] = {};
  if ((!ipv4 && !ipv6) || buffer->pkt_type != PACKET_HOST ||
      call<long>(BPF_FUNC_skb_load_bytes, buffer, ethernet_size, ip, ipv4 ? 20 : sizeof ip) != 0) {
    return TC_ACT_UNSPEC;
  }
  const uint64_t key = floating_key(ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24));
  const auto* found = call<const uint32_t*>(BPF_FUNC_map_lookup_elem, &addresses_map, &key);
  if (found == nullptr || (ipv6 && is_neighbour_discovery(ip))) return TC_ACT_UNSPEC;
  const uint32_t device = *found;
  if (would_be_forwarded(buffer, ip, ipv4) || !exists(buffer, device)) return TC_ACT_UNSPEC;
  call<long>(BPF_FUNC_skb_vlan_pop, buffer);  // A TUN device would write the tag into the packet.
  return call<int>(BPF_FUNC_redirect, device, 0ULL);
}
