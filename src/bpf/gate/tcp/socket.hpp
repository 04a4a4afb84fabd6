// SPDX-License-Identifier: MIT OR GPL-2.0
// Reads the kernel's own socket, for a BPF program.
#pragma once

#include "bpf/gate/tcp/kernel_types.hpp"
#include "packet/gate/tcp/echo.hpp"

// The kernel's types, with only the fields that are read. libbpf finds each by name in the running kernel.
// NOLINTBEGIN(readability-identifier-naming, bugprone-reserved-identifier)
struct list_head {
  list_head* next;
};
struct wait_queue_head {
  list_head head;
};
struct socket_wq;  // It starts with a wait_queue_head.
struct sock;
struct sock_reuseport;
struct request_sock {
  sock* sk;
};
struct request_sock_queue {
  request_sock* rskq_accept_head;
};
struct net_device {
  struct {
    struct net* net;
  } nd_net;
  struct nf_hook_entries* nf_hooks_ingress;
  int ifindex;
};
struct dst_entry {
  net_device* dev;
};
struct sock {
  dst_entry* sk_dst_cache;
  struct bpf_local_storage* sk_bpf_storage;
  socket_wq* sk_wq;
  sock_reuseport* sk_reuseport_cb;
  int sk_rcvbuf;
  uint8_t sk_userlocks : 4;
  uint8_t sk_shutdown;
  uint32_t sk_ack_backlog, sk_max_ack_backlog;
};
struct inet_connection_sock {
  request_sock_queue icsk_accept_queue;
  uint8_t icsk_retransmits, icsk_probes_out;
  uint32_t icsk_probes_tstamp, icsk_user_timeout, icsk_pmtu_cookie;
  struct {
    uint16_t rcv_mss;
  } icsk_ack;
};
struct minmax_sample {
  uint32_t v;
};
struct minmax {
  minmax_sample s[3];
};
struct tcp_options_received {
  uint16_t user_mss;
};
struct tcp_sock {
  tcp_options_received rx_opt;
  inet_connection_sock inet_conn;
  minmax rtt_min;
  uint32_t rcv_nxt, rcv_wup, rcv_wnd, snd_una, snd_nxt, write_seq, tsoffset, srtt_us, retrans_stamp, rto_stamp, segs_in,
      lsndtime, copied_seq;
  uint64_t bytes_received, bytes_acked, first_tx_mstamp;
  uint16_t total_rto, total_rto_recoveries;
  bool is_mptcp;
  uint8_t tcp_usec_ts : 1, repair : 1;
};
struct hlist_node {
  hlist_node* next;
  hlist_node** pprev;
};
struct in6_addr {
  uint32_t words[4];
};
struct inet_sock {
  uint16_t inet_sport;
};
struct sock_common {
  hlist_node skc_node;
  uint32_t skc_daddr, skc_rcv_saddr;
  in6_addr skc_v6_daddr, skc_v6_rcv_saddr;
  uint16_t skc_num, skc_dport, skc_family;
  struct {
    struct net* net;
  } skc_net;
  uint32_t skc_tw_rcv_nxt, skc_tw_snd_nxt;
};
struct inet_timewait_sock {
  sock_common __tw_common;
};
struct tcp_timewait_sock {
  inet_timewait_sock tw_sk;
  uint32_t tw_rcv_wnd;
};
struct tcp_request_sock {
  uint32_t snt_isn, rcv_nxt;
};
// NOLINTEND(readability-identifier-naming, bugprone-reserved-identifier)

// A field of a few bits, within one byte.
#define HOVER_BITS(whole, field)                                                         \
  detail::read_bits(whole, HOVER_FIELD_INFO((whole)->field, BPF_CORE_FIELD_BYTE_OFFSET), \
                    HOVER_FIELD_INFO((whole)->field, BPF_CORE_FIELD_LSHIFT_U64),         \
                    HOVER_FIELD_INFO((whole)->field, BPF_CORE_FIELD_RSHIFT_U64))

