// SPDX-License-Identifier: MIT OR GPL-2.0
// Reads a frame's datagram for packet/gate/udp/judge.hpp, in either direction.
#pragma once

#include "bpf/gate/step.hpp"
#include "bpf/gate/udp/table.hpp"
#include "packet/gate/udp/judge.hpp"
#include "packet/udp/datagram.hpp"

// A global function takes only C types.
struct PacketWords {
  uint64_t words[sizeof(hover::Packet) / sizeof(uint64_t)];
};
struct SubjectWords {
  uint64_t words[sizeof(hover::UdpSubject) / sizeof(uint64_t)];
};

namespace hover {

HOVER_INLINE SubjectWords* words_of(UdpSubject& subject) { return reinterpret_cast<SubjectWords*>(&subject); }
HOVER_INLINE UdpSubject& subject_in(SubjectWords* words) { return *reinterpret_cast<UdpSubject*>(words->words); }

HOVER_INLINE uint64_t coarse_ms() { return call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000; }

HOVER_INLINE UdpPort& port_at(UdpState& state, uint32_t place) {
  return state.ports[bounded(place % UdpState::max_ports, UdpState::max_ports)];
}

// NOLINTBEGIN(misc-definitions-in-headers)

// Returns 1 if parse_udp() takes the packet that starts at `at`.
extern "C" [[gnu::noinline]] int hover_parse_udp(__sk_buff* buffer, PacketWords* words, uint32_t at) {
  constexpr uint32_t longest_headers = 40 + 8 + 40 + 8;  // Those of an ICMP error.
  static_assert(longest_headers >= 40 + udp_header_size + QuicHeader::longest);
  if (words == nullptr) return 0;
  Packet& packet = *reinterpret_cast<Packet*>(words->words) = {};
  const Frame frame = reach(buffer, at + longest_headers + 20);
  return parse_udp(frame.begin + bounded(at, tunnelled_at + 1), frame.end, buffer->len - at, packet) ? 1 : 0;
}

// The place of the port, or UdpState::max_ports.
extern "C" [[gnu::noinline]] int hover_find_udp_port(uint64_t head, uint64_t tail, uint32_t number) {
  const auto* state = find_udp_state();
  return static_cast<int>(state != nullptr ? state->place_of({head, tail}, number) : UdpState::max_ports);
}

// NOLINTEND(misc-definitions-in-headers)

HOVER_INLINE bool parse_udp_at(__sk_buff* buffer, uint32_t at, Packet& packet) {
  return hover_parse_udp(buffer, reinterpret_cast<PacketWords*>(&packet), at) == 1;
}

// Adds what the QUIC header at `payload_at` says.
template <QuicSender sender>
HOVER_INLINE void read_quic(__sk_buff* buffer, uint32_t payload_at, const FlowKey& key, const UdpPort& port,
                            UdpSubject& subject) {
  const Frame frame(buffer);
  subject.read(parse_quic<sender>(frame.begin + bounded(payload_at, 256), frame.end), key, port);
}

}  // namespace hover
