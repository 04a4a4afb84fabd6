// SPDX-License-Identifier: MIT OR GPL-2.0
// What backstop.bpf.cpp and its loader agree on.
#pragma once

#include "packet/shared.hpp"

namespace hover {

// After every firewall's, so that the packet's route is final.
inline constexpr int backstop_priority = INT32_MAX - 6080;

struct BackstopState {
  uint32_t guards[2];             // The ids of the programs that stamp in place.
  Shared<uint32_t> own_device;    // The gate's.
  Shared<uint32_t> refused;       // The last device that had no guard. The process clears it.
  Shared<uint32_t> is_enveloped;  // A route or an IPsec policy would have hidden a packet from its guard.
};

}  // namespace hover
