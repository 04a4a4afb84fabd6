// SPDX-License-Identifier: MIT OR GPL-2.0
// Carries out the judgement on a balancer's packet.
#pragma once

#include "bpf/gate/reply.hpp"
#include "bpf/gate/tcp/splice.hpp"
#include "packet/gate/tcp/upload.hpp"
#include "packet/paths.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the kernel's name
struct bpf_tcp_req_attrs {
  uint32_t rcv_tsval, rcv_tsecr;
  uint16_t mss;
  uint8_t rcv_wscale, snd_wscale, ecn_ok, wscale_ok, sack_ok, tstamp_ok, usec_ts_ok, reserved[3];
};

// Of Linux 6.9. Without it every connection is spliced, and the verifier drops the call.
extern "C" [[gnu::section(".ksyms"), gnu::weak]] int bpf_sk_assign_tcp_reqsk(__sk_buff*, sock*, bpf_tcp_req_attrs*,
                                                                             int);

namespace hover {

// Changes one word of a datagram that may have a checksum.
HOVER_INLINE bool change_word(__sk_buff* buffer, uint32_t at, uint32_t before, uint32_t after) {
  // A checksum makes up for the change in the sum of the whole frame. With none, that sum must change.
  uint16_t sum = 0;
  if (read_bytes(buffer, datagram_at - 2, &sum, sizeof sum) && sum == 0)
    return overwrite(buffer, at, &after, sizeof after);
  return call<long>(BPF_FUNC_skb_store_bytes, buffer, at, &after, sizeof after, 0ULL) == 0 &&
         call<long>(BPF_FUNC_l4_csum_replace, buffer, datagram_at - 2, uint64_t{before}, uint64_t{after},
                    4ULL | BPF_F_MARK_MANGLED_0) == 0;
}

// Only the label's second word may change.
HOVER_INLINE bool relabel(__sk_buff* buffer, auto change) {
  alignas(4) uint8_t bytes[label_size];
  Label label;
  if (!read_bytes(buffer, datagram_at, bytes, label_size) ||
      read_label(bytes, bytes + label_size, label) != Drop::none || !change(label)) {
    return false;
  }
  const auto before = load<uint32_t>(bytes + 4);
  write_label(bytes, label, bytes[1] == protocol::ipv4);
  return change_word(buffer, datagram_at + 4, before, load<uint32_t>(bytes + 4));
}

// Nobody measures the way back, so each of a client's tries takes another path.
HOVER_STEP(vary_path) {
  constexpr uint64_t turn_us = 200'000;
  constexpr uint32_t ports_at = datagram_at - 8;
  alignas(4) uint8_t ports[4];
  if (!read_bytes(buffer, ports_at, ports, sizeof ports)) return 0;
  const auto before = load<uint32_t>(ports);
  store16(ports, first_path_port + (work.in.hash.low() + work.now_us / turn_us) % path_count);
  return change_word(buffer, ports_at, before, load<uint32_t>(ports)) ? 1 : 0;
}

// Swapping the addresses leaves both checksums as they are.
HOVER_STEP(bounce) {
  if (is_reply_probe(work.in.packet)) return take_reply_probe(buffer, work);
  const bool may_bounce = relabel(buffer, [](Label& label) __attribute__((always_inline)) {
    label.leg = Leg::bounce;
    return label.evidence != Evidence::lookup;
  });
  uint32_t addresses[2];
  if (!may_bounce || !read_bytes(buffer, ethernet_size + 12, addresses, sizeof addresses)) return drop(Drop::no_owner);
  const uint32_t swapped[] = {addresses[1], addresses[0]};
  if (!overwrite(buffer, ethernet_size + 12, swapped, sizeof swapped) || vary_path(buffer, work) == 0)
    return drop(Drop::send_failed);
  count(&GateCounts::bounced);
  alignas(8) bpf_fib_lookup route{};
  route.ipv4_src = addresses[1];
  const Address balancer = Address::of({__builtin_bswap32(addresses[0])});
  const long found = find_route(buffer, device(&GateLocal::own_device), balancer, work.in.hash, route);
  if (found == BPF_FIB_LKUP_RET_NOT_FWDED) return TC_ACT_OK;  // The balancer may be on this host.
  return may_tunnel_in_clear() ? leave_as_found(buffer, found, route) : drop(Drop::send_failed);
}

// Only a SYN's label has a use for its `attempt`, so that of any other packet can carry its step.
HOVER_STEP(queue_copy) {
  const bool marked = relabel(buffer, [&](Label& label) __attribute__((always_inline)) {
    label.attempt = static_cast<uint8_t>(work.judgement.again);
    return true;
  });
  return marked ? call<int>(BPF_FUNC_clone_redirect, buffer, buffer->ifindex, uint64_t{BPF_F_INGRESS}) : TC_ACT_SHOT;
}

// For a segment that the gate has made for its own host. Some kernels' nftables check an IPv6 segment for a SYN proxy
// as if it were IPv4, and drop it, unless a network card has checked it already (journal/who-makes-the-socket.md).
HOVER_INLINE void vouch_for_checksum(__sk_buff* buffer) {
  if (buffer->protocol == __builtin_bswap16(ethertype_ipv6))
    call<long>(BPF_FUNC_csum_level, buffer, uint64_t{BPF_CSUM_LEVEL_INC});
}

HOVER_STEP(put_segment) {
  const Packet& packet = work.in.packet;
  if (const auto* local = only_value<GateLocal>(&local_map);
      local != nullptr && work.judgement.action == Action::answer)
    local->segment_limits.apply(packet.inbound_flow(), work.judgement.segment.options);
  const BarePacket bare(packet.destination, packet.inbound_flow(), work.judgement.segment);
  return replace_packet(buffer, bare) ? TC_ACT_OK : TC_ACT_SHOT;
}

// Leaves in the frame the packet that the judgement is about.
HOVER_STEP(prepare) {
  const Packet& packet = work.in.packet;
  const Judgement& judgement = work.judgement;
  if (judgement.again != Step::none) queue_copy(buffer, work);
  if (!unwrap(buffer, packet.destination.is_ipv4())) return TC_ACT_SHOT;
  if (judgement.replaced) return put_segment(buffer, work);
  const bool rewritten = packet.timestamp_at == 0 ||
                         rewrite_tcp_word(buffer, packet, packet.echo_at(), packet.timestamp_echo, judgement.echo);
  return rewritten ? TC_ACT_OK : TC_ACT_SHOT;
}

HOVER_STEP(reply_directly) { return send_to_client(buffer, *gate.tables, work.in.packet.source, work.in.hash); }

HOVER_STEP(reply) {
  if (work.is_own_call) return vouch_for_checksum(buffer), send_inward(buffer);
  count(work.judgement.action == Action::answer ? &GateCounts::answered : &GateCounts::resets);
  const int action = relay_if_need_be(buffer, work);
  return action != not_ours ? action : reply_directly(buffer, work);
}

HOVER_INLINE bool assign_new_socket(__sk_buff* buffer, bpf_sock* listener, const Work& work) {
  if (constants.opens_from_acks == 0) return false;
  const Terms& terms = work.judgement.terms;
  const bool scales = terms.options.scale != Offer::no_scale;
  // A later segment's timestamp would make the kernel refuse the first (PAWS), which may be on its way.
  bpf_tcp_req_attrs attributes{.rcv_tsval = work.judgement.replaced ? 0 : work.in.packet.timestamp,
                               .rcv_tsecr = terms.clock,
                               .mss = terms.options.mss,
                               .rcv_wscale = scales ? own_window_scale : uint8_t{0},
                               .snd_wscale = scales ? terms.options.scale : uint8_t{0},
                               .ecn_ok = terms.options.ecn,
                               .wscale_ok = scales,
                               .sack_ok = terms.options.sack,
                               .tstamp_ok = terms.options.timestamps};
  auto* whole = call<sock*>(BPF_FUNC_skc_to_tcp_sock, listener);
  return whole != nullptr && bpf_sk_assign_tcp_reqsk(buffer, whole, &attributes, sizeof attributes) == 0;
}

// Each core has a queue of its own there, so the segments stay on it. They come back by one device, which must be the
// one that a firewall expects.
HOVER_INLINE int send_to_merger(__sk_buff* buffer, uint64_t now_ms) {
  auto* local = only_value<GateLocal>(&local_map);
  if (local == nullptr || buffer->ifindex != local->fleet_device) return TC_ACT_OK;
  if (now_ms >= local->merges_until_ms.get()) return local->has_uploads.set(1), TC_ACT_OK;
  buffer->tc_index = merging;
  buffer->queue_mapping = call<uint32_t>(BPF_FUNC_get_smp_processor_id) % local->merger_queues + 1;
  return call<int>(BPF_FUNC_redirect, local->merger_device, 0ULL);
}

HOVER_INLINE void count_delivered(const Packet& packet) {
  if (auto* counts = only_value<GateCounts>(&counts_map)) {
    ++counts->delivered;
    counts->delivered_bytes += packet.length;
  }
}

HOVER_INLINE void count_returned(const __sk_buff* buffer, const Packet& packet) {
  const uint32_t segments = buffer->gso_segs > 1 ? buffer->gso_segs : 1;
  if (auto* counts = only_value<GateCounts>(&counts_map)) {
    counts->returned += segments;
    counts->returned_bytes += packet.length + (segments - 1) * packet.payload_at;
  }
}

// `socket` is the one that was judged. If it has closed since, the kernel would answer the packet with a RST, so the
// packet is tied to it. That costs a route lookup, so an established socket's are not. Such a RST is right unless the
// socket is being moved, and then screen_reset() drops it. An endpoint's listener may be on a port where TCP would not
// look.
HOVER_INLINE int hand_to_kernel(__sk_buff* buffer, bpf_sock* socket, const Splice* splice, const Work& work) {
  const Packet& packet = work.in.packet;
  // After the merger, a segment is held against the socket's own numbers.
  const bool may_merge = !work.judgement.replaced && (splice == nullptr || !splice->is_proxied(work.socket));
  if (work.judgement.action == Action::open) {
    if (!assign_new_socket(buffer, socket, work)) return drop(Drop::not_opened);
  } else if (may_merge && is_part_of_upload(work.socket, packet) &&
             send_to_merger(buffer, work.now_us / 1000) == TC_ACT_REDIRECT) {
    count_delivered(packet);
    return TC_ACT_REDIRECT;
  } else if (packet.kind == PacketKind::segment && (work.socket.state != SocketState::none || serves_endpoints) &&
             (socket->state != BPF_TCP_ESTABLISHED || work.judgement.replaced) &&
             call<long>(BPF_FUNC_sk_assign, buffer, socket, 0ULL) != 0) {
    return drop(Drop::out_of_order);
  }
  count_delivered(packet);
  return TC_ACT_OK;
}

HOVER_STEP(tell_process) {
  if (work.judgement.notice == Notice::Kind::opened) work.in.syn.isn = work.judgement.client_isn;
  return notify(work.judgement.notice, work.in.packet.inbound_flow(), work.in.syn), 0;
}

// Another core may have opened the socket since this one looked. What was read since would then mislead: the cookie is
// spent, and a socket that is half closed has a closed record already.
HOVER_STEP(has_opened_since) {
  const Packet& packet = work.in.packet;
  if (work.socket.state != SocketState::none || packet.opens()) return 0;
  bpf_sock* socket = find_socket(buffer, packet.destination, packet.inbound_flow());
  if (socket == nullptr) return 0;
  const bool is_listener = socket->state == BPF_TCP_LISTEN;
  call<long>(BPF_FUNC_sk_release, socket);
  return is_listener ? 0 : 1;
}

// Only once, or a socket that cannot be read would keep the packet going round.
HOVER_STEP(look_again) {
  work.judgement.drop(Drop::out_of_order);
  work.judgement.again = work.in.step == Step::waited ? Step::none : Step::waited;
  return 0;
}

HOVER_STEP(is_damaged) { return is_intact(buffer, tunnelled_at, work.in.packet) ? 0 : 1; }

HOVER_INLINE int act(__sk_buff* buffer, bpf_sock* socket, Splice* splice, Work& work) {
  Judgement& judgement = work.judgement;
  if (judgement.action == Action::open && socket != nullptr)
    constants.opens_from_acks == 0 || needs_handshake(socket) ? open_by_splice(buffer, work)
                                                              : open_by_either_way(buffer, work);
  if ((judgement.action == Action::bounce || judgement.action == Action::reset) &&
      has_opened_since(buffer, work) != 0) {
    look_again(buffer, work);
  }
  if ((needs_checksum(judgement) || work.overshoot != 0) && is_damaged(buffer, work) != 0)
    return drop(Drop::bad_checksum);
  const Action action = judgement.action;
  if (action == Action::drop && judgement.again != Step::none) return queue_copy(buffer, work), TC_ACT_SHOT;
  if (action == Action::drop) return drop(judgement.reason);
  if (action == Action::bounce) return bounce(buffer, work);
  if (prepare(buffer, work) != TC_ACT_OK) return drop(Drop::send_failed);
  if (judgement.notice != Notice::Kind::none) tell_process(buffer, work);
  if (action == Action::answer || action == Action::reset) return reply(buffer, work);
  if (judgement.replaced) vouch_for_checksum(buffer);
  if (splice != nullptr && action == Action::deliver && !judgement.replaced &&
      splice_inbound(buffer, work, splice) != TC_ACT_OK) {
    return drop(Drop::send_failed);
  }
  return socket != nullptr ? hand_to_kernel(buffer, socket, splice, work) : TC_ACT_SHOT;
}

}  // namespace hover
