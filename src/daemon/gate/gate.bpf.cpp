// SPDX-License-Identifier: MIT OR GPL-2.0
// The gate's programs: packet/judge.hpp where the balancers' packets come in, and packet/release.hpp where the
// server's go out. They need no process.
#include "daemon/gate/bpf_buffer.hpp"
#include "daemon/gate/bpf_queue.hpp"
#include "daemon/gate/gate_layout.hpp"
#include "packet/judge.hpp"
#include "packet/upload.hpp"

// NOLINTNEXTLINE(readability-identifier-naming): the kernel's name
struct bpf_tcp_req_attrs {
  uint32_t rcv_tsval, rcv_tsecr;
  uint16_t mss;
  uint8_t rcv_wscale, snd_wscale, ecn_ok, wscale_ok, sack_ok, tstamp_ok, usec_ts_ok, reserved[3];
};

extern "C" {

// The next process takes over a map of the same name, so a name changes with its map's layout.
[[gnu::section(".maps")]] MappedValue hover_tables_1;
[[gnu::section(".maps")]] RingBuffer hover_notices_1;
[[gnu::section(".maps")]] MappedValue local_map;
[[gnu::section(".maps")]] PerCpuValue counts_map;
[[gnu::section(".rodata")]] extern const volatile hover::GateConstants constants = {};
// The kernel lets only a program whose licence is compatible with its own read or make a socket.
[[gnu::section("license")]] char licence[] = "Dual MIT/GPL";

[[gnu::section(".ksyms")]] extern int bpf_sk_assign_tcp_reqsk(__sk_buff*, sock*, bpf_tcp_req_attrs*, int);

}  // extern "C"

namespace hover {
namespace {

constexpr int not_ours = TC_ACT_UNSPEC;  // Leaves the frame to any other filter, and then to the kernel.
constexpr uint32_t datagram_at = ethernet_size + outer_size;
constexpr uint32_t tunnelled_at = datagram_at + label_size;
constexpr uint8_t control_format = 1;  // A control message starts with it, and a label does not.
// In a frame's tc_index. Its link header is blank, so the kernel drops it unless the gate's filter takes it.
constexpr uint32_t from_process = released + 1;
constexpr uint32_t merging = released + 2;  // It has been judged and unwrapped, and is on its way through the merger.
constexpr uint32_t usual_headers_size = 40 + 60;

// All that is known of one frame.
struct Work {
  Inbound in;
  SocketView socket;
  Finish finish;
  Judgement judgement;
  uint64_t now_us = 0;
};

}  // namespace
}  // namespace hover

// The verifier checks a global function once, whoever calls it and with what. Checked as one, the steps' paths would
// multiply past its limit. It takes only C types, so the work is passed as plain words.
struct WorkWords {
  uint64_t words[sizeof(hover::Work) / sizeof(uint64_t)];
};

#define HOVER_STEP(name)                                                                          \
  HOVER_INLINE int name##_body(__sk_buff*, const GateView&, Work&);                               \
  extern "C" [[gnu::noinline]] int hover_##name(__sk_buff* buffer, WorkWords* words) {            \
    asm volatile("" : "+r"(buffer)); /* Or the compiler leaves out an argument that is unused. */ \
    const GateView gate = find_gate();                                                            \
    if (words == nullptr || gate.tables == nullptr) return TC_ACT_SHOT;                           \
    return name##_body(buffer, gate, *reinterpret_cast<Work*>(words->words));                     \
  }                                                                                               \
  HOVER_INLINE int name(__sk_buff* buffer, Work& work) {                                          \
    return hover_##name(buffer, reinterpret_cast<WorkWords*>(&work));                             \
  }                                                                                               \
  HOVER_INLINE int name##_body([[maybe_unused]] __sk_buff* buffer, [[maybe_unused]] const GateView& gate, Work& work)

