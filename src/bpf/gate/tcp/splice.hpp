// SPDX-License-Identifier: MIT OR GPL-2.0
// Keeps each spliced connection's packet/gate/tcp/splice.hpp, and translates its packets.
#pragma once

#include "bpf/gate/step.hpp"
#include "bpf/gate/tcp/host.hpp"
#include "bpf/gate/tcp/living.hpp"
#include "packet/gate/tcp/splice.hpp"

// The kernel takes only C types.
struct SpliceWords {
  uint32_t words[sizeof(hover::Splice) / sizeof(uint32_t)];
};

// By the flow's hash.
struct FlowSplices {
  int (*type)[BPF_MAP_TYPE_LRU_HASH];
  int (*max_entries)[65'536];
  uint64_t* key;
  decltype(SpliceWords::words)* value;
};

struct FlowSizes {
  int (*type)[BPF_MAP_TYPE_LRU_HASH];
  int (*max_entries)[16'384];
  uint64_t* key;
  uint16_t* value;
};

// When the gate began to challenge SYNs for a socket, in milliseconds.
struct Challenges {
  int (*type)[BPF_MAP_TYPE_LRU_HASH];
  int (*max_entries)[16'384];
  uint64_t* key;
  uint64_t* value;
};

// The answers that a splice has given up for a later one, by the flow's hash and their number. A firewall may still
// hold the last ACK of any.
struct EarlierAnswers {
  int (*type)[BPF_MAP_TYPE_LRU_HASH];
  int (*max_entries)[16'384];
  uint64_t* key;
  uint32_t (*value)[sizeof(hover::HostAnswer) / sizeof(uint32_t)];
};

extern "C" {
[[gnu::section(".maps")]] Challenges challenges_map;  // NOLINT(misc-definitions-in-headers)
}

// The next process takes these over.
// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
// For the time before there is a socket, and for TIME_WAIT.
[[gnu::section(".maps")]] FlowSplices hover_ends_1;
// The segment sizes that SYNs announced, if they are too small for a cookie to hold.
[[gnu::section(".maps")]] FlowSizes hover_sizes_1;
[[gnu::section(".maps")]] EarlierAnswers answers_map;
}
// NOLINTEND(misc-definitions-in-headers)

// As HOVER_STEP, for a step that needs the flow's splice, which may be null.
#define HOVER_SPLICE_STEP(name)                                                                               \
  HOVER_INLINE int name##_body(__sk_buff*, Work&, const Splice*);                                             \
  /* NOLINTNEXTLINE(misc-definitions-in-headers) */                                                           \
  extern "C" [[gnu::noinline]] int hover_##name(__sk_buff* buffer, WorkWords* words, SpliceWords* of) {       \
    asm volatile("" : "+r"(buffer));                                                                          \
    if (words == nullptr) return TC_ACT_SHOT;                                                                 \
    return name##_body(buffer, *reinterpret_cast<Work*>(words->words), reinterpret_cast<Splice*>(of));        \
  }                                                                                                           \
  HOVER_INLINE int name(__sk_buff* buffer, Work& work, Splice* splice) {                                      \
    return hover_##name(buffer, reinterpret_cast<WorkWords*>(&work), reinterpret_cast<SpliceWords*>(splice)); \
  }                                                                                                           \
  HOVER_INLINE int name##_body([[maybe_unused]] __sk_buff* buffer, Work& work, const Splice* splice)

namespace hover {

HOVER_INLINE Splice* recent_splice(const FlowHash& hash) {
  return call<Splice*>(BPF_FUNC_map_lookup_elem, &hover_ends_1, &hash.bits);
}

// The splice of the flow's connection, for when there is no socket that holds it.
HOVER_INLINE Splice* last_splice(const FlowHash& hash) {
  Splice* listed = find_living(hash);
  if (listed == nullptr) return recent_splice(hash);
  return listed->is_answered() ? listed : nullptr;
}

HOVER_SPLICE_STEP(list_flow) { return list_as_living(work.in.hash, splice), 0; }

HOVER_INLINE void forget_splice(const FlowHash& hash) {
  if (recent_splice(hash) != nullptr) call<long>(BPF_FUNC_map_delete_elem, &hover_ends_1, &hash.bits);
}

// Makes the splice go by the host's answer that had this number. Returns false if none had.
HOVER_INLINE bool choose_answer(Splice& splice, const FlowHash& hash, uint32_t isn) {
  if (isn == splice.host_isn) return true;
  const uint64_t key = hash.bits ^ isn;
  const auto* earlier = call<HostAnswer*>(BPF_FUNC_map_lookup_elem, &answers_map, &key);
  if (earlier != nullptr) splice.go_by(*earlier);
  return earlier != nullptr;
}

// A socket that opens with another number than the host's last answer is an earlier answer's, or behind a SYN proxy.
HOVER_INLINE void settle_answer(Splice& splice, const FlowHash& hash, uint32_t socket_isn) {
  choose_answer(splice, hash, socket_isn);
  splice.socket_isn = socket_isn;
}

// The splice of an open socket, or null if it has none. Puts `view` into the client's numbers.
HOVER_INLINE Splice* follow_open_splice(bpf_sock* socket, const FlowHash& hash, SocketView& view) {
  auto* splice = call<Splice*>(BPF_FUNC_sk_storage_get, &hover_splices_1, socket, 0ULL, 0ULL);
  if (splice == nullptr) {
    splice = view.is_restored ? last_splice(hash) : recent_splice(hash);
    if (splice == nullptr) return nullptr;
    if (!view.is_restored) {
      if (!splice->made(view)) return nullptr;
      if (view.bytes_acked == 0) settle_answer(*splice, hash, view.own_isn());
      if (!splice->is_answered()) splice->answers.set(1);  // By an earlier try.
    }
    if (!splice->is_answered()) return nullptr;
    call<void*>(BPF_FUNC_sk_storage_get, &hover_splices_1, socket, splice, uint64_t{BPF_SK_STORAGE_GET_F_CREATE});
  } else if (view.may_end && recent_splice(hash) == nullptr) {
    call<long>(BPF_FUNC_map_update_elem, &hover_ends_1, &hash.bits, splice, uint64_t{BPF_NOEXIST});
  }
  splice->translate(view);
  return splice;
}

// The same for a socket in any state, and for a listener. Whatever else begins a connection forgets the flow's last
// splice, so the one that is found is this socket's.
HOVER_INLINE Splice* follow_splice(bpf_sock* socket, const FlowHash& hash, SocketView& view) {
  if (view.state == SocketState::open) return follow_open_splice(socket, hash, view);
  Splice* splice = recent_splice(hash);
  if (splice == nullptr || !splice->is_answered()) return nullptr;
  if (view.state != SocketState::none) splice->translate(view);
  return splice;
}

// The client may have been offered a wider window than the host's. Its firewall would take a segment that starts beyond
// that for a stranger's, and may reset the client.
HOVER_INLINE uint32_t overshoot_of(bpf_sock* socket, const Packet& packet) {
  const auto* tcp = call<tcp_sock*>(BPF_FUNC_skc_to_tcp_sock, socket);
  if (tcp == nullptr || packet.kind != PacketKind::segment || !may_answer_cookie(packet)) return 0;
  const uint32_t offered = window_edge_of(tcp);
  const uint32_t next = HOVER_FIELD(tcp->rcv_nxt);
  const uint32_t edge = after(next, offered) ? next : offered;
  return after(packet.seq, edge) ? packet.seq - edge : 0;
}

// Without such a segment's ACK, a server that writes before it reads on would wait for good. So that is passed on at
// the window's edge: TCP ignores the window of a segment that starts before the last one did. A bare ACK is only moved,
// and keeps its options.
HOVER_SPLICE_STEP(pass_ack_alone) {
  if (splice == nullptr || work.in.packet.end_seq() == work.in.packet.seq) return 0;
  if (auto* local = only_value<GateLocal>(&local_map); local != nullptr && splice->is_shrunk(work.socket.buffer))
    local->has_shrunk_buffers.set(1);
  work.judgement.replace(Action::deliver, {.seq = work.in.packet.seq - work.overshoot,
                                           .ack = splice->seq_for_host(work.in.packet.ack),
                                           .window = splice->window_for_host(work.in.packet.window),
                                           .flags = tcp::ack});
  return 0;
}

// For a SYN that meets an open socket. If that closed on another core, a firewall would be left with a handshake that
// nobody answers, and would drop the next splice's ACK. So the gate challenges the SYN itself. The number is a
// keepalive's, from which a connected client takes no window.
//
// A firewall that has forgotten the socket drops the client's RST unless it has seen a SYN. So one is let through if
// the socket has long outlived a challenge, by when no RST is on its way.
HOVER_STEP(challenge_syn) {
  constexpr uint64_t longest_reset_ms = 700;  // A client repeats its SYN after a second.
  if (!has_firewall(buffer, work.in.packet.source.is_ipv4())) return 0;
  const uint64_t key = work.in.hash.bits ^ work.socket.own_isn();
  const uint64_t now_ms = work.now_us / 1000;
  const auto* since_ms = call<uint64_t*>(BPF_FUNC_map_lookup_elem, &challenges_map, &key);
  if (since_ms == nullptr || now_ms > *since_ms + longest_reset_ms) {
    call<long>(BPF_FUNC_map_update_elem, &challenges_map, &key, &now_ms, uint64_t{BPF_ANY});
    if (since_ms != nullptr) return 0;
  }
  work.judgement.replace(Action::answer, {.seq = work.socket.send_unacked - 1,
                                          .ack = work.socket.receive_next,
                                          .window = 1,
                                          .flags = tcp::ack,
                                          .to_client = true});
  return 0;
}

// A flood may push it out, and the client then gets the least size that a cookie holds.
HOVER_INLINE void note_small_segments(const FlowHash& hash, const Offer& offer, bool ipv4) {
  if (offer.mss != 0 && offer.mss < Offer::unpack(0, ipv4).mss) {
    call<long>(BPF_FUNC_map_update_elem, &hover_sizes_1, &hash.bits, &offer.mss, uint64_t{BPF_ANY});
  }
}

// For a judgement to open a socket. Starts a splice unless the kernel can make the same socket from the ACK alone.
HOVER_INLINE void choose_opening(__sk_buff* buffer, const GateTables& tables, Work& work, bool must_splice) {
  const bool ipv4 = work.in.packet.source.is_ipv4();
  Offer& options = work.judgement.terms.options;
  if (const auto* local = only_value<GateLocal>(&local_map))
    local->segment_limits.apply_sack(work.in.packet.inbound_flow(), options);
  const auto* small = call<uint16_t*>(BPF_FUNC_map_lookup_elem, &hover_sizes_1, &work.in.hash.bits);
  if (small != nullptr && options.mss == Offer::unpack(0, ipv4).mss) {
    options.mss = *small;
  } else if (!must_splice && needs_no_handshake(buffer, ipv4, options)) {
    return forget_splice(work.in.hash);
  }
  Splice splice{};
  splice.begin(work.judgement, work.in.packet, first_stamp(tables, work.in.hash, work.judgement.terms.counts_stalls));
  if (const Splice* earlier = recent_splice(work.in.hash)) splice.follow(*earlier);
  if (call<long>(BPF_FUNC_map_update_elem, &hover_ends_1, &work.in.hash.bits, &splice, uint64_t{BPF_ANY}) != 0) {
    work.judgement.again = Step::none;
    return work.judgement.drop(Drop::not_opened);
  }
  start_splicing(splice, work.judgement);
  uint8_t ip[2];
  if (read_bytes(buffer, tunnelled_at, ip, sizeof ip))
    work.judgement.segment.traffic_class = (ipv4 ? ip[1] : ip[0] << 4 | ip[1] >> 4) & 0xfc;
}

HOVER_STEP(open_by_either_way) { return choose_opening(buffer, *gate.tables, work, false), 0; }
HOVER_STEP(open_by_splice) { return choose_opening(buffer, *gate.tables, work, true), 0; }

// A firewall's limit on SYNs would count a second one too, and refuse clients that it should admit.
HOVER_STEP(may_repeat_syn) {
  const auto* local = only_value<GateLocal>(&local_map);
  const bool ipv4 = work.in.packet.source.is_ipv4();
  if (local != nullptr && local->has_no_syn_limit.get()) return meets_unread_rules(buffer, ipv4) ? 0 : 1;
  return passes_netfilter(buffer, ipv4) ? 0 : 1;
}

// Returns 0 if the segment is for judge().
HOVER_SPLICE_STEP(judge_splice) {
  if (splice == nullptr && work.socket.state == SocketState::handshake) {
    const Splice* begun = recent_splice(work.in.hash);
    if (begun != nullptr && begun->holds_back(work.in.packet, work.socket))
      return work.judgement.drop(Drop::not_opened), 1;
  }
  const bool repeats_syn = work.socket.state == SocketState::handshake && may_repeat_syn(buffer, work) == 1;
  if (!go_on_splicing(splice, work.socket, work.in, work.judgement, repeats_syn)) return 0;
  if (work.in.step != splicing::sent_syn || work.judgement.action != Action::drop) return 1;
  if (Splice* unanswered = recent_splice(work.in.hash)) unanswered->is_awaited.set(1);
  return 1;
}

namespace detail {

HOVER_INLINE bool rewrite_window(__sk_buff* buffer, const Packet& packet, uint16_t window) {
  if (window == packet.window) return true;
  uint16_t flags = 0;
  if (!read_bytes(buffer, ethernet_size + packet.transport_at + 12, &flags, sizeof flags)) return false;
  const uint32_t rest = uint32_t{__builtin_bswap16(flags)} << 16;
  return rewrite_tcp_word(buffer, packet, packet.transport_at + 12, rest | packet.window, rest | window);
}

HOVER_INLINE bool rewrite_sack(__sk_buff* buffer, const Packet& packet, const Splice& splice) {
  constexpr uint32_t most_edges = 8;
  const uint32_t options_at = packet.transport_at + 20;
  const uint32_t size = packet.payload_at - options_at;
  if (size < (packet.timestamp_at != 0 ? 20 : 10)) return true;
  alignas(8) uint8_t options[48] = {};
  if (!read_bytes(buffer, ethernet_size + options_at, options, bounded(size - 1, 40) + 1)) return false;
  const SackEdges edges = SackEdges::in(options, size);
#pragma GCC unroll 1
  for (uint32_t index = 0; index < most_edges && index < edges.count; ++index) {
    const uint32_t at = options_at + edges.at + 4 * index;
    uint32_t word = 0;
    if (!read_bytes(buffer, ethernet_size + at, &word, sizeof word)) return false;
    const uint32_t edge = __builtin_bswap32(word);
    if (!rewrite_tcp_word(buffer, packet, at, edge, splice.seq_for_host(edge))) return false;
  }
  return true;
}

// The checksum that covers it is ICMP's.
HOVER_INLINE bool rewrite_quoted_seq(__sk_buff* buffer, const Packet& packet, uint32_t seq) {
  const uint32_t icmp_at = ethernet_size + packet.transport_at;
  uint8_t first = 0;
  if (!read_bytes(buffer, icmp_at + 8, &first, 1)) return false;
  const uint32_t at = icmp_at + 8 + (packet.source.is_ipv4() ? (first & 0x0f) * 4 : 40) + 4;
  const uint32_t word = __builtin_bswap32(seq);
  return call<long>(BPF_FUNC_skb_store_bytes, buffer, at, &word, sizeof word, 0ULL) == 0 &&
         call<long>(BPF_FUNC_l4_csum_replace, buffer, icmp_at + 2, uint64_t{__builtin_bswap32(packet.seq)},
                    uint64_t{word}, sizeof word) == 0;
}

}  // namespace detail

// For a client's own packet, once it is unwrapped.
HOVER_SPLICE_STEP(splice_inbound) {
  const Packet& packet = work.in.packet;
  if (splice == nullptr) return TC_ACT_OK;
  if (packet.kind == PacketKind::too_big)
    return detail::rewrite_quoted_seq(buffer, packet, splice->seq_for_host(packet.seq)) ? TC_ACT_OK : TC_ACT_SHOT;
  if (!packet.has(tcp::ack)) return TC_ACT_OK;
  const uint32_t echo = work.judgement.echo;
  const bool rewritten =
      rewrite_tcp_word(buffer, packet, packet.transport_at + 4, packet.seq, packet.seq - work.overshoot) &&
      rewrite_tcp_word(buffer, packet, packet.transport_at + 8, packet.ack, splice->seq_for_host(packet.ack)) &&
      detail::rewrite_window(buffer, packet, splice->window_for_host(packet.window)) &&
      (packet.timestamp_at == 0 || rewrite_tcp_word(buffer, packet, packet.echo_at(), echo,
                                                    splice->echo_for_host(echo, work.socket, work.now_us / 1000))) &&
      detail::rewrite_sack(buffer, packet, *splice);
  return rewritten ? TC_ACT_OK : TC_ACT_SHOT;
}

// For a segment of the host's. Both the frame and `work` are in the client's numbers afterwards.
HOVER_SPLICE_STEP(splice_outbound) {
  Packet& packet = work.in.packet;
  if (splice == nullptr) return TC_ACT_OK;
  // The answer to a SYN has no number of the host's.
  const uint32_t seq = splice->is_answered() ? splice->seq_for_client(packet.seq) : splice->cookie + 1;
  const uint32_t timestamp = splice->clock_for_client(packet.timestamp);
  uint16_t window = splice->window_for_client(packet.window, work.socket.buffer, work.segment_size);
  if (window == 0 && packet.window != 0 && has_sender_read_all(buffer)) window = 1;  // No wider one would follow.
  const bool rewritten =
      rewrite_tcp_word(buffer, packet, packet.transport_at + 4, packet.seq, seq) &&
      detail::rewrite_window(buffer, packet, window) &&
      (packet.timestamp_at == 0 || rewrite_tcp_word(buffer, packet, packet.timestamp_at, packet.timestamp, timestamp));
  packet.seq = seq;
  if (packet.timestamp_at != 0) packet.timestamp = timestamp;
  return rewritten ? TC_ACT_OK : TC_ACT_SHOT;
}

// Leaves what the host's SYN-ACK offers in `work.judgement.terms.options`.
HOVER_STEP(read_syn_ack) {
  Packet& packet = work.in.packet;
  SynHeader header;
  if (!read_bytes(buffer, ethernet_size + packet.transport_at, header.bytes,
                  bounded(packet.payload_at - packet.transport_at - 1, 60) + 1)) {
    return TC_ACT_SHOT;
  }
  work.judgement.terms.options = header.read_offer(packet);
  return TC_ACT_OK;
}

// For a SYN-ACK of the host's. A half-open socket refuses the ACK of any other answer, so the splice makes way for its
// own. A SYN proxy's answer never has the socket's number.
HOVER_STEP(weigh_second_answer) {
  const Packet& packet = work.in.packet;
  Splice* splice = recent_splice(work.in.hash);
  if (splice == nullptr || !splice->is_second_answer(packet)) return 0;
  const uint64_t key = work.in.hash.bits ^ splice->host_isn;
  const HostAnswer earlier = splice->answer();
  call<long>(BPF_FUNC_map_update_elem, &answers_map, &key, &earlier, uint64_t{BPF_ANY});
  if (splice->is_awaited.get() != 0 && has_waiting_sender(buffer, packet.seq)) splice->answers.set(0);
  return 0;
}

// For a bare ACK that comes from no open socket. A SYN proxy sends one once it has made its own handshake with TCP.
// That alone shows which of the proxy's answers the connection goes by, since the socket has the number of none.
HOVER_STEP(follow_proxy) {
  const Packet& packet = work.in.packet;
  Splice* splice = recent_splice(work.in.hash);
  if (splice == nullptr || packet.ack != splice->client_isn + 1) return 0;
  if (choose_answer(*splice, work.in.hash, packet.seq - 1) && !splice->is_answered()) splice->answers.set(1);
  return 0;
}

// For a RST that comes from no socket, as a firewall's does. An old connection's splice is no longer a recent one.
HOVER_STEP(recall_splice) {
  if (const Splice* listed = find_living(work.in.hash); listed != nullptr && listed->is_answered())
    call<long>(BPF_FUNC_map_update_elem, &hover_ends_1, &work.in.hash.bits, listed, uint64_t{BPF_NOEXIST});
  return 0;
}

// For a segment that meets a TIME_WAIT with no splice. If it gives the splice back, it is judged again.
HOVER_STEP(rebuild_splice) {
  if (!may_have_lost_splice(work.socket, work.in.packet, work.judgement.action)) return 0;
  if (work.in.step != Step::none || !is_fin_of_lost_splice(gate, work.socket, work.in)) return 0;
  Splice splice{};
  splice.rebuild(work.socket, work.in.packet);
  if (call<long>(BPF_FUNC_map_update_elem, &hover_ends_1, &work.in.hash.bits, &splice, uint64_t{BPF_NOEXIST}) == 0) {
    work.judgement.action = Action::drop;
    work.judgement.again = Step::waited;
  }
  return 0;
}

// For a segment that the host sends with no open socket. Returns TC_ACT_SHOT if it is for the gate and not the client,
// or TC_ACT_REDIRECT if it is an answer that was awaited.
HOVER_STEP(splice_answer) {
  const Packet& packet = work.in.packet;
  Splice* splice = recent_splice(work.in.hash);
  const uint64_t now_ms = call<uint64_t>(BPF_FUNC_ktime_get_ns) / 1'000'000;
  const bool is_opening = gate.syns(work.in.hash).has_flow(work.in.hash, now_ms);
  if (packet.has(tcp::syn)) {
    if (splice != nullptr && splice->take_answer(packet, work.judgement.terms.options.scale))
      return splice->is_awaited.get() != 0 ? TC_ACT_REDIRECT : TC_ACT_SHOT;
    // The SYN that ends a remnant is answered too.
    if (!is_opening) forget_splice(work.in.hash);
    return TC_ACT_OK;
  }
  // The firewall refuses one of the SYNs, and tracks the connection no further. The client is told so, as it would be
  // with no gate.
  if (splice != nullptr && is_opening && packet.has(tcp::rst) && packet.has(tcp::ack) &&
      packet.ack == splice->client_isn + 1) {
    splice->answers.set(0);
    splice->is_awaited.set(0);
    return splice_outbound(buffer, work, splice);
  }
  if (splice != nullptr && !splice->is_answered()) return TC_ACT_SHOT;
  // A listener has met the last ACK, and knows nothing of it. The client will send it again.
  if (packet.has(tcp::rst) && is_opening) return TC_ACT_SHOT;
  return splice_outbound(buffer, work, splice);
}

}  // namespace hover
