// SPDX-License-Identifier: MIT OR GPL-2.0
// Has packet/gate/udp/judge.hpp judge a balancer's datagram, and delivers or bounces it.
#pragma once

#include "bpf/gate/action.hpp"
#include "bpf/gate/udp/subject.hpp"

namespace hover {

// NOLINTBEGIN(misc-definitions-in-headers)

extern "C" [[gnu::noinline]] int hover_read_clients_quic(__sk_buff* buffer, SubjectWords* words, uint32_t payload_at) {
  const GateTables* tables = find_tables();
  auto* state = find_udp_state();
  if (words == nullptr || tables == nullptr || state == nullptr) return 0;
  UdpSubject& in = subject_in(words);
  return read_quic<QuicSender::client>(buffer, payload_at, tables->key, port_at(*state, in.port), in), 0;
}

// These return 1 if the server is to get it.
extern "C" [[gnu::noinline]] int hover_admit_quic(SubjectWords* words, uint32_t now_s) {
  const KernelTable table(now_s);
  return words != nullptr && table.rows && admit_quic(table, subject_in(words)) ? 1 : 0;
}
extern "C" [[gnu::noinline]] int hover_admit_udp(SubjectWords* words, uint32_t now_s) {
  const KernelTable table(now_s);
  if (words == nullptr || !table.rows) return 0;
  const UdpSubject& in = subject_in(words);
  if (in.is_error) return knows_udp_client(table, in.flow) ? 1 : 0;
  if (in.port < UdpPort::quic_bit) return admit_plain(table, in) ? 1 : 0;
  return admit_known_quic(table, in) ? 1 : hover_admit_quic(words, now_s);
}

// NOLINTEND(misc-definitions-in-headers)

HOVER_INLINE bool has_udp_socket(__sk_buff* buffer, const Address& service, const Flow& flow) {
  bpf_sock* socket = look_up_socket<BPF_FUNC_sk_lookup_udp>(buffer, service, flow);
  if (socket != nullptr) call<long>(BPF_FUNC_sk_release, socket);
  return socket != nullptr;
}

// For a tunnelled packet that is not TCP's. Returns the action.
HOVER_STEP(take_udp) {
  Packet& packet = work.in.packet;
  auto* state = find_udp_state();
  const bool is_offer = work.in.evidence == Evidence::tracked || work.in.evidence == Evidence::lookup;
  if (state == nullptr || !is_offer || !parse_udp_at(buffer, tunnelled_at, packet)) return drop(Drop::not_tcp);
  if (packet.kind == PacketKind::fragment) return drop(Drop::bad_fragment);  // Balancers reassemble.
  packet.called = called_name_in_udp(packet.destination);
  work.in.hash = hash_flow(gate.tables->key, packet.inbound_flow());
  const uint64_t now_ms = coarse_ms();
  work.now_us = now_ms * 1000;
  const uint32_t place = hover_find_udp_port(packet.destination.head, packet.destination.tail, packet.destination_port);
  if (place >= UdpState::max_ports) return bounce(buffer, work);

  const UdpPort& port = port_at(*state, place);
  UdpSubject in{.flow = work.in.hash,
                .port = port.tag_at(place),
                .least = UdpOffer::unpack(static_cast<uint8_t>(work.in.step)).least,
                .is_open = port.is_open.get() && now_ms < gate.tables->answers_until_ms.get(),
                .is_error = packet.kind == PacketKind::too_big};
  if (port.is_quic.get()) hover_read_clients_quic(buffer, words_of(in), tunnelled_at + packet.payload_at);
  if (hover_admit_udp(words_of(in), now_ms / 1000) != 1) return bounce(buffer, work);
  if (!unwrap(buffer, packet.destination.is_ipv4())) return drop(Drop::send_failed);
  count_delivered(packet);
  return TC_ACT_OK;
}

}  // namespace hover
