// What the gate's BPF programs and their loader agree on, beyond the loans.
#pragma once

#include <stdint.h>  // NOLINT(modernize-deprecated-headers): there is no C++ library for BPF

namespace hover {

inline constexpr uint32_t max_gate_routers = 512;

// The programs' read-only data, which the verifier treats as constants. Addresses are IPv4, in host order.
struct GateConstants {
  uint32_t capacity;  // Of the LoanTable.
  uint32_t self;
  uint32_t tun;        // The index of the TUN device.
  uint32_t interface;  // And of the network card.
  uint32_t router_count;
  uint32_t routers[max_gate_routers];
};

}  // namespace hover