// NOLINTBEGIN(misc-use-internal-linkage): the steps among these must be global
namespace hover {

HOVER_INLINE GateView find_gate() { return {only_value<GateTables>(&hover_tables_1), {constants.rows}}; }

HOVER_INLINE uint32_t device(uint32_t GateLocal::* which) {
  const auto* local = only_value<GateLocal>(&local_map);
  return local != nullptr ? local->*which : 0;
}

HOVER_INLINE void count(uint64_t GateCounts::* what, uint64_t packets = 1) {
  if (auto* counts = only_value<GateCounts>(&counts_map)) counts->*what += packets;
}

HOVER_INLINE int drop(Drop reason) {
  if (auto* counts = only_value<GateCounts>(&counts_map)) counts->drops.count(reason);
  return TC_ACT_SHOT;
}

HOVER_INLINE void notify(Notice::Kind kind, const Flow& flow, const Syn& syn) {
  if (kind == Notice::Kind::none) return;
  auto* notice = call<Notice*>(BPF_FUNC_ringbuf_reserve, &hover_notices_1, sizeof(Notice), 0ULL);
  if (notice == nullptr) {
    GateTables* tables = find_gate().tables;
    if (tables != nullptr && kind != Notice::Kind::answered) tables->lost_notice.set(1);
    return;
  }
  *notice = {flow, syn, kind};
  call<void>(BPF_FUNC_ringbuf_submit, notice, uint64_t{BPF_RB_NO_WAKEUP});
}

// ---- Reading ----

HOVER_INLINE Drop parse_at(__sk_buff* buffer, uint32_t at, Packet& packet) {
  // Only extension headers reach further than the usual.
  const Frame start = reach(buffer, at + usual_headers_size);
  if (start.begin + at + 20 > start.end) return Drop::truncated;
  const bool extended = start.begin[at] >> 4 == 6 && start.begin[at + 6] != protocol::tcp;
  const Frame frame = extended ? reach(buffer, buffer->len) : start;
  return parse_headers(frame.begin + at, frame.end, buffer->len - at, packet, Seek::except_in_syns);
}

// These two return a Drop.
HOVER_STEP(parse_tunnelled) { return static_cast<int>(parse_at(buffer, tunnelled_at, work.in.packet)); }
HOVER_STEP(parse_plain) { return static_cast<int>(parse_at(buffer, ethernet_size, work.in.packet)); }

HOVER_STEP(parse_syn) {
  Packet& packet = work.in.packet;
  SynHeader header;
  const Frame frame(buffer);
  const uint8_t* ip = frame.begin + tunnelled_at;
  if (ip + 2 > frame.end ||
      !read_bytes(buffer, tunnelled_at + packet.transport_at, header.bytes,
                  bounded(packet.payload_at - packet.transport_at - 1, 60) + 1) ||
      !header.is_intact(packet)) {
    return TC_ACT_SHOT;
  }
  const Offer offer = header.read_offer(packet);
  work.in.syn = read_syn(gate.tables->host, packet, offer, packet.source.is_ipv4() ? ip[1] : ip[0] << 4 | ip[1] >> 4);
  return TC_ACT_OK;
}

// ---- Judging ----

HOVER_STEP(judge_syn) { return answer_syn(gate, work.socket, work.in, work.now_us / 1000, work.judgement), 0; }
HOVER_STEP(judge_cookie) { return work.finish = finish_in(gate, work.socket, work.in, work.now_us / 1000), 0; }
HOVER_STEP(judge_opening) {
  return open_socket(gate, work.socket, work.in, work.finish, work.now_us, work.judgement), 0;
}
HOVER_STEP(judge_delivery) { return deliver(gate, work.socket, work.in, work.now_us, work.judgement), 0; }
HOVER_STEP(judge_stranger) { return refuse(gate, work.socket, work.in, work.judgement), 0; }

struct ByStep {
  __sk_buff* buffer;
  Work& work;

