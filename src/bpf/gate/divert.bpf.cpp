// For a gate that shares its host with a balancer. The service's addresses are then the host's own, so the kernel would
// answer phones' packets itself. This runs after the gate's filter, and hands them to the balancer's threads.
#include "bpf/gate/divert.hpp"

#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

#include "bpf/frame.hpp"

extern "C" {
// A Diversion. The kernel would refuse the description of a C++ type, and libbpf would fill the log with it.
[[gnu::section(".rodata")]] extern const volatile uint64_t constants[sizeof(hover::Diversion) / sizeof(uint64_t)] = {};
}

namespace hover {
namespace {

HOVER_INLINE bool is_held(const volatile Diversion& diversion, const Address& address) {
#pragma GCC unroll 1
  for (const volatile Address& place : diversion.held) {
    const Address held{place.head, place.tail};
    if (!held) break;
    if (held == address) return true;
  }
  return false;
}

}  // namespace
}  // namespace hover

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
  const auto& diversion = reinterpret_cast<const volatile Diversion&>(constants);
  if (!is_held(diversion, destination)) return TC_ACT_UNSPEC;
  call<long>(BPF_FUNC_skb_vlan_pop, buffer);  // A TUN device would write the tag into the packet.
  return call<int>(BPF_FUNC_redirect, static_cast<uint32_t>(diversion.device), 0ULL);
}
