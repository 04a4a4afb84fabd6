// SPDX-License-Identifier: MIT OR GPL-2.0
// Lets the host and its containers call a service that the host serves. The address is not local to them, so their
// calls go to the fleet, as any client's do. Only one that the fleet sends back to this very backend needs help: the
// host's firewall would see both of its ends as one connection, with two sets of numbers.
//
// So the gate answers such a SYN with an unacceptable ACK, which makes the caller repeat it at once. The repeat and all
// later segments are turned into the loopback as they leave, and the kernel makes a plain handshake. They keep their
// place in the firewall's table, so its NAT still holds. See journal/own_calls/foreign-address.md.
#pragma once

#include "bpf/gate/own_calls/local_addresses.hpp"
#include "bpf/gate/reply.hpp"
#include "bpf/gate/services.hpp"
#include "bpf/gate/tcp/living.hpp"
#include "bpf/gate/tcp/socket.hpp"

// The latest calls that are opening, each with its Placement.
struct OpeningCalls {
  int (*type)[BPF_MAP_TYPE_LRU_HASH];
  int (*max_entries)[8'192];
  uint64_t* key;
  uint32_t* value;
};

extern "C" {
[[gnu::section(".maps")]] OpeningCalls calls_map;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {

enum class Placement : uint32_t {
  asked,    // Its SYN has gone to the fleet.
  invited,  // That has come back to this backend.
  turned,   // Its repeat has gone to the listener.
};

namespace detail {

// A NAT may give the repeat another port.
HOVER_INLINE uint64_t call_key(const GateTables& tables, const Packet& packet, uint32_t isn) {
  return remix(local_key(packet.source) ^ tables.life) ^ local_key(packet.destination) ^
         (uint64_t{packet.destination_port} << 32 | isn);
}

HOVER_INLINE Placement* find_placement(const GateTables& tables, const Packet& packet, uint32_t isn) {
  const uint64_t key = call_key(tables, packet, isn);
  return call<Placement*>(BPF_FUNC_map_lookup_elem, &calls_map, &key);
}

// Returns false unless a whole TCP segment starts at `at`, with no IPv6 extension header.
HOVER_INLINE bool read_call(__sk_buff* buffer, uint32_t at, Packet& packet) {
  const bool ipv4 = buffer->protocol == __builtin_bswap16(ethertype_ipv4);
  alignas(8) uint8_t ip[40];
  alignas(4) uint8_t header[14];
  if (!read_bytes(buffer, at, ip, sizeof ip) ||
      (ipv4 ? ip[9] != protocol::tcp || (load16(ip + 6) & 0x3fff) != 0 : ip[6] != protocol::tcp) ||
      !read_bytes(buffer, at + (ipv4 ? (ip[0] & 0x0f) * 4 : 40), header, sizeof header)) {
    return false;
  }
  packet.kind = PacketKind::segment;
  packet.source = ipv4 ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8);
  packet.destination = ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24);
  packet.source_port = load16(header);
  packet.destination_port = load16(header + 2);
  packet.seq = load32(header + 4);
  packet.ack = load32(header + 8);
  packet.flags = header[13];
  return true;
}

}  // namespace detail

// For a container's call that opens here. One that is not masqueraded has a way of its own.
HOVER_STEP(note_guest) {
  const Packet& syn = work.in.packet;
  work.in.hash = hash_flow(gate.tables->key, syn.inbound_flow());
  note_unplaced(work.in.hash);
  notify(Notice::Kind::opened, syn.inbound_flow(), {.isn = syn.seq}, Notice::Ending::unplaced);
  alignas(8) bpf_fib_lookup route{};
  auto* local = only_value<GateLocal>(&local_map);
  if (local != nullptr && find_route(buffer, local->own_device, syn.source, {}, route) == BPF_FIB_LKUP_RET_SUCCESS)
    local->has_routed_guests.set(true);
  return 0;
}

// These two return TC_ACT_REDIRECT for a segment that is to be turned.
HOVER_STEP(place_own_syn) {
  const Packet& syn = work.in.packet;
  Placement* placement = detail::find_placement(*gate.tables, syn, syn.seq);
  const uint64_t now_ms = call<uint64_t>(BPF_FUNC_ktime_get_ns) / 1'000'000;
  auto* services = only_value<ServiceTable>(&hover_serves_1);
  if (placement != nullptr && *placement != Placement::asked && services != nullptr &&
      takes_clients({.tables = gate.tables, .services = services}, syn.inbound_flow(), now_ms)) {
    *placement = Placement::turned;
    if (buffer->ingress_ifindex != 0) note_guest(buffer, work);
    return TC_ACT_REDIRECT;
  }
  const uint64_t key = detail::call_key(*gate.tables, syn, syn.seq);
  const Placement asked = Placement::asked;
  call<long>(BPF_FUNC_map_update_elem, &calls_map, &key, &asked, uint64_t{BPF_ANY});
  if (auto* local = only_value<GateLocal>(&local_map)) local->has_own_calls.set(true);
  return not_ours;
}

HOVER_STEP(place_own_segment) {
  const Packet& packet = work.in.packet;
  if (packet.flags == tcp::rst) {
    const Placement* placement = detail::find_placement(*gate.tables, packet, packet.seq);
    if (placement != nullptr && *placement == Placement::invited) return lost;  // It answers the gate's own ACK.
  }
  if (bpf_sock* socket = find_socket(buffer, packet.destination, packet.inbound_flow())) {
    view_socket(buffer, packet.destination, packet.inbound_flow(), socket, work.socket);
    call<long>(BPF_FUNC_sk_release, socket);
  }
  if (work.socket.owns(Numbers::of(packet)) && !work.socket.stamped) return TC_ACT_REDIRECT;
  // A listener that has answered with a cookie has no socket yet.
  const Placement* placement = detail::find_placement(*gate.tables, packet, packet.seq - 1);
  return placement != nullptr && *placement == Placement::turned ? TC_ACT_REDIRECT : not_ours;
}

// For a packet that is leaving for one of the host's services, and starts at `at`. A rule makes the address local for
// what is sent by the loopback.
HOVER_INLINE int route_own_call(__sk_buff* buffer, uint32_t at, const GateTables& tables, Work& work) {
  Packet& packet = work.in.packet;
  if (!detail::read_call(buffer, at, packet)) return not_ours;
  packet.called = called_at(tables.service, packet.destination);
  // A firewall's SYN proxy speaks for a client that the fleet has placed already.
  const bool is_proxys = buffer->sk == nullptr && buffer->ingress_ifindex == 0;
  const int action = is_proxys        ? TC_ACT_REDIRECT
                     : packet.opens() ? place_own_syn(buffer, work)
                                      : place_own_segment(buffer, work);
  if (action != TC_ACT_REDIRECT) return action;
  if (at == 0 && !add_link_header(buffer)) return lost;
  return call<int>(BPF_FUNC_redirect_neigh, loopback_index, nullptr, 0, 0ULL);
}

// For a SYN from a balancer. Returns 1 if it is one of the host's own, and has been judged.
HOVER_STEP(judge_own_call) {
  const Packet& syn = work.in.packet;
  const auto* local = only_value<GateLocal>(&local_map);
  auto* services = only_value<ServiceTable>(&hover_serves_1);
  if (local == nullptr || services == nullptr || !local->has_own_calls.get()) return 0;
  Placement* placement = detail::find_placement(*gate.tables, syn, syn.seq);
  if (placement == nullptr) return 0;
  work.judgement.action = Action::bounce;
  const bool has_room = work.socket.state == SocketState::open || work.socket.listener == Listener::ready;
  if (work.in.evidence != Evidence::table || !has_room || work.in.lacks_room ||
      !takes_clients({.tables = gate.tables, .services = services}, syn.inbound_flow(), work.now_us / 1000))
    return 1;
  if (*placement == Placement::asked) *placement = Placement::invited;
  work.is_own_call = true;
  work.judgement.replace(Action::answer, {.ack = syn.seq, .flags = tcp::ack, .to_client = true});
  return 1;
}

// For a segment of the host's. No relay or router has a way to a container, which is known by having no router on its
// way. Returns 1 or 0.
HOVER_STEP(is_for_routed_guest) {
  const auto* local = only_value<GateLocal>(&local_map);
  if (local == nullptr || !local->has_routed_guests.get()) return 0;
  const Address& guest = work.in.packet.destination;
  alignas(8) bpf_fib_lookup route{};
  if (!read_source(buffer, route) ||
      find_route(buffer, local->own_device, guest, {}, route) != BPF_FIB_LKUP_RET_SUCCESS) {
    return 0;
  }
  const auto* next_hop = reinterpret_cast<const uint8_t*>(route.ipv6_dst);
  const bool is_direct = (guest.is_ipv4() ? Address::from_ipv4(next_hop) : Address::from_ipv6(next_hop)) == guest;
  return is_direct && route.ifindex != local->fleet_device ? 1 : 0;
}

}  // namespace hover
