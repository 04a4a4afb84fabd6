// SPDX-License-Identifier: MIT OR GPL-2.0
// Shows the server's datagrams to packet/gate/udp/judge.hpp, and gives them the service's address if they lack it.
#pragma once

#include "bpf/gate/udp/subject.hpp"
#include "packet/gate/paths/too_big.hpp"

namespace hover {

// NOLINTBEGIN(misc-definitions-in-headers)

extern "C" [[gnu::noinline]] int hover_read_servers_quic(__sk_buff* buffer, SubjectWords* words, uint32_t payload_at) {
  const GateTables* tables = find_tables();
  auto* state = find_udp_state();
  if (words == nullptr || tables == nullptr || state == nullptr) return 0;
  UdpSubject& out = subject_in(words);
  return read_quic<QuicSender::server>(buffer, payload_at, tables->key, port_at(*state, out.port), out), 0;
}

extern "C" [[gnu::noinline]] int hover_note_udp_reply(SubjectWords* words) {
  const KernelTable table(coarse_ms() / 1000);
  if (words == nullptr || !table.rows) return 0;
  const UdpSubject& out = subject_in(words);
  return note_udp_reply(table, out, port_at(*table.rows.state, out.port)), 0;
}

// Returns 1 if the reply's client has called the port at this place.
extern "C" [[gnu::noinline]] int hover_is_reply_from(PacketWords* words, uint32_t place) {
  const GateTables* tables = find_tables();
  const KernelTable table(coarse_ms() / 1000);
  if (words == nullptr || tables == nullptr || !table.rows) return 0;
  Flow flow = reinterpret_cast<const Packet*>(words->words)->outbound_flow();
  const UdpPort& port = port_at(*table.rows.state, place);
  if (port.address.is_ipv4() != flow.client.is_ipv4()) return 0;
  flow.called = port.called;
  return knows_udp_client(table, hash_flow(tables->key, flow)) ? 1 : 0;
}

// The place of the port that the reply's client has called, or UdpState::max_ports.
extern "C" [[gnu::noinline]] int hover_find_called_port(PacketWords* words) {
  const auto* state = find_udp_state();
  if (words == nullptr || state == nullptr) return UdpState::max_ports;
  const uint16_t number = reinterpret_cast<const Packet*>(words->words)->source_port;
#pragma GCC unroll 1
  for (uint32_t place = 0; place < UdpState::max_ports; ++place) {
    if (place == state->ports_end.get()) break;
    if (state->ports[place].number.get() == number && hover_is_reply_from(words, place) == 1)
      return static_cast<int>(place);
  }
  return UdpState::max_ports;
}

// NOLINTEND(misc-definitions-in-headers)

HOVER_INLINE uint32_t longest_in(const __sk_buff* buffer, const Packet& reply) {
  return buffer->gso_size != 0 ? reply.payload_at + buffer->gso_size : reply.length;
}

// Only a datagram's first fragment has its ports, so the others follow that.
HOVER_INLINE uint32_t find_called_port(UdpState& state, Packet& reply) {
  const uint32_t place =
      reply.payload_at != 0 ? hover_find_called_port(reinterpret_cast<PacketWords*>(&reply)) : UdpState::max_ports;
  if (reply.kind != PacketKind::fragment) return place;
  const uint64_t name = remix(remix(reply.destination.head ^ reply.seq) + reply.destination.tail) >> 8;
  Shared<uint64_t>& cell = state.fragments[bounded(name % UdpState::fragment_cells, UdpState::fragment_cells)];
  const bool is_own = cell.get() >> 8 == name;
  if (reply.payload_at == 0) return is_own ? cell.get() & 0xff : place;
  if (is_own || place < UdpState::max_ports) cell.set(name << 8 | place);
  return place;
}

// The helpers know whether the checksum is finished, or is still left to the card.
HOVER_INLINE bool replace_source(__sk_buff* buffer, uint32_t at, Packet& reply, Address source) {
  const bool ipv4 = source.is_ipv4();
  const uint64_t change = call<uint32_t>(BPF_FUNC_csum_diff, &reply.source, sizeof source, &source, sizeof source, 0);
  const uint32_t sum_at = at + reply.payload_at - udp_header_size + udp_checksum_at;
  if (reply.payload_at != 0 && call<long>(BPF_FUNC_l4_csum_replace, buffer, sum_at, 0ULL, change,
                                          uint64_t{BPF_F_PSEUDO_HDR | BPF_F_MARK_MANGLED_0}) != 0) {
    return false;
  }
  if (!ipv4) return call<long>(BPF_FUNC_skb_store_bytes, buffer, at + 8, &source, sizeof source, 0ULL) == 0;
  const uint32_t word = source.tail >> 32;
  return call<long>(BPF_FUNC_l3_csum_replace, buffer, at + 10, 0ULL, change, 0ULL) == 0 &&
         call<long>(BPF_FUNC_skb_store_bytes, buffer, at + 12, &word, sizeof word, 0ULL) == 0;
}

// Puts the error in the reply's place. Returns 1 or 0.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_refuse_long_reply(__sk_buff* buffer, PacketWords* words, uint32_t room) {
  if (words == nullptr) return 0;
  const Packet& reply = *reinterpret_cast<const Packet*>(words->words);
  return replace_own_segment(buffer, reply, TooBig(reply, room)) ? 1 : 0;
}

