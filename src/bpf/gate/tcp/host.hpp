// SPDX-License-Identifier: MIT OR GPL-2.0
// Reads what lies between the gate's filter and TCP. It is read for each packet, so no change to the host is missed.
#pragma once

#include "bpf/frame.hpp"
#include "bpf/gate/tcp/backstop.hpp"
#include "bpf/gate/tcp/queue.hpp"

// NOLINTBEGIN(readability-identifier-naming)
struct nf_hook_ops {
  void* priv;
  uint8_t pf;  // The next byte is the hook's type.
  int priority;
};
struct nf_hook_entry {
  void* hook;
  void* priv;
};
struct nf_hook_entries {
  uint16_t num_hook_entries;
  nf_hook_entry hooks[];
};
struct hlist_head {
  hlist_node* first;
};
struct netns_nf {
  nf_hook_entries* hooks_ipv4[5];
  nf_hook_entries* hooks_ipv6[5];
};
struct netns_packet {
  hlist_head sklist;
};
struct netns_ipv4 {
  uint8_t sysctl_tcp_syncookies, sysctl_tcp_timestamps, sysctl_tcp_window_scaling, sysctl_tcp_sack, sysctl_tcp_retries2;
};
struct net {
  uint64_t net_cookie;
  netns_ipv4 ipv4;
  netns_packet packet;
  netns_nf nf;
};
struct sk_buff {
  net_device* dev;
  unsigned long _nfct;
};
struct packet_sock {
  uint16_t num;
};
// NOLINTEND(readability-identifier-naming)

extern "C" [[gnu::section(".ksyms")]] void* bpf_cast_to_kern_ctx(void*);

