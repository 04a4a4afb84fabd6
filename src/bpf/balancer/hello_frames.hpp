// How the XDP program answers a router's BFD hello.
#pragma once

#include "bpf/balancer/pulse.hpp"
#include "bpf/frame.hpp"
#include "packet/balancer/paths/bfd.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

inline constexpr uint32_t hello_size = 8 + bfd::control_size;

HOVER_INLINE bool is_hello_for(uint16_t port, const uint8_t* udp) {
  return load16(udp + 2) == port && load16(udp + 4) == hello_size;
}

// A neighbour is known by its hop limit, and a router that is further away by its address.
HOVER_INLINE bool is_ipv4_hello(const Frame& frame, const Tables& tables) {
  const uint8_t* ip = frame.begin + ethernet_size;
  if (ip + 20 + hello_size > frame.end || load16(frame.begin + 12) != ethertype_ipv4) return false;
  if (ip[0] != 0x45 || ip[9] != protocol::udp || (load16(ip + 6) & 0x3fff) != 0) return false;
  if (load32(ip + 16) != tables.self.value) return false;
  if (is_hello_for(bfd::one_hop_port, ip + 20)) return ip[8] == bfd::neighbours_ttl;
  return is_hello_for(bfd::multihop_port, ip + 20) && tables.trusted.contains({load32(ip + 12)});
}

HOVER_INLINE bool is_ipv6_hello(const Frame& frame) {
  const uint8_t* ip = frame.begin + ethernet_size;
  if (ip + 40 + hello_size > frame.end || load16(frame.begin + 12) != ethertype_ipv6) return false;
  return ip[6] == protocol::udp && ip[7] == bfd::neighbours_ttl && is_hello_for(bfd::one_hop_port, ip + 40);
}

// Whether the frame's hello says that its session is up.
template <bool ipv4>
HOVER_INLINE bool is_up(const Frame& frame) {
  const uint8_t* udp = frame.begin + ethernet_size + (ipv4 ? 20 : 40);
  return udp + hello_size <= frame.end && bfd::state_in(udp + 8) == bfd::State::up;
}

// A process's sockets close as it dies, which tells of that sooner than its pulse would.
HOVER_INLINE bool process_lives(xdp_md* context, Ipv4 self) {
  bpf_sock_tuple tuple{};
  tuple.ipv4.daddr = __builtin_bswap32(self.value);
  tuple.ipv4.dport = __builtin_bswap16(data_port);
  void* socket = call<void*>(BPF_FUNC_sk_lookup_udp, context, &tuple, sizeof tuple.ipv4, BPF_F_CURRENT_NETNS, 0ULL);
  if (socket == nullptr) return false;
  call<long>(BPF_FUNC_sk_release, socket);
  return true;
}

template <uint32_t size>
HOVER_INLINE void swap_with_next(uint8_t* at) {
  for (uint32_t i = 0; i < size; i += 2) {
    const auto first = load<uint16_t>(at + i);
    store(at + i, load<uint16_t>(at + size + i));
    store(at + size + i, first);
  }
}

// A neighbour's frames are known by its MAC address, and a tunnelling router's by its IPv4 address.
HOVER_INLINE uint64_t sender_of(const uint8_t* frame, bool multihop) {
  return multihop ? uint64_t{1} << 63 | load<uint32_t>(frame + ethernet_size + 12) : load<uint64_t>(frame + 4) >> 16;
}

template <bool ipv4>
inline constexpr uint32_t answer_size = ethernet_size + (ipv4 ? 20 : 40) + hello_size;

// Calls `visit(word, offset)` for words that cover an answer. The last overlaps the one before it.
template <bool ipv4>
HOVER_INLINE void for_each_word(Session& session, auto visit) {
#pragma unroll
  for (uint32_t at = 0; at < answer_size<ipv4>; at += 8) {
    visit(session.answer[at / 8], at + 8 < answer_size<ipv4> ? at : answer_size<ipv4> - 8);
  }
}

template <bool ipv4>
HOVER_INLINE void keep_answer(Session& session, const uint8_t* frame, uint64_t sender, uint64_t now_ns) {
  bfd::Control answer;
  if (!bfd::read(frame + answer_size<ipv4> - bfd::control_size, answer)) return;
  const uint64_t interval_ns = answer.sends_every_us * uint64_t{1000};
  if (answer.final) {
    // A final may not be repeated. Nor may an older interval, by which the router would give up too soon.
    if (interval_ns != session.interval_ns.get()) session.sender.set(0);
    return;
  }
  for_each_word<ipv4>(session, [&](auto& word, uint32_t at) { word.set(load<uint64_t>(frame + at)); });
  session.interval_ns.set(interval_ns);
  session.overdue_at_ns.set(now_ns + interval_ns + interval_ns / 4);
  session.sender.set(sender);
}