inline constexpr int readdressed = TC_ACT_OK;

// A server that is bound to a wildcard replies from the host's address, unless it takes care not to. This is for a
// packet at `at` that is not from a service's address. Returns `readdressed` if it was such a reply, or else the
// action. NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_readdress_udp(__sk_buff* buffer, PacketWords* words, uint32_t at) {
  auto* state = find_udp_state();
  if (words == nullptr || state == nullptr || buffer->ingress_ifindex != 0) return not_ours;
  if (buffer->protocol != __builtin_bswap16(ethertype_ipv4) && buffer->protocol != __builtin_bswap16(ethertype_ipv6))
    return not_ours;
  Packet& reply = *reinterpret_cast<Packet*>(words->words);
  if (!parse_udp_at(buffer, at, reply) || reply.kind == PacketKind::too_big) return not_ours;
  const uint32_t place = find_called_port(*state, reply);
  const GateTables* tables = find_tables();
  if (place >= UdpState::max_ports || tables == nullptr) return not_ours;
  // Its route leaves no room for a tunnel to the router. The kernel learns that only from an error about its own
  // source.
  const uint32_t room = device(&GateLocal::own_mtu);
  if (tables->router_count != 0 && at != 0 && reply.payload_at != 0 && longest_in(buffer, reply) > room)
    return hover_refuse_long_reply(buffer, reinterpret_cast<PacketWords*>(&reply), room) == 1 ? send_inward(buffer)
                                                                                              : lost;
  return replace_source(buffer, at, reply, port_at(*state, place).address) ? readdressed : lost;
}

// The packet is on the caller's stack, where it can share the room of a Work.
HOVER_INLINE int readdress_udp(__sk_buff* buffer, uint32_t at) {
  const auto* state = find_udp_state();
  if (state == nullptr || state->ports_end.get() == 0) return not_ours;
  Packet reply;
  return hover_readdress_udp(buffer, reinterpret_cast<PacketWords*>(&reply), at);
}

// For a packet from a service's address. Returns 1 if it is UDP, and then `work` is ready for it to be sent. One from a
// port that no service has is the host's own business, and leaves likewise.
HOVER_STEP(read_udp_reply) {
  Packet reply;
  if (!parse_udp_at(buffer, ethernet_size, reply) || reply.kind == PacketKind::too_big) return 0;
  reply.called = called_name_in_udp(reply.source);
  work.in.packet = reply;
  const Packet& packet = work.in.packet;
  work.in.hash = hash_flow(gate.tables->key, packet.outbound_flow());
  work.longest = longest_in(buffer, packet);
  return 1;
}

HOVER_STEP(show_udp_reply) {
  const Packet& packet = work.in.packet;
  auto* state = find_udp_state();
  const uint32_t place = hover_find_udp_port(packet.source.head, packet.source.tail, packet.source_port);
  if (state == nullptr || place >= UdpState::max_ports) return 0;
  UdpSubject out{.flow = work.in.hash, .port = port_at(*state, place).tag_at(place)};
  if (out.port >= UdpPort::quic_bit) hover_read_servers_quic(buffer, words_of(out), ethernet_size + packet.payload_at);
  return hover_note_udp_reply(words_of(out));
}

}  // namespace hover
