// SPDX-License-Identifier: MIT OR GPL-2.0
// Lets the host be a client of a service whose address it has. Its kernel routes every such call into the loopback.
// Those that are for other backends are taken from there and sent to the fleet, and their replies come back the same
// way. No packet is changed, so a call outlasts the address's coming and going (journal/own-calls.md).
#pragma once

#include "bpf/gate/own_calls/served.hpp"
#include "bpf/gate/step.hpp"
#include "bpf/gate/tcp/socket.hpp"

// Marks the socket of a call that began on the host. A listener that answers with a cookie has no socket for it yet.
extern "C" {
[[gnu::section(".maps")]] SocketWord homes_map;  // NOLINT(misc-definitions-in-headers)
}

namespace hover::detail {

struct PlainSegment {
  Address source;
  Address destination;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  bool opens = false;

  [[nodiscard]] HOVER_INLINE PlainSegment reversed() const {
    return {destination, source, destination_port, source_port};
  }
};

}  // namespace hover::detail

// For each of the latest calls that the host's NAT has changed, how its replies read once that is undone.
struct TranslatedCalls {
  int (*type)[BPF_MAP_TYPE_LRU_HASH];
  int (*max_entries)[8'192];
  int (*key_size)[sizeof(uint64_t)];
  int (*value_size)[sizeof(hover::detail::PlainSegment)];
};

// The next process takes them over. Calls that are opening or closing are kept apart, so that they crowd out no idle
// one. NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
[[gnu::section(".maps")]] TranslatedCalls hover_nats_1;
[[gnu::section(".maps")]] TranslatedCalls hover_brief_1;
}
// NOLINTEND(misc-definitions-in-headers)

namespace hover {
namespace detail {

HOVER_INLINE uint64_t call_key(const PlainSegment& segment) {
  return remix(local_key(segment.source, segment.source_port)) ^
         local_key(segment.destination, segment.destination_port);
}

// Returns false unless the frame holds a whole TCP segment, with no IPv6 extension header.
HOVER_INLINE bool read_plain_segment(__sk_buff* buffer, PlainSegment& segment) {
  const bool ipv4 = buffer->protocol == __builtin_bswap16(ethertype_ipv4);
  alignas(8) uint8_t ip[40];
  alignas(4) uint8_t header[14];
  if ((!ipv4 && buffer->protocol != __builtin_bswap16(ethertype_ipv6)) ||
      !read_bytes(buffer, ethernet_size, ip, sizeof ip) ||
      (ipv4 ? ip[9] != protocol::tcp || (load16(ip + 6) & 0x3fff) != 0 : ip[6] != protocol::tcp) ||
      !read_bytes(buffer, ethernet_size + (ipv4 ? (ip[0] & 0x0f) * 4 : 40), header, sizeof header)) {
    return false;
  }
  segment = {ipv4 ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8),
             ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24), load16(header), load16(header + 2),
             (header[13] & (tcp::syn | tcp::ack)) == tcp::syn};
  return true;
}

enum class Receiver : uint8_t { none, remnant, any_device, one_device };

// Whether a socket of this host, other than a listener, is at the segment's far end.
HOVER_INLINE Receiver receiver_of(__sk_buff* buffer, const PlainSegment& segment) {
  bpf_sock* socket =
      find_socket(buffer, segment.destination, {segment.source, segment.source_port, segment.destination_port});
  if (socket == nullptr) return Receiver::none;
  const uint32_t state = socket->state;
  const bool is_bound = socket->bound_dev_if != 0;
  call<long>(BPF_FUNC_sk_release, socket);
  if (state == BPF_TCP_LISTEN) return Receiver::none;
  return state == BPF_TCP_TIME_WAIT ? Receiver::remnant : is_bound ? Receiver::one_device : Receiver::any_device;
}

// For a caller's segment. A TIME_WAIT is an earlier call's, and would hand a SYN to the listener.
HOVER_INLINE bool has_server_here(__sk_buff* buffer, const PlainSegment& segment) {
  return receiver_of(buffer, segment) > Receiver::remnant;
}

HOVER_INLINE Address address_of(bool ipv4, const uint32_t& short_form, const volatile uint32_t* long_form) {
  if (ipv4) return Address::from_ipv4(reinterpret_cast<const uint8_t*>(&short_form));
  return {uint64_t{long_form[1]} << 32 | long_form[0], uint64_t{long_form[3]} << 32 | long_form[2]};
}