// SocketView::count_shift, for the few sockets that have one. The next process takes it over.
extern "C" {
[[gnu::section(".maps")]] SocketWord hover_shifts_1;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {
namespace detail {

HOVER_INLINE uint64_t read_bits(const void* whole, uint32_t offset, uint32_t left_shift, uint32_t right_shift) {
  const uint8_t* at = static_cast<const uint8_t*>(whole) + offset;
  asm("" : "+r"(at));  // libbpf refuses to move a load whose field has another type in the running kernel.
  return uint64_t{*at} << left_shift >> right_shift;
}

HOVER_INLINE SocketClock read_clock(const tcp_sock* tcp) {
  return {HOVER_BITS(tcp, tcp_usec_ts) != 0, HOVER_FIELD(tcp->tsoffset)};
}

HOVER_INLINE void read_recovery(const tcp_sock* tcp, Recovery& recovery) {
  recovery.timeouts = HOVER_FIELD(tcp->inet_conn.icsk_retransmits);
  recovery.first_copy_at = HOVER_FIELD(tcp->retrans_stamp);
  if (recovery.first_copy_at == 0) return;
  recovery.first_timeout_at = HOVER_FIELD(tcp->rto_stamp);
  recovery.flight_began_at = HOVER_FIELD(tcp->first_tx_mstamp) / 1000;
  recovery.round_trip = HOVER_FIELD(tcp->srtt_us) / 8 / 1000;
  recovery.least_round_trip = HOVER_FIELD(tcp->rtt_min.s[0].v) / 1000;
}

// With a TCP_USER_TIMEOUT the first retransmission may be the last, and so may any probe of a shut window.
HOVER_INLINE bool may_time_out(const tcp_sock* tcp, uint32_t timeouts) {
  if (timeouts > 1 || HOVER_FIELD(tcp->inet_conn.icsk_probes_out) > 1) return true;
  return HOVER_FIELD(tcp->inet_conn.icsk_user_timeout) != 0 &&
         (timeouts | HOVER_FIELD(tcp->inet_conn.icsk_probes_tstamp)) != 0;
}

// Whether a server made it with TCP_REPAIR, to go on with another socket's connection. Only then was it bound by name.
HOVER_INLINE bool is_restored(const sock* socket) {
  constexpr uint64_t has_bound_port = 8;  // SOCK_BINDPORT_LOCK
  return (HOVER_BITS(socket, sk_userlocks) & has_bound_port) != 0;
}

}  // namespace detail

// Whether any map has a value for it. Most have none, and this spares them the calls.
HOVER_INLINE bool has_storage(const tcp_sock* tcp) {
  return HOVER_FIELD(reinterpret_cast<const sock*>(tcp)->sk_bpf_storage) != nullptr;
}

HOVER_INLINE uint32_t count_shift_of(bpf_sock* socket) {
  const auto* shift = call<uint32_t*>(BPF_FUNC_sk_storage_get, &hover_shifts_1, socket, 0ULL, 0ULL);
  return shift != nullptr ? *shift : 0;
}

// The end of the window that it has offered.
HOVER_INLINE uint32_t window_edge_of(const tcp_sock* tcp) {
  return HOVER_FIELD(tcp->rcv_wup) + HOVER_FIELD(tcp->rcv_wnd);
}

// All but the count's shift. It makes no call, so the compiler leaves out whatever is not used.
HOVER_INLINE void view_tcp(const bpf_sock* socket, const tcp_sock* tcp, SocketView& view) {
  view.state = SocketState::open;
  view.clock = detail::read_clock(tcp);
  view.stamped = StampMark::is_on(view.clock);
  view.counts_stalls = StampMark::counts_stalls(view.clock);
  view.receive_next = HOVER_FIELD(tcp->rcv_nxt);
  view.bytes_received = HOVER_FIELD(tcp->bytes_received);
  view.window = HOVER_FIELD(tcp->rcv_wnd);
  view.buffer = HOVER_FIELD(reinterpret_cast<const sock*>(tcp)->sk_rcvbuf);
  view.send_unacked = HOVER_FIELD(tcp->snd_una);
  view.bytes_acked = HOVER_FIELD(tcp->bytes_acked);
  view.send_next =
      HOVER_FIELD(tcp->write_seq);  // snd_nxt moves only once a segment has left, and its ACK can be quicker.
  view.segments_in = HOVER_FIELD(tcp->segs_in);
  view.is_restored = detail::is_restored(reinterpret_cast<const sock*>(tcp));
  view.all_timeouts = HOVER_FIELD(tcp->total_rto);
  view.all_stalls = HOVER_FIELD(tcp->total_rto_recoveries);
  asm volatile("" ::: "memory");  // In this order, a timeout on another core can only make an original pass for a copy.
  detail::read_recovery(tcp, view.recovery);
  view.may_time_out = detail::may_time_out(tcp, view.recovery.timeouts);
  view.may_end = socket->state != BPF_TCP_ESTABLISHED || view.may_time_out;
  constexpr uint8_t both_ways = 3;  // SHUTDOWN_MASK
  view.is_held = HOVER_FIELD(reinterpret_cast<const sock*>(tcp)->sk_shutdown) != both_ways;
  view.finished = socket->state == BPF_TCP_FIN_WAIT1;
}

HOVER_INLINE void view_open_socket(bpf_sock* socket, SocketView& view) {
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket);
  if (tcp == nullptr) return;
  view_tcp(socket, tcp, view);
  view.count_shift = count_shift_of(socket);
}

// How much of what its server has written the socket that sent this has yet to send for the first time.
HOVER_INLINE uint32_t unsent_by_sender(__sk_buff* buffer) {
  bpf_sock* sender = buffer->sk;
  const auto* tcp = sender != nullptr ? call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, sender) : nullptr;
  return tcp != nullptr ? HOVER_FIELD(tcp->write_seq) - HOVER_FIELD(tcp->snd_nxt) : 0;
}