namespace hover {
namespace detail {

HOVER_INLINE const sk_buff* kernel_buffer(__sk_buff* buffer) {
  return static_cast<const sk_buff*>(bpf_cast_to_kern_ctx(buffer));
}

// Without the cast, the verifier would search all the kernel's types at each use, to see if it may trust this pointer.
HOVER_INLINE const net_device* device_of(__sk_buff* buffer) {
  const auto* whole = struct_around<sk_buff>(kernel_buffer(buffer));
  return HOVER_FIELD(whole->dev);
}

// AppArmor, which Debian turns on, has a hook after routing in every namespace. It acts only on marks that a firewall
// has set. A firewall's own hook carries its rules.
HOVER_INLINE bool has_rules(const nf_hook_entries* list) {
  if (list == nullptr) return false;
  const auto* entries = struct_around<nf_hook_entries>(list);
  const auto* first = struct_around<nf_hook_entry>(reinterpret_cast<const uint8_t*>(list) +
                                                   HOVER_FIELD_INFO(entries->hooks, BPF_CORE_FIELD_BYTE_OFFSET));
  return HOVER_FIELD(entries->num_hook_entries) > 1 || HOVER_FIELD(first->priv) != nullptr;
}

// A pointer to each hook's description follows the hooks.
HOVER_INLINE const nf_hook_ops* describe_hook(const nf_hook_entries* entries, uint32_t size, uint32_t index) {
  const uint8_t* pointers = reinterpret_cast<const uint8_t*>(entries) +
                            HOVER_FIELD_INFO(entries->hooks, BPF_CORE_FIELD_BYTE_OFFSET) + size * sizeof(nf_hook_entry);
  const auto* pointer = struct_around<hlist_node>(pointers + index * sizeof(void*));
  return struct_around<nf_hook_ops>(HOVER_FIELD(pointer->next));
}

// Whether the list for what the host sends has more than the gate's own hook.
HOVER_INLINE bool has_output_hooks(const nf_hook_entries* list) {
  if (list == nullptr) return false;
  const auto* entries = struct_around<nf_hook_entries>(list);
  if (HOVER_FIELD(entries->num_hook_entries) != 1) return true;
  const nf_hook_ops* hook = describe_hook(entries, 1, 0);
  return HOVER_FIELD(hook->priority) != backstop_priority;
}

// Whether a hook has rules that are not nftables'. NAT's hooks meet only a connection's first packet.
HOVER_INLINE bool has_foreign_rules(const nf_hook_entries* list) {
  constexpr uint32_t most_hooks = 32;
  constexpr int nat_priority = 100;
  constexpr uint8_t of_nftables = 1;  // NF_HOOK_OP_NF_TABLES
  if (list == nullptr) return false;
  const auto* entries = struct_around<nf_hook_entries>(list);
  const uint32_t size = HOVER_FIELD(entries->num_hook_entries);
  return size > most_hooks || any_index(size, [&](uint32_t index) __attribute__((always_inline)) {
           const nf_hook_ops* hook = describe_hook(entries, size, index);
           const int priority = HOVER_FIELD(hook->priority);
           return HOVER_FIELD(hook->priv) != nullptr && HOVER_FIELD(&hook->pf)[1] != of_nftables &&
                  priority != nat_priority && priority != -nat_priority;
         });
}

HOVER_INLINE bool has_hooks(const net* host, bool ipv4) {
  if (!HOVER_HAS(host->nf)) return false;
  const auto any = [](nf_hook_entries* const* hooks) __attribute__((always_inline)) {
    // Not forwarding.
    return hooks[0] != nullptr || hooks[1] != nullptr || has_output_hooks(hooks[3]) || has_rules(hooks[4]);
  };
  if (ipv4) return any(HOVER_FIELD(&host->nf.hooks_ipv4[0]));
  asm volatile("");  // Or the compiler merges the two, and the verifier cannot tell the field.
  return any(HOVER_FIELD(&host->nf.hooks_ipv6[0]));
}

// One that takes every protocol, as tcpdump's does, has had its turn before the gate.
HOVER_INLINE bool has_packet_socket(const net* host, uint16_t protocol) {
  constexpr int most_sockets = 16;
  [[maybe_unused]] const sock_common* const any_socket = nullptr;
  [[maybe_unused]] const packet_sock* const any_packet_socket = nullptr;
  const hlist_node* next = HOVER_FIELD(host->packet.sklist.first);
  if (!HOVER_HAS(any_packet_socket->num)) return next != nullptr;
  for (int seen = 0; seen < most_sockets && next != nullptr; ++seen, next = HOVER_FIELD(next->next)) {
    const auto* socket =
        struct_around<packet_sock>(next, HOVER_FIELD_INFO(any_socket->skc_node, BPF_CORE_FIELD_BYTE_OFFSET));
    if (HOVER_FIELD(socket->num) == protocol) return true;
  }
  return next != nullptr;
}

// Its settings may have changed since the SYN.
HOVER_INLINE bool takes_cookie(const net* host, const Offer& options) {
  return HOVER_FIELD(host->ipv4.sysctl_tcp_syncookies) != 0 &&
         (!options.timestamps || HOVER_FIELD(host->ipv4.sysctl_tcp_timestamps) != 0) &&
         (!options.sack || HOVER_FIELD(host->ipv4.sysctl_tcp_sack) != 0) &&
         (options.scale == Offer::no_scale || HOVER_FIELD(host->ipv4.sysctl_tcp_window_scaling) != 0);
}

}  // namespace detail

HOVER_INLINE bool has_firewall(__sk_buff* buffer, bool ipv4) {
  const net_device* device = detail::device_of(buffer);
  return detail::has_hooks(HOVER_FIELD(device->nd_net.net), ipv4);
}

// The same, but a hook on the frame's own device counts too.
HOVER_INLINE bool passes_netfilter(__sk_buff* buffer, bool ipv4) {
  const net_device* device = detail::device_of(buffer);
  return (HOVER_HAS(device->nf_hooks_ingress) && HOVER_FIELD(device->nf_hooks_ingress) != nullptr) ||
         has_firewall(buffer, ipv4);
}

// Whether a packet for the host meets rules that the gate's process does not read, such as iptables-legacy's.
HOVER_INLINE bool meets_unread_rules(__sk_buff* buffer, bool ipv4) {
  const net_device* device = detail::device_of(buffer);
  const net* host = HOVER_FIELD(device->nd_net.net);
  if (!HOVER_HAS(host->nf)) return false;
  const auto any = [](nf_hook_entries* const* hooks) __attribute__((always_inline)) {
    return detail::has_foreign_rules(hooks[0]) || detail::has_foreign_rules(hooks[1]);
  };
  if (ipv4) return any(HOVER_FIELD(&host->nf.hooks_ipv4[0]));
  asm volatile("");  // As in has_hooks().
  return any(HOVER_FIELD(&host->nf.hooks_ipv6[0]));
}

// Whether TCP would make a socket from a cookie's ACK, with no netfilter hook and no second receiver on the way.
HOVER_INLINE bool needs_no_handshake(__sk_buff* buffer, bool ipv4, const Offer& options) {
  const uint16_t protocol = __builtin_bswap16(ipv4 ? ethertype_ipv4 : ethertype_ipv6);
  const net_device* device = detail::device_of(buffer);
  const net* host = HOVER_FIELD(device->nd_net.net);
  return detail::takes_cookie(host, options) && !passes_netfilter(buffer, ipv4) &&
         !detail::has_packet_socket(host, protocol);
}

// A bridge may have shown netfilter the tunnel's datagram. The packet within would then pass for that one.
HOVER_INLINE bool is_tracked(__sk_buff* buffer) {
  const sk_buff* whole = detail::kernel_buffer(buffer);
  return HOVER_HAS(whole->_nfct) && HOVER_FIELD(whole->_nfct) != 0;
}

// Whether the listener needs to see a whole handshake. A socket that is made from an ACK alone would ignore its
// TCP_MAXSEG, and the kernel makes none at all for a Multipath listener.
HOVER_INLINE bool needs_handshake(bpf_sock* listener) {
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, listener);
  if (tcp == nullptr) return false;
  return HOVER_FIELD(tcp->rx_opt.user_mss) != 0 || (HOVER_HAS(tcp->is_mptcp) && HOVER_FIELD(tcp->is_mptcp));
}

}  // namespace hover
