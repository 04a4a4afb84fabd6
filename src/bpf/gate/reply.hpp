// SPDX-License-Identifier: MIT OR GPL-2.0
// Sends a reply by the way that packet/gate/paths/reply_ways.hpp chooses, and keeps that table.
#pragma once

#include "bpf/gate/step.hpp"
#include "bpf/gate/tap.hpp"
#include "bpf/gate/tcp/socket.hpp"
#include "packet/gate/paths/reply_ways.hpp"

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
[[gnu::section(".maps")]] MappedValue hover_ways_1;
}

namespace hover {

HOVER_INLINE ReplyWays* find_reply_ways() { return only_value<ReplyWays>(&hover_ways_1); }

extern "C" [[gnu::noinline]] int hover_hear_relay(uint32_t balancer) {
  if (ReplyWays* ways = find_reply_ways())
    ways->hear({balancer}, call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000);
  return 0;
}
// NOLINTEND(misc-definitions-in-headers)

HOVER_INLINE bool has_relays() {
  const ReplyWays* ways = find_reply_ways();
  return ways != nullptr && ways->has_relays();
}

HOVER_INLINE bool may_tunnel_in_clear() {
  const auto* local = only_value<GateLocal>(&local_map);
  return local != nullptr && !local->tunnels_by_kernel.get();
}

// A reply repeats only what has been sent, and the view's `send_next` is beyond all that is queued.
HOVER_STEP(note_if_repeated) {
  work.socket.send_next -= unsent_by_sender(buffer);
  if (ReplyWays* ways = find_reply_ways()) ways->note_reply(work.socket, work.in.packet, work.longest);
  return 0;
}

HOVER_STEP(take_reply_probe) {
  if (ReplyWays* ways = find_reply_ways()) ways->note_return(work.in.packet.seq);
  return TC_ACT_STOLEN;
}

HOVER_STEP(choose_relay) {
  ReplyWays* ways = find_reply_ways();
  if (ways == nullptr) return 0;
  const uint64_t now_ms = call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000;
  return static_cast<int>(ways->relay_for(work.in.packet, work.in.hash, work.socket.recovery.timeouts, now_ms).value);
}

// The frame holds the bare reply, and `work.in.packet` is that or the packet that it answers. Returns `not_ours` if the
// reply is to leave directly, and otherwise what send_to_client() would.
HOVER_STEP(send_by_relay) {
  const Ipv4 relay{static_cast<uint32_t>(choose_relay(buffer, work))};
  if (!relay || !may_tunnel_in_clear()) return not_ours;
  alignas(8) bpf_fib_lookup route{};
  route.ipv4_src = __builtin_bswap32(gate.tables->self.value);
  route.tot_len = work.longest + tunnel_overhead;
  const long found = find_route(buffer, device(&GateLocal::own_device), Address::of(relay), work.in.hash, route);
  if (found == BPF_FIB_LKUP_RET_FRAG_NEEDED) return int{tunnel_overhead} - route.mtu_result;
  alignas(4) uint8_t label[label_size];
  write_label(label, {.backend = gate.tables->id, .leg = Leg::reply}, work.in.packet.source.is_ipv4());
  if (!is_way_out(found) || !wrap(buffer, gate.tables->self, relay, work.in.hash, label_size) ||
      call<long>(BPF_FUNC_skb_store_bytes, buffer, datagram_at, label, label_size, 0ULL) != 0) {
    return drop(Drop::send_failed);
  }
  return leave_as_found(buffer, found, route);
}

HOVER_INLINE int relay_if_need_be(__sk_buff* buffer, Work& work) {
  tap_reply(buffer);
  return has_relays() || is_reply_probe(work.in.packet) ? send_by_relay(buffer, work) : not_ours;
}

}  // namespace hover
