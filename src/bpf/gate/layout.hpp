// SPDX-License-Identifier: MIT OR GPL-2.0
// What the gate's programs and their loader agree on, beyond the tables.
#pragma once

#include "bpf/gate/containers/doors.hpp"
#include "packet/gate/handshake/passed_syns.hpp"
#include "packet/gate/paths/arrivals.hpp"
#include "packet/gate/tables.hpp"
#include "packet/gate/tcp/examination.hpp"

namespace hover {

// The programs' read-only data. The verifier treats it as constants, and so can bound the rows.
struct GateConstants {
  uint32_t rows;
  uint32_t opens_from_acks;  // The kernel can make a socket from a cookie's ACK.
};

inline constexpr uint32_t loopback_index = 1;  // In every namespace.
inline constexpr uint32_t desk_size = 768;     // See Desk.

// What belongs to one process's programs, and is not handed on.
struct GateLocal {
  static constexpr uint32_t way_cells = 256;

  uint32_t own_device;        // The gate's TUN device. Devices can be made anew while the programs run.
  uint32_t own_mtu;           // That device's. It is lowered here first.
  uint32_t fleet_device;      // One that takes the balancers' packets.
  Shared<bool> refuses_ipv4;  // The host is not set up to carry that family, so its SYNs are bounced.
  Shared<bool> refuses_ipv6;
  Shared<bool> leaves_tunnels;              // To the kernel, which has an IPsec policy for them.
  Shared<bool> tunnels_by_kernel;           // The same for those that it sends.
  Shared<bool> shares_host;                 // With a balancer.
  Shared<uint32_t> ways_out[way_cells];     // The devices that the programs have sent by, each at its index's low bits.
  Shared<uint32_t> probe_ways[2];           // Those by which the last IPv4 and IPv6 probes' answers would have left.
  Shared<uint32_t> probe_isns[max_probes];  // Of the latest. The low bits of each are its index.
  Shared<ProbeAnswer> probe_answers[max_probes];
  SegmentLimits segment_limits;
  Shared<bool> has_no_syn_limit;      // The process has read the rules of nftables, and found none.
  Shared<uint64_t> heard_process_ms;  // When a packet of the gate's own last reached the fleet device's filter.
  PassedSyns passed_syns;
  Shared<uint32_t> has_shrunk_buffers;  // The programs set it. See buffer_floor.hpp.

  // The programs set these two. See own_calls.hpp.
  Shared<bool> has_own_calls;
  Shared<bool> has_routed_guests;  // A container that is not masqueraded has called this backend.

  // See merger.hpp.
  Shared<uint32_t> has_uploads;  // The programs set it.
  uint32_t merger_device;
  uint32_t merger_queues;
  Shared<uint64_t> merges_until_ms;  // The process renews this while the merger is whole.

  Arrivals arrivals;
  TargetPorts target_ports;  // An endpoint's.
};

// The frame that the process runs through hover_gate_look, to see a socket as the programs do.
struct SocketQuestion {
  uint8_t link_header[16] = {};
  Address service;
  Flow flow;
  SocketView socket;
  QueueView queue;
  uint32_t bound_device = 0;
  bool is_udp = false;  // Then only `socket.listener` is answered.
};

}  // namespace hover
