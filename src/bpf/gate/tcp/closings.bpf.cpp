// SPDX-License-Identifier: MIT OR GPL-2.0
// Hears from TCP itself that a socket has closed, and whether that was to be moved. The gate's filters must guess both
// from the packets that pass them. See living.hpp.
#include "bpf/gate/services.hpp"
#include "bpf/gate/tcp/living.hpp"
#include "bpf/gate/tcp/socket.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the kernel's name
struct net {
  uint64_t net_cookie;
};

extern "C" {
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";
[[gnu::section(".rodata")]] extern const volatile uint64_t own_namespace = 0;
}

namespace hover {
namespace {

// The tracepoint's arguments.
struct StateChange {
  const sock* socket;
  uint64_t from;
  uint64_t to;
};

HOVER_INLINE Address address_at(const in6_addr* address) {
  const auto* words = reinterpret_cast<const volatile uint32_t*>(address);
  return {words[0] | uint64_t{words[1]} << 32, words[2] | uint64_t{words[3]} << 32};
}

// Returns the socket's own address. One of IPv6 holds an IPv4 address in the form that Address has.
HOVER_INLINE Address read_flow(const sock* socket, Flow& flow) {
  constexpr uint16_t inet6 = 10;
  const auto* common = detail::struct_around<sock_common>(socket);
  const auto* whole = detail::struct_around<inet_sock>(socket);
  flow = {Address::of({__builtin_bswap32(HOVER_FIELD(common->skc_daddr))}),
          __builtin_bswap16(HOVER_FIELD(common->skc_dport)), __builtin_bswap16(HOVER_FIELD(whole->inet_sport))};
  if (!HOVER_HAS(common->skc_v6_daddr) || HOVER_FIELD(common->skc_family) != inet6)
    return Address::of({__builtin_bswap32(HOVER_FIELD(common->skc_rcv_saddr))});
  flow.client = address_at(HOVER_FIELD(&common->skc_v6_daddr));
  return address_at(HOVER_FIELD(&common->skc_v6_rcv_saddr));
}

HOVER_INLINE void note_closing(const sock* socket, bool was_established) {
  const auto* tables = find_tables();
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket);
  if (tables == nullptr || tables->is_abandoned() || tcp == nullptr) return;
  Flow flow;
  const Address own = read_flow(socket, flow);
  if (!is_held(tables->service, own)) return;
  flow.called = called_at(tables->service, own);
  const FlowHash hash = hash_flow(tables->key, flow);
  if (HOVER_BITS(tcp, repair) == 0) {
    // One that was timing out is off the list already, but the process still counts it.
    const bool was_unanswered =
        HOVER_FIELD(tcp->inet_conn.icsk_retransmits) != 0 || HOVER_FIELD(tcp->inet_conn.icsk_probes_out) != 0;
    // A client's RST has ended its life already. A server's abort is seen here first, before its RST leaves.
    const auto ending = was_established && !was_unanswered ? Notice::Ending::server_first : Notice::Ending::other;
    if (end_life(hash) || was_unanswered) notify(Notice::Kind::ended, flow, {}, ending);
    return;
  }
  // A listed flow has its splice already, which a socket that has seen no packet may lack.
  if (find_living(hash) == nullptr)
    list_as_living(hash, call<Splice*>(BPF_FUNC_sk_storage_get, &hover_splices_1, tcp, 0ULL, 0ULL));
}

HOVER_INLINE void note_if_ours(const sock* socket, bool was_established) {
  const net* host = HOVER_FIELD(reinterpret_cast<const sock_common*>(socket)->skc_net.net);
#ifdef HOVER_ENDPOINTS
  if (enter_slot(HOVER_FIELD(host->net_cookie)) != Entry::entered) return;
  note_closing(socket, was_established);
  leave_slot();
#else
  if (HOVER_FIELD(host->net_cookie) == own_namespace) note_closing(socket, was_established);
#endif
}

}  // namespace
}  // namespace hover

// It runs for every socket of the machine, in any namespace. If two cores finish one handshake, each makes a socket,
// and the loser closes its own before it is established. That ends no connection.
extern "C" [[gnu::section("tp_btf/inet_sock_set_state")]] int hover_gate_shut(const uint64_t* arguments) {
  const auto* change = reinterpret_cast<const hover::StateChange*>(arguments);
  const bool was_connected =
      change->from != BPF_TCP_CLOSE && change->from != BPF_TCP_LISTEN && change->from != BPF_TCP_SYN_RECV;
  if (change->to == BPF_TCP_CLOSE && was_connected)
    hover::note_if_ours(change->socket, change->from == BPF_TCP_ESTABLISHED);
  return 0;
}
