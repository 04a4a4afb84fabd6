// SPDX-License-Identifier: MIT OR GPL-2.0
// The packet by which a gate tries the way that its replies take.
//
// It is a SYN-ACK from the service's address to that same address, so it meets the filters that a real SYN-ACK meets,
// and the routers then hand it to a balancer. It echoes the gate's stamp, so that balancer sends it back to the gate.
#pragma once

#include "packet/parse.hpp"

namespace hover {

HOVER_INLINE bool is_reply_probe(const Packet& packet) {
  return packet.flags == (tcp::syn | tcp::ack) && packet.source == packet.destination;
}

}  // namespace hover
