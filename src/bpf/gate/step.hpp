// SPDX-License-Identifier: MIT OR GPL-2.0
// What all of the gate's programs share: their maps, the work on one frame, and the steps that it is done in.
// Only gate.bpf.cpp may include this and the headers built on it, since they define the programs' global symbols.
#pragma once

#include "bpf/gate/buffer.hpp"
#include "bpf/gate/layout.hpp"
#include "bpf/gate/notices.hpp"
#include "bpf/gate/tcp/overflow.hpp"
#include "bpf/unusual_timestamp.hpp"
#include "packet/gate/tcp/judge.hpp"

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {

[[gnu::section(".maps")]] MappedValue hover_waiting_1;  // The next process takes it over.
[[gnu::section(".maps")]] MappedValue local_map;
[[gnu::section(".maps")]] PerCpuValue counts_map;
[[gnu::section(".maps")]] PerCpuValue desk_map;

}  // extern "C"
// NOLINTEND(misc-definitions-in-headers)

namespace hover {

inline constexpr int not_ours = TC_ACT_UNSPEC;  // Leaves the frame to any other filter, and then to the kernel.
inline constexpr uint32_t datagram_at = ethernet_size + outer_size;
inline constexpr uint32_t tunnelled_at = datagram_at + label_size;
// In a frame's tc_index. Its link header is blank, so the kernel drops it unless the gate's filter takes it.
inline constexpr uint32_t from_process = released + 1;
inline constexpr uint32_t merging =
    released + 2;  // It has been judged and unwrapped, and is on its way through the merger.
inline constexpr uint32_t counted = released + 8;  // Arrivals has it, so a copy that comes in again is not counted.
inline constexpr uint32_t usual_headers_size = 40 + 60;

// All that is known of one frame.
struct Work {
  Inbound in;
  SocketView socket;
  Finish finish;
  Judgement judgement;
  SynSender syn_sender;
  uint64_t now_us = 0;
  uint16_t room = 0;          // On the way out, for a packet that is too long.
  uint16_t segment_size = 0;  // On the way out, that of the client's full segments.
  bool is_own_call = false;   // On the way in, a SYN that the host has sent itself.
  uint32_t overshoot = 0;     // On the way in, for a segment that starts this far beyond a spliced socket's window.
  uint32_t longest = 0;       // On the way out, the size of the longest packet that a segment will be cut into.
};

// Where a core keeps its work on a frame, so that the steps have the stack.
struct Desk {
  Work work;
  Shared<uint32_t> is_taken;  // A real-time kernel may begin a second frame on the core before the first is done.
};
static_assert(sizeof(Desk) <= desk_size);

}  // namespace hover

// The verifier checks a global function once, whoever calls it and with what. Checked as one, the steps' paths would
// multiply past its limit. It takes only C types, so the work is passed as plain words.
struct WorkWords {
  uint64_t words[sizeof(hover::Work) / sizeof(uint64_t)];
};

#define HOVER_STEP(name)                                                                          \
  HOVER_INLINE int name##_body(__sk_buff*, const GateView&, Work&);                               \
  /* NOLINTNEXTLINE(misc-definitions-in-headers) */                                               \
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