// For a segment of the host's that has passed its NAT. Even with no rule for it, a call gets another port there if a
// container's call has its own. Returns 0. NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_note_translation(__sk_buff* buffer) {
  PlainSegment sent;
  const bpf_sock* sender = buffer->sk;
  if (sender == nullptr || !read_plain_segment(buffer, sent)) return 0;
  const uint64_t key = call_key(sent.reversed());
  const uint32_t state = sender->state;
  if (state == BPF_TCP_CLOSE) return call<long>(BPF_FUNC_map_delete_elem, &hover_nats_1, &key), 0;
  const bool ipv4 = buffer->protocol == __builtin_bswap16(ethertype_ipv4);
  PlainSegment reply;
  __builtin_memset(static_cast<void*>(&reply), 0, sizeof reply);
  reply.source = address_of(ipv4, sender->dst_ip4, sender->dst_ip6);
  reply.destination = address_of(ipv4, sender->src_ip4, sender->src_ip6);
  reply.source_port = __builtin_bswap16(sender->dst_port);
  reply.destination_port = sender->src_port;
  if (key == call_key(reply)) return 0;
  if (state == BPF_TCP_ESTABLISHED)
    return call<long>(BPF_FUNC_map_update_elem, &hover_nats_1, &key, &reply, uint64_t{BPF_ANY}), 0;
  call<long>(BPF_FUNC_map_update_elem, &hover_brief_1, &key, &reply, uint64_t{BPF_ANY});
  call<long>(BPF_FUNC_map_delete_elem, &hover_nats_1, &key);
  return 0;
}

// For a reply that has yet to pass the host's NAT.
HOVER_INLINE Receiver caller_of(__sk_buff* buffer, const PlainSegment& reply) {
  if (const Receiver caller = receiver_of(buffer, reply); caller != Receiver::none) return caller;
  const uint64_t key = call_key(reply);
  const auto* restored = call<const PlainSegment*>(BPF_FUNC_map_lookup_elem, &hover_nats_1, &key);
  if (restored == nullptr) restored = call<const PlainSegment*>(BPF_FUNC_map_lookup_elem, &hover_brief_1, &key);
  return restored != nullptr ? receiver_of(buffer, *restored) : Receiver::none;
}

// Whether the socket that sent this has the mark. With BPF_SK_STORAGE_GET_F_CREATE it gets one.
HOVER_INLINE bool find_home_mark(__sk_buff* buffer, uint64_t flags) {
  bpf_sock* sender = buffer->sk;
  if (sender != nullptr) sender = call<bpf_sock*>(BPF_FUNC_sk_fullsock, sender);
  return sender != nullptr && call<uint32_t*>(BPF_FUNC_sk_storage_get, &homes_map, sender, 0ULL, flags) != nullptr;
}

HOVER_INLINE bool is_abandoned() {
  const GateTables* tables = find_tables();
  return tables == nullptr || tables->is_abandoned();
}

// A gate that is paused or down may have missed a split. Its host's calls then go to the fleet, as its clients do.
HOVER_INLINE Served where_served(const Address& address, uint16_t port) {
  const Served* door = find_served(address, port);
  if (door == nullptr || *door != Served::here_for_now) return door != nullptr ? *door : Served::here;
  const GateTables* tables = find_tables();
  const uint64_t now_ms = call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000;
  return tables != nullptr && now_ms < tables->answers_until_ms.get() ? Served::here : Served::elsewhere_for_now;
}

HOVER_INLINE bool read_arrival(__sk_buff* buffer, PlainSegment& segment) {
  return read_plain_segment(buffer, segment) && buffer->pkt_type == PACKET_HOST && buffer->vlan_present == 0 &&
         !is_abandoned();
}