// Makes the frame's hello into its answer. Returns false, and leaves the frame as it was, if there is none to send.
template <bool ipv4>
HOVER_INLINE bool answer_hello(xdp_md* context, Ipv4 self, Pulse& pulse) {
  const auto now_ns = call<uint64_t>(BPF_FUNC_ktime_get_ns);
  if (pulse.host_answers.get() != 0 || now_ns > pulse.ends_at_ns.get()) return false;
  const bool alive = process_lives(context, self);
  // The next process's socket must not bring this program back to life.
  if (!alive) pulse.ends_at_ns.set(0);

  const Frame frame(context);
  uint8_t* ip = frame.begin + ethernet_size;
  uint8_t* udp = ip + (ipv4 ? 20 : 40);
  if (udp + hello_size > frame.end || !bfd::answer(udp + 8, alive && pulse.ready.get() != 0)) return false;
  const uint64_t sender = sender_of(frame.begin, load16(udp + 2) == bfd::multihop_port);
  swap_with_next<6>(frame.begin);
  store16(udp, bfd::answering_port);
  store16(udp + 6, 0);
  if constexpr (ipv4) {
    swap_with_next<4>(ip + 12);
    ip[8] = bfd::neighbours_ttl;
    seal_ipv4_header(ip, 20);
  } else {
    swap_with_next<16>(ip + 8);
    const uint16_t sum = checksum(add_words(protocol::udp + hello_size, ip + 8, 32 + hello_size));
    store16(udp + 6, sum == 0 ? 0xffff : sum);
  }
  if (bfd::state_in(udp + 8) != bfd::State::up) return true;
  Session* session =
      pulse.note(ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24), bfd::timing_in(udp + 8), now_ns);
  if (session != nullptr) keep_answer<ipv4>(*session, frame.begin, sender, now_ns);
  return true;
}

template <bool ipv4>
HOVER_INLINE bool restore_answer(xdp_md* context, Session& session) {
  const auto size = call<long>(BPF_FUNC_xdp_get_buff_len, context);
  if (call<long>(BPF_FUNC_xdp_adjust_tail, context, answer_size<ipv4> - size) != 0) return false;
  const Frame frame(context);
  if (frame.begin + answer_size < ipv4 >> frame.end) return false;
  for_each_word<ipv4>(session, [&](auto& word, uint32_t at) { store(frame.begin + at, word.get()); });
  return true;
}

HOVER_INLINE Session* find_overdue(Pulse& pulse, const uint8_t* frame, uint64_t now_ns) {
  const uint64_t neighbour = sender_of(frame, false);
  const uint64_t far_router = sender_of(frame, true);
#pragma unroll  // Or else Linux 6.1's verifier does not see the loop end.
  for (Session& session : pulse.sessions) {
    const uint64_t sender = session.sender.get();
    if ((sender != neighbour && sender != far_router) || now_ns < session.overdue_at_ns.get()) continue;
    if (session.asked_within(Pulse::session_lifetime_ns, now_ns)) return &session;
  }
  return nullptr;
}

// A hello may also be overdue because its router is late, and then nothing else loses packets.
HOVER_INLINE void leave_to_a_thread(xdp_md* context, DisplacedFrames& displaced) {
  const auto copy = [&](uint8_t* to, uint64_t size)
                        __attribute__((always_inline)) { call<long>(BPF_FUNC_xdp_load_bytes, context, 0, to, size); };
  displaced.add(call<uint64_t>(BPF_FUNC_ktime_get_boot_ns), call<uint64_t>(BPF_FUNC_xdp_get_buff_len, context), copy);
}

// A card that is offered more than its core can take loses hellos with the rest, and the router would then pass the
// load on to the next balancer. Any frame from the router shows as much as a hello does. So if its hello is overdue,
// this leaves the packet to a thread, and makes the frame into a copy of the last answer. Returns whether it has.
HOVER_INLINE bool repeat_answer(xdp_md* context, Ipv4 self, Pulse& pulse) {
  const auto now_ns = call<uint64_t>(BPF_FUNC_ktime_get_ns);
  if (pulse.host_answers.get() != 0 || pulse.ready.get() == 0 || now_ns > pulse.ends_at_ns.get()) return false;
  const Frame frame(context);
  if (frame.begin + ethernet_size + 20 > frame.end) return false;
  Session* session = find_overdue(pulse, frame.begin, now_ns);
  if (session == nullptr) return false;
  // A tunnelling router's frames may come by any card, and the answer is addressed for one.
  const uint64_t answered_by = mac_in(session->answer[0].get() >> 48 | session->answer[1].get() << 16);
  if (answered_by != mac_in(load<uint64_t>(frame.begin)) || !process_lives(context, self)) return false;
  session->overdue_at_ns.set(now_ns + session->interval_ns.get() / 4 * 3);
  leave_to_a_thread(context, pulse.displaced);
  return session->router().is_ipv4() ? restore_answer<true>(context, *session)
                                     : restore_answer<false>(context, *session);
}

}  // namespace hover