  HOVER_INLINE void answer_syn() const { judge_syn(buffer, work); }
  [[nodiscard]] HOVER_INLINE bool finishes() const { return judge_cookie(buffer, work), work.finish.valid; }
  HOVER_INLINE void open_socket() const { judge_opening(buffer, work); }
  HOVER_INLINE void deliver() const { judge_delivery(buffer, work); }
  HOVER_INLINE void refuse() const { judge_stranger(buffer, work); }
};

// ---- Acting ----

HOVER_INLINE int send(__sk_buff* buffer, const Address& to, FlowHash hash) {
  const int action = send_by_routes(buffer, device(&GateLocal::own_device), to, hash);
  return action == TC_ACT_SHOT ? drop(Drop::send_failed) : action;
}

// Sends a bare packet, in UDP to a router if the fleet names any.
HOVER_INLINE int send_to_phone(__sk_buff* buffer, const GateTables& tables, const Address& phone, FlowHash hash) {
  if (tables.router_count == 0) return send(buffer, phone, hash);
  const Ipv4 router = tables.routers[bounded(scale(hash.low(), tables.router_count), GateTables::max_routers)];
  return wrap(buffer, tables.self, router, hash) ? send(buffer, Address::of(router), hash) : drop(Drop::send_failed);
}

// Changes the label, in a datagram that may have a checksum.
HOVER_INLINE bool relabel(__sk_buff* buffer, auto change) {
  alignas(4) uint8_t bytes[label_size];
  Label label;
  if (!read_bytes(buffer, datagram_at, bytes, label_size) ||
      read_label(bytes, bytes + label_size, label) != Drop::none || !change(label)) {
    return false;
  }
  const uint64_t before = load<uint32_t>(bytes + 4);
  write_label(bytes, label, bytes[1] == protocol::ipv4);
  const uint64_t after = load<uint32_t>(bytes + 4);
  // A checksum makes up for the change in the sum of the whole frame. With none, that sum must change.
  uint16_t sum = 0;
  if (read_bytes(buffer, datagram_at - 2, &sum, sizeof sum) && sum == 0) {
    return overwrite(buffer, datagram_at, bytes, label_size);
  }
  return call<long>(BPF_FUNC_skb_store_bytes, buffer, datagram_at, bytes, label_size, 0ULL) == 0 &&
         call<long>(BPF_FUNC_l4_csum_replace, buffer, datagram_at - 2, before, after, 4ULL | BPF_F_MARK_MANGLED_0) == 0;
}

// Swapping the addresses leaves both checksums as they are.
HOVER_STEP(bounce) {
  const bool may_bounce = relabel(buffer, [](Label& label) __attribute__((always_inline)) {
    label.leg = Leg::bounce;
    return label.evidence != Evidence::lookup;
  });
  uint32_t addresses[2];
  if (!may_bounce || !read_bytes(buffer, ethernet_size + 12, addresses, sizeof addresses)) return drop(Drop::no_owner);
  const uint32_t swapped[] = {addresses[1], addresses[0]};
  if (!overwrite(buffer, ethernet_size + 12, swapped, sizeof swapped)) return drop(Drop::send_failed);
  count(&GateCounts::bounced);
  return send(buffer, Address::of({__builtin_bswap32(addresses[0])}), work.in.hash);
}

// Only a SYN's label has a use for its `attempt`, so that of any other packet can carry its step.
HOVER_STEP(queue_copy) {
  const bool marked = relabel(buffer, [&](Label& label) __attribute__((always_inline)) {
    label.attempt = static_cast<uint8_t>(work.judgement.again);
    return true;
  });
  return marked ? call<int>(BPF_FUNC_clone_redirect, buffer, buffer->ifindex, uint64_t{BPF_F_INGRESS}) : TC_ACT_SHOT;
}

HOVER_STEP(put_segment) {
  const Packet& packet = work.in.packet;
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

HOVER_STEP(reply) {
  count(work.judgement.action == Action::answer ? &GateCounts::answered : &GateCounts::resets);
  return send_to_phone(buffer, *gate.tables, work.in.packet.source, work.in.hash);
}

HOVER_INLINE bool assign_new_socket(__sk_buff* buffer, bpf_sock* listener, const Work& work) {
  const Terms& terms = work.judgement.terms;
  const bool scales = terms.options.scale != Offer::no_scale;
  bpf_tcp_req_attrs attributes{.rcv_tsval = work.in.packet.timestamp,
                               .rcv_tsecr = terms.clock,
                               .mss = terms.options.mss,
                               .rcv_wscale = scales ? own_window_scale : uint8_t{0},
                               .snd_wscale = scales ? terms.options.scale : uint8_t{0},
                               .ecn_ok = terms.options.ecn,
                               .wscale_ok = scales,
                               .sack_ok = terms.options.sack,
                               .tstamp_ok = terms.options.timestamps,
                               .usec_ts_ok = terms.stamped};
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

// `socket` is the one that was judged. If it has closed since, the kernel would answer the packet with a RST, so the
// packet is tied to it. That costs a route lookup.
HOVER_INLINE int hand_to_kernel(__sk_buff* buffer, bpf_sock* socket, const Work& work) {
  const Packet& packet = work.in.packet;
  if (work.judgement.action == Action::open) {
    if (!assign_new_socket(buffer, socket, work)) return drop(Drop::not_opened);
  } else if (!work.judgement.replaced && is_mid_stream(work.socket, packet) && is_part_of_upload(work.socket, packet) &&
             send_to_merger(buffer, work.now_us / 1000) == TC_ACT_REDIRECT) {
    count(&GateCounts::delivered);
    return TC_ACT_REDIRECT;
  } else if (packet.kind == PacketKind::segment && call<long>(BPF_FUNC_sk_assign, buffer, socket, 0ULL) != 0) {
    return drop(Drop::out_of_order);
  }
  count(&GateCounts::delivered);
  return TC_ACT_OK;
}

HOVER_STEP(tell_process) {
  if (work.judgement.notice == Notice::Kind::opened) work.in.syn.isn = work.judgement.phone_isn;
  return notify(work.judgement.notice, work.in.packet.inbound_flow(), work.in.syn), 0;
}

// Another core may have opened the socket since this one looked, and made the grave that was read since: a socket that
// is half closed has one already.
HOVER_STEP(has_opened_since) {
  const Packet& packet = work.in.packet;
  bpf_sock* socket = find_socket(buffer, packet.destination, packet.inbound_flow());
  if (socket == nullptr) return 0;
  const bool is_listener = socket->state == BPF_TCP_LISTEN;
  call<long>(BPF_FUNC_sk_release, socket);
  return work.socket.state == SocketState::none && !is_listener ? 1 : 0;
}

HOVER_INLINE int judge_and_act(__sk_buff* buffer, bpf_sock* socket, Work& work) {
  ByStep parts{buffer, work};
  judge_with(work.socket, work.in.packet, parts);
  const Action action = work.judgement.action;
  if (action == Action::drop) return drop(work.judgement.reason);
  if (action == Action::bounce) return bounce(buffer, work);
  if (action == Action::reset && has_opened_since(buffer, work) != 0) return drop(Drop::out_of_order);
  if (prepare(buffer, work) != TC_ACT_OK) return drop(Drop::send_failed);
  if (work.judgement.notice != Notice::Kind::none) tell_process(buffer, work);
  if (action == Action::answer || action == Action::reset) return reply(buffer, work);
  // Netfilter takes a frame for any of the host's addresses, and TCP only one that was sent to the host's own.
  if (action == Action::show)
    return call<long>(BPF_FUNC_skb_change_type, buffer, PACKET_MULTICAST) == 0 ? TC_ACT_OK : TC_ACT_SHOT;
  return socket != nullptr ? hand_to_kernel(buffer, socket, work) : TC_ACT_SHOT;
}

// Checks the tunnel's headers. Returns TC_ACT_OK for a balancer's datagram.
HOVER_INLINE int open_tunnel(__sk_buff* buffer, const GateTables& tables, Label& label) {
  if (buffer->tc_index == from_process) call<long>(BPF_FUNC_skb_change_type, buffer, PACKET_HOST);
  if (buffer->protocol != __builtin_bswap16(ethertype_ipv4) || buffer->pkt_type != PACKET_HOST ||
      buffer->vlan_present != 0 || buffer->gso_size != 0) {
    return not_ours;
  }
  const Frame frame = reach(buffer, tunnelled_at);
  const uint8_t* outer = frame.begin + ethernet_size;
  if (outer + outer_size > frame.end || !is_tunnelled(outer, tables.self)) return not_ours;
  if (outer + outer_size + 1 <= frame.end && outer[outer_size] == control_format) return not_ours;
  if (!tables.balancers.contains({load32(outer + 12)})) return drop(Drop::untrusted_source);
  if (const Drop fault = read_label(outer + outer_size, frame.end, label); fault != Drop::none) return drop(fault);
  return label.leg == Leg::to_gate ? TC_ACT_OK : drop(Drop::bad_tunnel);
}

HOVER_STEP(place_inbound) {
  work.now_us = call<uint64_t>(BPF_FUNC_ktime_get_ns) / 1000;
  work.in.hash = hash_flow(gate.tables->key, work.in.packet.inbound_flow());
  return 0;
}

HOVER_INLINE Drop read_inbound(__sk_buff* buffer, const Service& service, Work& work) {
  const Packet& packet = work.in.packet;
  if (const auto fault = static_cast<Drop>(parse_tunnelled(buffer, work)); fault != Drop::none) return fault;
  if (!service.has_address(packet.destination)) return Drop::not_service;
  if (packet.kind == PacketKind::fragment) return Drop::bad_fragment;  // Balancers reassemble.
  place_inbound(buffer, work);
  return !packet.opens() || parse_syn(buffer, work) == TC_ACT_OK ? Drop::none : Drop::bad_checksum;
}

// Its socket may have gone while it was in the merger.
HOVER_INLINE int take_merged(__sk_buff* buffer) {
  Work work;
  const Packet& packet = work.in.packet;
  if (const auto fault = static_cast<Drop>(parse_plain(buffer, work)); fault != Drop::none) return drop(fault);
  bpf_sock* socket = find_socket(buffer, packet.destination, packet.inbound_flow());
  if (socket == nullptr) return drop(Drop::out_of_order);
  if (socket->state != BPF_TCP_LISTEN) view_open_socket(socket, work.socket);
  const bool taken = work.socket.owns(Numbers::of(packet)) && call<long>(BPF_FUNC_sk_assign, buffer, socket, 0ULL) == 0;
  call<long>(BPF_FUNC_sk_release, socket);
  return taken && call<long>(BPF_FUNC_skb_change_type, buffer, PACKET_HOST) == 0 ? TC_ACT_OK : drop(Drop::out_of_order);
}

HOVER_INLINE int take_in(__sk_buff* buffer) {
  if (buffer->tc_index == merging) return take_merged(buffer);
  const GateView gate = find_gate();
  Label label;
  if (gate.tables == nullptr) return not_ours;
  if (const int action = open_tunnel(buffer, *gate.tables, label); action != TC_ACT_OK) return action;
  Work work;
  work.in.step = static_cast<Step>(label.attempt);
  if (const Drop fault = read_inbound(buffer, gate.tables->service, work); fault != Drop::none) return drop(fault);

  const Packet& packet = work.in.packet;
  bpf_sock* socket = find_socket(buffer, packet.destination, packet.inbound_flow());
  if (socket != nullptr) view_socket(buffer, packet.destination, packet.inbound_flow(), socket, work.socket);
  const int action = judge_and_act(buffer, socket, work);
  if (socket != nullptr) call<long>(BPF_FUNC_sk_release, socket);
  return action;
}

HOVER_STEP(stamp_segment) {
  constexpr uint32_t stream = 1;  // The socket by which the kernel answers for others is a raw one.
  const Packet& packet = work.in.packet;
  bpf_sock* sender = buffer->sk;
  if (sender != nullptr) sender = call<bpf_sock*>(BPF_FUNC_sk_fullsock, sender);
  if (sender != nullptr && sender->type == stream && sender->state != BPF_TCP_LISTEN)
    view_open_socket(sender, work.socket);
  asm volatile("" : : "r"(&work) : "memory");

  const uint64_t now_ms = call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000;
  const Release leaving = release(gate, work.socket, packet, work.in.hash, now_ms);
  notify(leaving.notice, packet.outbound_flow(), {.isn = packet.ack - 1});
  if (packet.timestamp_at == 0) return TC_ACT_OK;
  if (leaving.reason != Drop::none) return drop(leaving.reason);
  return rewrite_tcp_word(buffer, packet, packet.timestamp_at, packet.timestamp, leaving.timestamp) ? TC_ACT_OK
                                                                                                    : TC_ACT_SHOT;
}

// It counts only if it could have gone on to a phone. The answer of a host behind this one came in by some device.
HOVER_STEP(take_probe_answer) {
  const Packet& packet = work.in.packet;
  auto* local = only_value<GateLocal>(&local_map);
  const GateTables& tables = *gate.tables;
  alignas(8) bpf_fib_lookup route{};
  if (local != nullptr && packet.has(tcp::syn) &&
      find_route(buffer, local->own_device,
                 tables.router_count != 0 ? Address::of(tables.routers[0]) : packet.destination, {}, route)) {
    local->probe_answers[bounded((packet.ack - 1) % max_probes, max_probes)].set(
        buffer->ingress_ifindex != 0 ? ProbeAnswer::diverted : ProbeAnswer::answered);
  }
  return TC_ACT_SHOT;
}

HOVER_INLINE bool is_from_service(__sk_buff* buffer, const Service& service) {
  const Frame frame = reach(buffer, ethernet_size + 24);
  const uint8_t* ip = frame.begin + ethernet_size;
  if (buffer->protocol == __builtin_bswap16(ethertype_ipv4)) {
    return ip + 16 <= frame.end && service.has_address(Address::from_ipv4(ip + 12));
  }
  return buffer->protocol == __builtin_bswap16(ethertype_ipv6) && ip + 24 <= frame.end &&
         service.has_address(Address::from_ipv6(ip + 8));
}

// A step, so that its stack is not added to stamping's: Linux 6.12 gives a chain of calls 512 bytes in all.
HOVER_STEP(send_outbound) { return send_to_phone(buffer, *gate.tables, work.in.packet.destination, work.in.hash); }

// `stamped` says that the gate's process made the packet, and it is finished.
HOVER_INLINE int let_out(__sk_buff* buffer, const GateTables& tables, bool stamped) {
  Work work;
  const Packet& packet = work.in.packet;
  if (const auto fault = static_cast<Drop>(parse_plain(buffer, work)); fault != Drop::none) return drop(fault);
  if (packet.kind == PacketKind::too_big || packet.opens()) return drop(Drop::not_service);
  if (is_probe(packet.outbound_flow())) return take_probe_answer(buffer, work);
  work.in.hash = hash_flow(tables.key, packet.outbound_flow());
  if (!stamped && packet.kind == PacketKind::segment && stamp_segment(buffer, work) != TC_ACT_OK) return TC_ACT_SHOT;
  count(&GateCounts::returned, buffer->gso_segs > 1 ? buffer->gso_segs : 1);
  return send_outbound(buffer, work);
}

// A TUN device's packets have no link header. The kernel fills in this blank one as it sends the frame.
HOVER_INLINE bool add_link_header(__sk_buff* buffer) {
  const auto ethertype = static_cast<uint16_t>(buffer->protocol);
  return call<long>(BPF_FUNC_skb_change_head, buffer, ethernet_size, 0ULL) == 0 &&
         call<long>(BPF_FUNC_skb_store_bytes, buffer, ethernet_size - 2, &ethertype, sizeof ethertype, 0ULL) == 0;
}

}  // namespace hover
// NOLINTEND(misc-use-internal-linkage)

// Where the fleet's packets come in.
extern "C" [[gnu::section("tc")]] int hover_gate_in(__sk_buff* buffer) { return hover::take_in(buffer); }

// On the gate's own device, into which a rule routes all that is sent from the service's addresses.
extern "C" [[gnu::section("tc")]] int hover_gate_out(__sk_buff* buffer) {
  using namespace hover;
  const GateTables* tables = find_gate().tables;
  if (tables == nullptr || !add_link_header(buffer) || !is_from_service(buffer, tables->service)) return TC_ACT_SHOT;
  return let_out(buffer, *tables, false);
}

// On the fleet's device, for when that rule has been removed. One segment with the socket's real clock could make the
// phone refuse every stamp after it.
extern "C" [[gnu::section("tc")]] int hover_gate_net(__sk_buff* buffer) {
  using namespace hover;
  if (buffer->tc_index == released) return not_ours;
  const GateTables* tables = find_gate().tables;
  if (tables == nullptr || !is_from_service(buffer, tables->service)) return not_ours;
  return let_out(buffer, *tables, false);
}

// What the process writes into the gate's own device: a packet for a phone, a probe, or a datagram that came in
// fragments.
extern "C" [[gnu::section("tc")]] int hover_gate_own(__sk_buff* buffer) {
  using namespace hover;
  const GateTables* tables = find_gate().tables;
  if (tables == nullptr || !add_link_header(buffer)) return TC_ACT_SHOT;
  if (is_from_service(buffer, tables->service)) return let_out(buffer, *tables, true);
  buffer->tc_index = from_process;
  buffer->queue_mapping = 0;
  return call<int>(BPF_FUNC_redirect, device(&GateLocal::fleet_device), uint64_t{BPF_F_INGRESS});
}

// Where segments come out of the merger. They go back to the fleet's device.
extern "C" [[gnu::section("tc")]] int hover_gate_merged(__sk_buff* buffer) {
  using namespace hover;
  if (buffer->tc_index != merging) return TC_ACT_SHOT;
  buffer->queue_mapping = 0;
  return call<int>(BPF_FUNC_redirect, device(&GateLocal::fleet_device), uint64_t{BPF_F_INGRESS});
}

// Never attached. The process runs it on a SocketQuestion.
extern "C" [[gnu::section("tc")]] int hover_gate_look(__sk_buff* buffer) {
  using namespace hover;
  SocketQuestion question;
  if (!read_bytes(buffer, 0, &question, sizeof question)) return TC_ACT_SHOT;
  if (bpf_sock* socket = find_socket(buffer, question.service, question.flow)) {
    view_socket(buffer, question.service, question.flow, socket, question.socket);
    if (question.flow.phone_port == 0) question.queue = view_queue(socket);
    call<long>(BPF_FUNC_sk_release, socket);
  }
  return overwrite(buffer, 0, &question, sizeof question) ? TC_ACT_OK : TC_ACT_SHOT;
}
