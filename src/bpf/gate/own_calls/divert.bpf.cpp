// For a gate that shares its host with a balancer. The services' addresses are local for what comes in by the uplink,
// so the kernel would answer clients' packets itself. This runs after the gate's filter, and hands them to the
// balancer.
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

#include "bpf/gate/buffer.hpp"
#include "bpf/gate/own_calls/local_map.hpp"

extern "C" {
[[gnu::section(".rodata")]] extern const volatile uint32_t balancers_device = 0;
}

extern "C" [[gnu::section("tc")]] int hover_divert(__sk_buff* buffer) {
  using namespace hover;
  if (buffer->tc_index != 0) return TC_ACT_UNSPEC;  // The gate marks its probes of the server so.
  const bool ipv4 = buffer->protocol == __builtin_bswap16(ethertype_ipv4);
  const bool ipv6 = buffer->protocol == __builtin_bswap16(ethertype_ipv6);
  alignas(8) uint8_t ip[40] = {};
  if ((!ipv4 && !ipv6) || buffer->pkt_type != PACKET_HOST ||
      call<long>(BPF_FUNC_skb_load_bytes, buffer, ethernet_size, ip, ipv4 ? 20 : 40) != 0) {
    return TC_ACT_UNSPEC;
  }
  const Address destination = ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24);
  if (!is_local(destination)) return TC_ACT_UNSPEC;
  call<long>(BPF_FUNC_skb_vlan_pop, buffer);  // A TUN device would write the tag into the packet.
  buffer->tc_index = released;                // Or it would pass for a container's call.
  return call<int>(BPF_FUNC_redirect, uint32_t{balancers_device}, 0ULL);
}
