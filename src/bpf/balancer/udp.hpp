// Runs packet/balancer/udp/decide.hpp in XDP. `Job` and `View` are balancer.bpf.cpp's, which makes a global function of
// each step: the verifier then checks it once, and the steps' stacks do not add up.
#pragma once

#include "bpf/balancer/screen.hpp"
#include "bpf/frame.hpp"
#include "packet/balancer/decide.hpp"
#include "packet/balancer/ecn.hpp"

namespace hover {

// What the steps pass on.
struct UdpCase {
  Arrival arrival;
  Verdict placed;  // The table's choice.
  uint32_t packet_at = ethernet_size;
  uint32_t offer = 0;  // | backend: 16 | evidence: 8 | UdpOffer: 8 |, or zero if there is none yet.
  UdpUse use = UdpUse::unserved;
  bool is_labelled = false;
  bool may_open = false;
  bool is_claimed = false;
  bool may_be_elsewhere = false;

  HOVER_INLINE void take(const Label& label) {
    offer = index_of(label.backend) << 16 | static_cast<uint32_t>(label.evidence) << 8 | label.attempt;
  }
  [[nodiscard]] HOVER_INLINE uint32_t payload_at() const { return packet_at + arrival.packet.payload_at; }
};

}  // namespace hover

// A global function takes only C types.
struct UdpCaseWords {
  uint64_t words[sizeof(hover::UdpCase) / sizeof(uint64_t)];
};

// See the functions of like names below. Each returns an action, a Drop negated, or `go_on`.
extern "C" int hover_read_udp(xdp_md* context, UdpCaseWords* words);
extern "C" int hover_follow_udp(xdp_md* context, UdpCaseWords* words);
extern "C" int hover_seek_claimed_id(xdp_md* context, UdpCaseWords* words);
extern "C" int hover_direct_udp(xdp_md* context, UdpCaseWords* words);
extern "C" int hover_choose_for_udp(xdp_md* context, UdpCaseWords* words);
extern "C" int hover_retrace_udp(xdp_md* context, UdpCaseWords* words);
extern "C" int hover_place_udp(xdp_md* context, UdpCaseWords* words);
extern "C" int hover_send_udp(xdp_md* context, UdpCaseWords* words);

extern "C" int hover_has_other_choice(UdpCaseWords* words, uint32_t door, uint32_t pool, uint64_t slots);