// A host with routing rules of its own lets the mark pass its local table. Any other has only its main table to ask.
HOVER_INLINE bool find_way_out(__sk_buff* buffer, const PlainSegment& segment, bpf_fib_lookup& route) {
  constexpr uint32_t by_mark = 1U << 5;  // BPF_FIB_LOOKUP_MARK, of Linux 6.10. The mark lies over `smac`.
  const auto ask = [&](uint32_t flags) __attribute__((always_inline)) -> long {
    route = {};
    store(route.smac, call_mark);
    if (!read_source(buffer, route)) return BPF_FIB_LKUP_RET_UNREACHABLE;
    return find_route(buffer, device(&GateLocal::own_device), segment.destination, {segment.source_port}, route, flags);
  };
  const long found = ask(by_mark);
  return (found < 0 || found == BPF_FIB_LKUP_RET_NOT_FWDED ? ask(BPF_FIB_LOOKUP_DIRECT) : found) ==
         BPF_FIB_LKUP_RET_SUCCESS;
}

HOVER_INLINE bool forwards_guests(bool ipv4) {
  const auto* local = only_value<GateLocal>(&local_map);
  return local != nullptr && local->forwards_guests[ipv4 ? 0 : 1].get();
}

// A socket that is bound to a device hears the loopback only by a route that names that device. A packet gets one by
// being sent to the host's own address there. hover_gate_net then turns it into the loopback.
HOVER_INLINE int fetch_own_route(__sk_buff* buffer) {
  buffer->tc_index = homeward;
  return call<int>(BPF_FUNC_redirect_neigh, buffer->ifindex, nullptr, 0, 0ULL);
}

}  // namespace detail

HOVER_INLINE int pass_to_loopback(__sk_buff* buffer, uint64_t side) {
  constexpr uint32_t mac_size = 6;
  uint64_t loopbacks_mac = 0;
  if (call<long>(BPF_FUNC_skb_store_bytes, buffer, 0, &loopbacks_mac, mac_size, 0ULL) != 0) return not_ours;
  return call<int>(BPF_FUNC_redirect, loopback_index, side);
}

// For a frame that is leaving by the loopback. A new call goes where its door is served, and an open one to where its
// other end is.
HOVER_INLINE int route_own_call(__sk_buff* buffer) {
  detail::PlainSegment segment;
  if (!detail::read_plain_segment(buffer, segment) || !is_local(segment.destination) || detail::is_abandoned())
    return not_ours;
  const Served served =
      segment.opens ? detail::where_served(segment.destination, segment.destination_port) : Served::here;
  // No reply could come back to a service's address, but neither may another pool's call reach this host's server.
  if (is_local(segment.source)) return served == Served::elsewhere ? drop(Drop::not_service) : not_ours;
  if (segment.opens && served == Served::here)
    return detail::find_home_mark(buffer, BPF_SK_STORAGE_GET_F_CREATE), not_ours;
  if (detail::find_home_mark(buffer, 0) || detail::has_server_here(buffer, segment)) return not_ours;

  detail::hover_note_translation(buffer);
  alignas(8) bpf_fib_lookup route;
  return detail::find_way_out(buffer, segment, route) ? send_by(buffer, route) : lose(Drop::send_failed);
}

// For a frame that has come in. The kernel and its firewall believe one of the host's own addresses as a source only
// on the loopback. Nothing is delivered there but a segment for a call that is open to another host. One that has no
// socket may be a container's, so it is marked to be forwarded. NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_take_reply(__sk_buff* buffer) {
  detail::PlainSegment segment;
  if (!detail::read_plain_segment(buffer, segment) || !is_local(segment.source) || segment.opens ||
      is_local(segment.destination)) {
    return not_ours;
  }
  const detail::Receiver caller = detail::caller_of(buffer, segment);
  if (caller == detail::Receiver::none) {
    buffer->mark = reply_mark;
    if (!segment.source.is_ipv4() || !detail::forwards_guests(true)) return not_ours;
  }
  if (detail::has_server_here(buffer, segment.reversed())) return not_ours;
  if (caller != detail::Receiver::one_device) return pass_to_loopback(buffer, BPF_F_INGRESS);
  return segment.source.is_ipv4() ? detail::fetch_own_route(buffer) : not_ours;
}

// For a frame that has come in by a device that leads to routers, other than the fleet's. A call for another pool's
// door is dropped before this host's server can take it.
HOVER_INLINE int take_from_side(__sk_buff* buffer) {
  detail::PlainSegment segment;
  if (!detail::read_arrival(buffer, segment)) return not_ours;
  if (!segment.opens) return hover_take_reply(buffer);
  const Served* served = find_served(segment.destination, segment.destination_port);
  return served != nullptr && *served == Served::elsewhere ? drop(Drop::not_service) : not_ours;
}

}  // namespace hover
