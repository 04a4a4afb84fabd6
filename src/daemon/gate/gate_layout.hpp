// SPDX-License-Identifier: MIT OR GPL-2.0
// What the gate's programs and their loader agree on, beyond the tables.
#pragma once

#include "packet/gate_tables.hpp"

namespace hover {

// The programs' read-only data. The verifier treats it as constants, and so can bound the rows.
struct GateConstants {
  uint32_t rows;
};

// The devices, which can be made anew while the programs run.
struct GateDevices {
  uint32_t own;    // The gate's TUN device.
  uint32_t fleet;  // One that takes the balancers' packets.
};

// What the programs count on each CPU.
struct GateCounts {
  uint64_t delivered = 0;
  uint64_t returned = 0;
  uint64_t bounced = 0;
  uint64_t answered = 0;
  uint64_t resets = 0;
  DropCounts drops;

  void operator+=(const GateCounts& other) {
    delivered += other.delivered;
    returned += other.returned;
    bounced += other.bounced;
    answered += other.answered;
    resets += other.resets;
    drops += other.drops;
  }
};

// The frame that the process runs through hover_gate_look, to see a socket as the programs do.
struct SocketQuestion {
  uint8_t link_header[16] = {};
  Address service;
  Flow flow;
  SocketView socket;
};

}  // namespace hover
