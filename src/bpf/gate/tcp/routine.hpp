// SPDX-License-Identifier: MIT OR GPL-2.0
// Runs packet/gate/tcp/routine.hpp. A frame that is declined is left as it came.
#pragma once

#include "bpf/gate/action.hpp"
#include "bpf/gate/services.hpp"
#include "bpf/gate/tcp/probe.hpp"
#include "packet/gate/tcp/routine.hpp"

namespace hover {

inline constexpr int declined = -2;

namespace detail {

// `number_at` and `clock_at` are in the TCP header, and `before` is what they and the window hold.
HOVER_INLINE bool rewrite_words(__sk_buff* buffer, const Packet& packet, uint32_t number_at, uint32_t clock_at,
                                const RoutineWords& before, const RoutineWords& words) {
  return rewrite_tcp_word(buffer, packet, packet.transport_at + number_at, before.number, words.number) &&
         rewrite_window(buffer, packet, words.window) &&
         (packet.timestamp_at == 0 ||
          rewrite_tcp_word(buffer, packet, packet.transport_at + clock_at, before.clock, words.clock));
}

HOVER_INLINE const Splice* own_splice(bpf_sock* socket, const tcp_sock* tcp) {
  return has_storage(tcp) ? call<Splice*>(BPF_FUNC_sk_storage_get, &hover_splices_1, socket, 0ULL, 0ULL) : nullptr;
}

// The segment is not tied to its socket. See hand_to_kernel().
template <bool ipv4>
HOVER_INLINE int take_routine(__sk_buff* buffer) {
  const GateTables* tables = find_tables();
  const Frame frame = reach(buffer, tunnelled_at + plain_ip_size<ipv4> + stamped_header_size);
  Packet packet;
  if (tables == nullptr ||
      !read_routine<ipv4>(frame.begin + tunnelled_at, frame.end, buffer->len - tunnelled_at, packet) ||
      !is_held(tables->service, packet.destination))
    return declined;
  bpf_sock* socket = find_socket(buffer, packet.destination, packet.inbound_flow());
  if (socket == nullptr) return declined;
  SocketView view;
  RoutineWords words;
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket);
  if (tcp != nullptr) view_tcp(socket, tcp, view);
  const bool is_routine =
      tcp != nullptr && admit_routine(view, window_edge_of(tcp), own_splice(socket, tcp), packet, words);
  const bool may_merge = is_part_of_upload(view, packet);
  call<long>(BPF_FUNC_sk_release, socket);
  if (!is_routine) return declined;
  if (!unwrap(buffer, ipv4) ||
      !rewrite_words(buffer, packet, 8, 28, {packet.ack, packet.timestamp_echo, packet.window}, words))
    return drop(Drop::send_failed);
  count_delivered(packet);
  return may_merge ? send_to_merger(buffer, call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000) : TC_ACT_OK;
}

template <bool ipv4>
HOVER_INLINE int stamp_routine(__sk_buff* buffer) {
  const GateTables* tables = find_tables();
  const Frame frame(buffer);
  bpf_sock* socket = buffer->sk;
  Packet packet;
  if (tables == nullptr || socket == nullptr ||
      !read_routine<ipv4>(frame.begin + ethernet_size, frame.end, buffer->len - ethernet_size, packet) ||
      !is_held(tables->service, packet.source) || tables->router_count != 0 || has_relays() ||
      !is_connected_to(*socket, packet.destination))
    return declined;
  if (socket = call<bpf_sock*>(BPF_FUNC_sk_fullsock, socket); socket == nullptr) return declined;
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket);
  if (tcp == nullptr || (packet.payload_size() != 0 && packet.seq != HOVER_FIELD(tcp->snd_nxt))) return declined;
  packet.called = called_at(tables->service, packet.source);
  const FlowHash hash = hash_flow(tables->key, packet.outbound_flow());
  SocketView view;
  view_tcp(socket, tcp, view);
  if (has_storage(tcp)) view.count_shift = count_shift_of(socket);
  const Splice* splice = own_splice(socket, tcp);
  // Only a socket that was made from an ACK has the mark. Any other may have a splice that it had no memory to copy.
  if (splice == nullptr && !view.stamped && recent_splice(hash) != nullptr) return declined;
  RoutineWords words;
  if (!release_routine(*tables, view, HOVER_FIELD(tcp->inet_conn.icsk_ack.rcv_mss), splice, packet, hash, words))
    return declined;
  if (!rewrite_words(buffer, packet, 4, 24, {packet.seq, packet.timestamp, packet.window}, words)) return lost;
  count_returned(buffer, packet);
  tap_reply(buffer);
  return TC_ACT_OK;
}

}  // namespace detail

// NOLINTBEGIN(misc-definitions-in-headers)
// For a balancer's datagram.
extern "C" [[gnu::noinline]] int hover_take_routine(__sk_buff* buffer) {
  const Frame frame(buffer);
  if (frame.begin + tunnelled_at > frame.end || is_tracked(buffer)) return declined;
  return frame.begin[datagram_at + 1] == protocol::ipv4 ? detail::take_routine<true>(buffer)
                                                        : detail::take_routine<false>(buffer);
}

// For any frame at the device that it is to leave by. Returns TC_ACT_OK if it is a reply, and ready.
extern "C" [[gnu::noinline]] int hover_stamp_routine(__sk_buff* buffer) {
  if (buffer->protocol == __builtin_bswap16(ethertype_ipv4)) return detail::stamp_routine<true>(buffer);
  return buffer->protocol == __builtin_bswap16(ethertype_ipv6) ? detail::stamp_routine<false>(buffer) : declined;
}
// NOLINTEND(misc-definitions-in-headers)

}  // namespace hover