namespace hover {

inline constexpr int not_udp = 100;
inline constexpr int go_on = 101;

HOVER_INLINE int dropped(Drop reason) { return -static_cast<int>(reason); }

HOVER_INLINE const uint8_t* frame_at(const Frame& frame, uint32_t at) { return frame.begin + bounded(at, 256); }

template <typename Job>
HOVER_INLINE int read_udp(const Job& job, UdpCase& one) {
  const Tables& tables = job.tables;
  if (!job.holds_ip_for_us()) return not_udp;
  if (const uint8_t* ip = job.frame.begin + ethernet_size;
      job.ethertype() == ethertype_ipv4 && is_tunnelled(ip, tables.self)) {
    if (ip + outer_size + 1 > job.frame.end) return not_udp;
    one.is_labelled = is_labelled(ip[outer_size]);
    if (!one.is_labelled && !tables.trusted.contains({load32(ip + 12)})) return not_udp;
    one.packet_at += one.is_labelled ? tunnel_overhead : outer_size;
  }
  // A jumbo frame's end is out of reach, and so is never sent from here.
  if (!parse_udp(frame_at(job.frame, one.packet_at), job.frame.end, UINT16_MAX, one.arrival.packet)) return not_udp;
  one.use = recognise_udp(tables, one.arrival.packet);
  if (one.use == UdpUse::unserved) return not_udp;
  return one.is_labelled ? XDP_PASS : go_on;
}

// Checks the datagram, and has an offer for it if its flow is tracked.
template <typename Job, typename View>
HOVER_INLINE int follow_udp(Job job, const View& view, UdpCase& one) {
  const Tables& tables = job.tables;
  const Packet& packet = one.arrival.packet;
  if (packet.kind == PacketKind::fragment) return admits_fragment(view, packet) ? XDP_PASS : dropped(Drop::over_budget);
  const bool ipv4 = packet.destination.is_ipv4();
  const uint32_t udp_at = ipv4 ? 20 : 40;
  const FlowHash hash = one.arrival.hash = hash_flow(tables.key, packet.inbound_flow());
  if (packet.kind != PacketKind::datagram || packet.transport_at != udp_at)
    return may_search(view, Engine::xdp, hash) ? XDP_PASS : dropped(Drop::over_budget);
  job.packet_at = one.packet_at == ethernet_size ? ethernet_size : ethernet_size + outer_size;
  if (job.frame.begin + ethernet_size + outer_size > job.frame.end || packet.length > job.frame.end - job.packet())
    return dropped(Drop::truncated);
  const UdpTraits traits = UdpTraits::of(packet, one.use, frame_at(job.frame, one.payload_at()), job.frame.end);
  if (const Drop fault = check_quic(tables, packet, traits); fault != Drop::none) return dropped(fault);
  if (is_too_large(job, packet.length) || may_change_inner(job.outer_ecn()) ||
      may_be_unfinished(job, udp_at, packet.length, ipv4, protocol::udp)) {
    return XDP_PASS;
  }
  const Verdict tracked = follow_tracked_flow(view, hash, traits.is_quic, traits.may_open);
  if (tracked.next_hop) one.take(tracked.label);
  one.may_open = traits.may_open;
  one.is_claimed = tracked.slow_task != SlowTask::none;
  return go_on;
}

template <typename View>
HOVER_INLINE int seek_claimed_id(const Frame& frame, const View& view, UdpCase& one) {
  const UdpTraits traits{parse_quic<QuicSender::client>(frame_at(frame, one.payload_at()), frame.end), true};
  uint32_t claimed = 0;
  traits.for_each_id(view.tables(), [&](FlowHash id, uint32_t /*length*/) __attribute__((always_inline)) {
    claimed |= may_have_claimant(view, id) ? 1 : 0;
    asm volatile("" : "+r"(claimed));
  });
  if (const FlowHash server = traits.server(view.tables()); server.bits != 0)
    claimed |= may_have_claimant(view, server) ? 1 : 0;
  if (claimed != 0) one.is_claimed = true;
  return go_on;
}

template <typename View>
HOVER_INLINE int direct_udp(const View& view, UdpCase& one) {
  Arrival& arrival = one.arrival;
  arrival.to = view.tables().destination_of(arrival.packet.inbound_flow(), arrival.hash);
  if (may_have_claimant(view, arrival.hash)) one.is_claimed = true;
  return go_on;
}

template <typename View>
HOVER_INLINE int retrace_udp(const View& view, UdpCase& one) {
  const auto has_other = [&](const RecentTable& table) __attribute__((always_inline)) {
    return hover_has_other_choice(reinterpret_cast<UdpCaseWords*>(&one), table.door.value, table.door.pool,
                                  table.slots.pack());
  };
  one.may_be_elsewhere = may_have_begun_elsewhere(view.tables(), one.arrival, has_other);
  return go_on;
}

template <typename View>
HOVER_INLINE int place_udp(const View& view, UdpCase& one) {
  const Verdict verdict =
      place_udp(view, Engine::xdp, one.arrival.hash, one.placed, one.may_open, one.is_claimed, one.may_be_elsewhere);
  if (verdict.reason != Drop::none) return dropped(verdict.reason);
  one.take(verdict.label);
  return verdict.next_hop ? go_on : XDP_PASS;
}

template <typename Job>
HOVER_INLINE int send_udp(const Job& job, const UdpCase& one) {
  const BackendId gate = backend_id(one.offer >> 16);
  const Route route = job.tables.route(gate);
  if (!route.next_hop || route.detour) return XDP_PASS;
  Verdict verdict = forward(job.tables, gate, {route.next_hop}, static_cast<Evidence>(one.offer >> 8 & 0xf));
  verdict.label.attempt = one.offer;
  const Packet& packet = one.arrival.packet;
  return send_back(job, verdict, one.arrival.hash, packet.length, packet.destination.is_ipv4());
}

// A short way to what the steps above do with a tracked flow's datagram, unless it may be a QUIC handshake's. Returns
// `go_on` for any other frame.
template <typename Job, typename View>
HOVER_INLINE int follow_usual_udp(Job job, const View& view) {
  constexpr uint32_t least_payload = 1 + IdBytes::longest;
  const Tables& tables = job.tables;
  if (!job.holds_ip_for_us() || tables.screens.get() != 0) return go_on;
  if (const uint8_t* ip = job.packet(); job.ethertype() == ethertype_ipv4 && is_tunnelled(ip, tables.self)) {
    job.packet_at += outer_size;
    if (!tables.trusted.contains({load32(ip + 12)}) || may_change_inner(job.outer_ecn())) return go_on;
  }
  const uint8_t* ip = job.packet();
  if (ip + 20 + udp_header_size + least_payload > job.frame.end) return go_on;
  const bool ipv4 = ip[0] == 0x45;
  const uint32_t udp_at = ipv4 ? 20 : 40;
  const uint8_t* udp = ip + udp_at;
  const Address to = ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24);
  const FlowWords flow = ipv4 ? FlowWords::of_ipv4(load<uint32_t>(ip + 12), load16(udp), load16(udp + 2))
                              : FlowWords::of_ipv6(Address::from_ipv6(ip + 8), load16(udp), load16(udp + 2));
  if (ipv4 ? (load32(ip + 6) & 0x3fff'00ff) != protocol::udp
           : ip[0] >> 4 != 6 || ip[6] != protocol::udp || to.head == 0 || flow.head == 0) {
    return go_on;
  }
  const uint32_t called = called_name_in_udp(to);
  const FlowHash hash = flow.hash(tables.key, called);
  const Tracked entry = find_tracked_flow(view, hash);

  const uint64_t length = ipv4 ? load16(ip + 2) : 40U + load16(ip + 4);
  if (length < udp_at + udp_header_size + least_payload || length > static_cast<uint64_t>(job.frame.end - ip) ||
      load16(udp + 2) == 0 || is_too_large(job, length) ||
      may_be_unfinished(job, udp_at, length, ipv4, protocol::udp)) {
    return go_on;
  }
  const uint32_t door = tables.doors.find(DoorTable::key_of(called, !ipv4, load16(udp + 2)));
  if (!entry || door == DoorTable::absent) return go_on;
  const bool is_quic = tables.udp.is_quic[bounded(door, DoorTable::numbers)].get();
  const Route route = tables.route(entry.backend());
  if ((is_quic && udp[udp_header_size] >= 0x80) || !route.next_hop || route.silent || route.detour) return go_on;
  Verdict verdict = forward(tables, entry.backend(), {route.next_hop}, Evidence::tracked);
  verdict.label.attempt = UdpOffer{is_quic ? Fit::sure : Fit::old_address}.pack();
  return send_back(job, verdict, hash, length, ipv4);
}

// Returns the action, or `not_udp` for a frame that holds nothing for a UDP port.
template <typename Job>
HOVER_INLINE int balance_udp_frame(Job job) {
  UdpCase one;
  auto* words = reinterpret_cast<UdpCaseWords*>(&one);
  int result = hover_read_udp(job.context, words);
  if (result == go_on && job.tables.screens.get() != 0) [[unlikely]] {
    const Address& source = one.arrival.packet.source;
    const auto reason = static_cast<Drop>(hover_screen(source.head, source.tail, 0));
    if (reason != Drop::none) result = dropped(reason);
  }
  if (result == go_on) result = hover_follow_udp(job.context, words);
  if (result == go_on && one.offer == 0) {
    if (one.use == UdpUse::quic) hover_seek_claimed_id(job.context, words);
    hover_direct_udp(job.context, words);
    hover_choose_for_udp(job.context, words);
    hover_retrace_udp(job.context, words);
    result = hover_place_udp(job.context, words);
  }
  if (result == go_on) return hover_send_udp(job.context, words);
  job.packet_at = one.packet_at;
  return result < 0 ? job.drop(static_cast<Drop>(-result)) : result;
}

}  // namespace hover