// Of the client's full segments, as the kernel has measured them.
HOVER_INLINE uint16_t segment_size_of(bpf_sock* socket) {
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket);
  return tcp != nullptr ? HOVER_FIELD(tcp->inet_conn.icsk_ack.rcv_mss) : 0;
}

// The MTU to which it cuts the segments that it is retransmitting. Zero if there are none, or if they leave by another
// device than this.
HOVER_INLINE uint32_t known_mtu_of(bpf_sock* socket, uint32_t device) {
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket);
  if (tcp == nullptr || HOVER_FIELD(tcp->inet_conn.icsk_retransmits) == 0) return 0;
  const auto* whole = detail::struct_around<sock>(tcp);
  const dst_entry* route = HOVER_FIELD(whole->sk_dst_cache);
  const net_device* way_out = HOVER_FIELD(route->dev);
  const auto index = static_cast<uint32_t>(HOVER_FIELD(way_out->ifindex));  // Zero while it has no route.
  return index == device || index == 0 ? HOVER_FIELD(tcp->inet_conn.icsk_pmtu_cookie) : 0;
}

// Whether the socket that sent this is open, and its server has read all that came.
HOVER_INLINE bool has_sender_read_all(__sk_buff* buffer) {
  bpf_sock* sender = buffer->sk;
  const auto* tcp = sender != nullptr ? call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, sender) : nullptr;
  return tcp != nullptr && HOVER_FIELD(tcp->copied_seq) == HOVER_FIELD(tcp->rcv_nxt);
}

// If there is no memory for it, the client's next segment asks again.
HOVER_INLINE void set_count_shift(bpf_sock* socket, uint32_t count_shift) {
  constexpr uint64_t create = BPF_SK_STORAGE_GET_F_CREATE;
  if (auto* shift = call<uint32_t*>(BPF_FUNC_sk_storage_get, &hover_shifts_1, socket, 0ULL, create))
    *shift = count_shift;
}

HOVER_INLINE Listener view_listener(bpf_sock* socket) {
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket);
  if (tcp == nullptr) return Listener::none;
  const auto* queue = reinterpret_cast<const sock*>(tcp);
  return HOVER_FIELD(queue->sk_ack_backlog) > HOVER_FIELD(queue->sk_max_ack_backlog) ? Listener::full : Listener::ready;
}

// The kernel's helpers that cast a TIME_WAIT or a half-open socket refuse those of a Multipath listener.
HOVER_INLINE void view_time_wait(bpf_sock* socket, SocketView& view) {
  const auto* remnant = detail::struct_around<tcp_timewait_sock>(socket);
  view.state = SocketState::time_wait;
  view.receive_next = HOVER_FIELD(remnant->tw_sk.__tw_common.skc_tw_rcv_nxt);
  view.send_next = view.send_unacked = HOVER_FIELD(remnant->tw_sk.__tw_common.skc_tw_snd_nxt);
  view.bytes_received = view.buffer = view.window = HOVER_FIELD(remnant->tw_rcv_wnd);
  view.bytes_acked = Position::slack;
}

