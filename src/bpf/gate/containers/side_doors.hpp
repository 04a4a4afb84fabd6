// SPDX-License-Identifier: MIT OR GPL-2.0
// The node's end of its endpoints' side doors. It hands them the balancers' datagrams whole, and sends on what their
// programs have finished with.
#pragma once

#include "bpf/gate/containers/doors.hpp"
#include "bpf/gate/step.hpp"

#ifndef HOVER_ENDPOINTS
extern "C" {
[[gnu::section(".maps")]] MappedValue hover_doors_1;  // NOLINT(misc-definitions-in-headers)
}

namespace hover {

// A splice queues copies of a frame, and the kernel drops those unless they have the address of the door's far end.
// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_pass_door(__sk_buff* buffer, uint64_t packed) {
  constexpr uint32_t mac_size = 6;
  const SideDoor door = SideDoor::unpack(packed);
  const uint64_t mac = door.mac();
  if (call<long>(BPF_FUNC_skb_store_bytes, buffer, 0, &mac, mac_size, 0ULL) != 0) return drop(Drop::send_failed);
  buffer->tc_index = 0;
  return call<int>(BPF_FUNC_redirect_peer, door.device, 0ULL);
}

// A packed SideDoor, or zero unless the id is one of this node's endpoints'.
HOVER_INLINE uint64_t door_of(BackendId id) {
  const auto* doors = only_value<SideDoors>(&hover_doors_1);
  return doors != nullptr && doors->has_any.get() != 0 ? doors->by_id[bounded(index_of(id), max_backends)].get() : 0;
}

HOVER_INLINE int pass_door(__sk_buff* buffer, uint64_t door) {
  return door != 0 && hover_pass_door(buffer, door) == TC_ACT_REDIRECT ? TC_ACT_REDIRECT : TC_ACT_SHOT;
}

// Only the gate's programs mark a frame as released, and a container cannot without CAP_NET_ADMIN.
HOVER_INLINE int take_from_door(__sk_buff* buffer) {
  if (buffer->tc_index != released) return TC_ACT_SHOT;
  const bool ipv4 = buffer->protocol == __builtin_bswap16(ethertype_ipv4);
  const Frame frame = reach(buffer, ethernet_size + 40);
  const uint8_t* ip = frame.begin + ethernet_size;
  if (ip + 40 > frame.end) return drop(Drop::truncated);
  const Address from = ipv4 ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8);
  Address to = ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24);
  const bool is_reply_probe = from == to && ip[ipv4 ? 9 : 6] == protocol::tcp;
  if (is_reply_probe) to = probe_flow(ipv4, 0).client;  // See routed_as().

  alignas(8) bpf_fib_lookup route{};
  if (!read_source(buffer, route)) return drop(Drop::truncated);
  const FlowHash hash{call<uint32_t>(BPF_FUNC_get_hash_recalc, buffer)};
  const long found = find_route(buffer, device(&GateLocal::own_device), to, hash, route);
  if (found == BPF_FIB_LKUP_RET_NOT_FWDED) return send_inward(buffer);  // The node may be the client, or a balancer.
  return found == BPF_FIB_LKUP_RET_SUCCESS ? leave_by(buffer, route) : drop(Drop::send_failed);
}

}  // namespace hover
#else
namespace hover {
HOVER_INLINE uint64_t door_of(BackendId /*id*/) { return 0; }
HOVER_INLINE int pass_door(__sk_buff* /*buffer*/, uint64_t /*door*/) { return TC_ACT_SHOT; }
}  // namespace hover
#endif