namespace hover {

HOVER_INLINE GateView find_gate() { return {find_tables(), {constants.rows}}; }

HOVER_INLINE uint32_t device(uint32_t GateLocal::* which) {
  const auto* local = only_value<GateLocal>(&local_map);
  return local != nullptr ? local->*which : 0;
}

HOVER_INLINE bool refuses_family_of(const Address& client) {
  const auto* local = only_value<GateLocal>(&local_map);
  return local != nullptr && (client.is_ipv4() ? local->refuses_ipv4.get() : local->refuses_ipv6.get());
}

HOVER_INLINE void count(uint64_t GateCounts::* what, uint64_t packets = 1) {
  if (auto* counts = only_value<GateCounts>(&counts_map)) counts->*what += packets;
}

HOVER_INLINE int drop(Drop reason) {
  if (auto* counts = only_value<GateCounts>(&counts_map)) counts->drops.count(reason);
  return TC_ACT_SHOT;
}

// TCP takes a refusal on the way out for a full queue: it tries twice a second, and gives up in 8 s. So a packet that
// cannot leave is lost as the network would lose it.
inline constexpr int lost = TC_ACT_STOLEN;

HOVER_INLINE int lose(Drop reason) { return drop(reason), lost; }

// A filter's last word on the way out. tcx would take `lost` for "go on". A redirect to no device is as quiet.
HOVER_INLINE int final_verdict(int action) { return action == lost ? call<int>(BPF_FUNC_redirect, 0, 0ULL) : action; }

// Gives `task` the core's Work, cleared. `if_taken` is the verdict if there is none to give.
HOVER_INLINE int at_desk(int if_taken, auto task) {
  auto* desk = only_value<Desk>(&desk_map);
  if (desk == nullptr || !desk->is_taken.replace(0, 1)) return drop(Drop::queue_full), if_taken;
  desk->work = {};
  const int action = task(desk->work);
  desk->is_taken.set(0);
  return action;
}

// NOLINTNEXTLINE(misc-definitions-in-headers)
extern "C" [[gnu::noinline]] int hover_seek_timestamp(__sk_buff* buffer, WorkWords* words, uint32_t at) {
  if (words != nullptr) seek_unusual_timestamp(Frame(buffer), at, reinterpret_cast<Work*>(words->words)->in.packet);
  return 0;
}

// For a packet that starts at `at`.
HOVER_INLINE void finish_parsing(__sk_buff* buffer, uint32_t at, Work& work) {
  if (may_have_unusual_timestamp(work.in.packet)) hover_seek_timestamp(buffer, reinterpret_cast<WorkWords*>(&work), at);
}

HOVER_INLINE Drop parse_at(__sk_buff* buffer, uint32_t at, Work& work) {
  Packet& packet = work.in.packet;
  // Only extension headers reach further than the usual.
  const Frame start = reach(buffer, at + usual_headers_size);
  if (start.begin + at + 20 > start.end) return Drop::truncated;
  const bool extended = start.begin[at] >> 4 == 6 && start.begin[at + 6] != protocol::tcp;
  const Frame frame = extended ? reach(buffer, buffer->len) : start;
  const Drop fault = parse_headers(frame.begin + at, frame.end, buffer->len - at, packet, Seek::usual_place);
  if (fault == Drop::none && !packet.opens()) finish_parsing(buffer, at, work);
  return fault;
}

// These two return a Drop.
HOVER_STEP(parse_tunnelled) { return static_cast<int>(parse_at(buffer, tunnelled_at, work)); }
HOVER_STEP(parse_plain) { return static_cast<int>(parse_at(buffer, ethernet_size, work)); }

HOVER_INLINE void note_way_out(uint32_t device) {
  if (auto* local = only_value<GateLocal>(&local_map)) {
    Shared<uint32_t>& way = local->ways_out[device % GateLocal::way_cells];
    if (way.get() != device) way.set(device);
  }
}

HOVER_INLINE int leave_by(__sk_buff* buffer, const bpf_fib_lookup& route) {
  note_way_out(route.ifindex);
  return send_by(buffer, route);
}

// For a packet that needs more than a next hop, such as a route's own headers. It comes in by the gate's device, and
// the kernel forwards it.
HOVER_INLINE int send_by_kernel(__sk_buff* buffer) {
  buffer->tc_index = released;
  buffer->queue_mapping = 0;
  return call<int>(BPF_FUNC_redirect, device(&GateLocal::own_device), uint64_t{BPF_F_INGRESS});
}

// For what find_route() has found.
HOVER_INLINE bool is_way_out(long found) {
  return found == BPF_FIB_LKUP_RET_SUCCESS || found == BPF_FIB_LKUP_RET_UNSUPP_LWT;
}

HOVER_INLINE int leave_as_found(__sk_buff* buffer, long found, const bpf_fib_lookup& route) {
  // Only while the gate's rules are out of order could it be led back into its own device.
  if (found == BPF_FIB_LKUP_RET_SUCCESS && route.ifindex == device(&GateLocal::own_device))
    return drop(Drop::send_failed);
  if (found == BPF_FIB_LKUP_RET_SUCCESS) return leave_by(buffer, route);
  return is_way_out(found) ? send_by_kernel(buffer) : drop(Drop::send_failed);
}

HOVER_INLINE int send(__sk_buff* buffer, const Address& to, FlowHash hash) {
  alignas(8) bpf_fib_lookup route{};
  if (!describe_packet(buffer, route)) return drop(Drop::send_failed);
  return leave_as_found(buffer, find_route(buffer, device(&GateLocal::own_device), to, hash, route), route);
}

// Hands a packet to the host's own kernel, as if it had come in by the fleet's device.
HOVER_INLINE int send_inward(__sk_buff* buffer) {
  buffer->tc_index = from_process;
  buffer->queue_mapping = 0;
  return call<int>(BPF_FUNC_redirect, device(&GateLocal::fleet_device), uint64_t{BPF_F_INGRESS});
}

HOVER_INLINE Ipv4 router_for(const GateTables& tables, FlowHash hash) {
  return tables.routers[bounded(scale(hash.low(), tables.router_count), GateTables::max_routers)];
}

// As find_route(), for the frame's bare packet, which goes in UDP to a router if the fleet names any.
HOVER_INLINE long find_way_to_client(__sk_buff* buffer, const GateTables& tables, const Address& client, FlowHash hash,
                                     bpf_fib_lookup& route) {
  const bool wraps = tables.router_count != 0;
  route.ipv4_src = __builtin_bswap32(tables.self.value);
  if (!wraps && !describe_packet(buffer, route)) return BPF_FIB_LKUP_RET_UNREACHABLE;
  return find_route(buffer, device(&GateLocal::own_device), wraps ? Address::of(router_for(tables, hash)) : client,
                    hash, route);
}

// `size` is that of the bare packet's longest segment, if it may be too long for its route. If it is, this returns the
// size that would fit, negated.
HOVER_INLINE int send_to_client(__sk_buff* buffer, const GateTables& tables, const Address& client, FlowHash hash,
                                uint32_t size = 0) {
  const bool wraps = tables.router_count != 0;
  const uint32_t overhead = wraps ? outer_size : 0;
  alignas(8) bpf_fib_lookup route{};
  route.tot_len = size != 0 ? size + overhead : 0;
  const long found = find_way_to_client(buffer, tables, client, hash, route);
  if (found == BPF_FIB_LKUP_RET_FRAG_NEEDED && size != 0) return static_cast<int>(overhead) - route.mtu_result;
  if (!is_way_out(found) || (wraps && !wrap(buffer, tables.self, router_for(tables, hash), hash)))
    return drop(Drop::send_failed);
  return leave_as_found(buffer, found, route);
}

}  // namespace hover