HOVER_INLINE void view_handshake(bpf_sock* socket, SocketView& view) {
  const auto* request = detail::struct_around<tcp_request_sock>(socket);
  view.state = SocketState::handshake;
  view.receive_next = HOVER_FIELD(request->rcv_nxt);
  view.send_next = view.send_unacked = HOVER_FIELD(request->snt_isn) + 1;
}

// The half-open socket that sent this. Null if the answer is a cookie or a SYN proxy's.
HOVER_INLINE const bpf_sock* half_open_sender(__sk_buff* buffer) {
  const bpf_sock* sender = buffer->sk;
  return sender != nullptr && sender->state == BPF_TCP_NEW_SYN_RECV ? sender : nullptr;
}

// Whether that socket is still in the kernel's table. A firewall may have held its answer until it had gone.
HOVER_INLINE bool has_waiting_sender(__sk_buff* buffer, uint32_t isn) {
  const bpf_sock* sender = half_open_sender(buffer);
  if (sender == nullptr) return false;
  const auto* request = detail::struct_around<tcp_request_sock>(sender);
  return HOVER_FIELD(request->snt_isn) == isn &&
         HOVER_FIELD(reinterpret_cast<const sock_common*>(request)->skc_node.pprev) != nullptr;
}

template <bpf_func_id lookup = BPF_FUNC_skc_lookup_tcp>
HOVER_INLINE bpf_sock* look_up_socket(__sk_buff* buffer, const Address& service, const Flow& flow) {
  const uint64_t ports = __builtin_bswap32(flow.client_port << 16 | flow.service_port);
  const uint64_t this_namespace = BPF_F_CURRENT_NETNS;
  if (flow.client.is_ipv4()) {
    const uint64_t tuple[] = {flow.client.tail >> 32 | service.tail >> 32 << 32, ports};
    return call<bpf_sock*>(lookup, buffer, tuple, sizeof bpf_sock_tuple::ipv4, this_namespace, 0ULL);
  }
  const uint64_t tuple[] = {flow.client.head, flow.client.tail, service.head, service.tail, ports};
  return call<bpf_sock*>(lookup, buffer, tuple, sizeof bpf_sock_tuple::ipv6, this_namespace, 0ULL);
}

// The flow's socket, or else its listener, or null. Release it.
HOVER_INLINE bpf_sock* find_socket(__sk_buff* buffer, const Address& service, const Flow& flow) {
  bpf_sock* socket = look_up_socket(buffer, service, flow);
#ifdef HOVER_ENDPOINTS
  // Only the listener is at the target port. Its sockets have the service's, as the client sees it.
  if (socket != nullptr && socket->state != BPF_TCP_LISTEN) return socket;
  if (const auto target = static_cast<uint16_t>(hover_target_of(flow.service_port)); target != 0) {
    if (socket != nullptr) call<long>(BPF_FUNC_sk_release, socket);
    return look_up_socket(buffer, service, {flow.client, 0, target});
  }
#endif
  return socket;
}

// `socket` is what find_socket() gave.
HOVER_INLINE void view_socket(__sk_buff* buffer, const Address& service, const Flow& flow, bpf_sock* socket,
                              SocketView& view) {
  const uint32_t state = socket->state;
  if (state == BPF_TCP_LISTEN) {
    view.listener = view_listener(socket);
    return;
  }
  if (state != BPF_TCP_NEW_SYN_RECV && state != BPF_TCP_TIME_WAIT) return view_open_socket(socket, view);
  state == BPF_TCP_TIME_WAIT ? view_time_wait(socket, view) : view_handshake(socket, view);
  // No client has port 0, so this can only find a listener.
  if (bpf_sock* listener = find_socket(buffer, service, {flow.client, 0, flow.service_port})) {
    view.listener = view_listener(listener);
    call<long>(BPF_FUNC_sk_release, listener);
  }
}

}  // namespace hover
