// Which replies a balancer passes on for a gate that cannot send them itself.
#pragma once

#include "packet/balancer/tables.hpp"
#include "packet/tcp/reply_probe.hpp"

namespace hover {

// Only a member's gate can ask (see open_datagram), and only for TCP from a service's own address and ports. So a
// balancer sends nothing that the gate was not meant to send itself, and no connection can be opened through it.
[[nodiscard]] HOVER_INLINE Drop parse_reply(const Tables& tables, const uint8_t* begin, const uint8_t* end,
                                            Packet& packet) {
  if (const Drop fault = parse(begin, end, packet); fault != Drop::none) return fault;
  if (!tables.serves(packet.source) || packet.kind == PacketKind::too_big || packet.opens()) return Drop::not_service;
  packet.called = tables.called_at(packet.source);
  if (tables.serves(packet.destination)) return is_reply_probe(packet) ? Drop::none : Drop::not_service;
  return packet.kind == PacketKind::segment && tables.serves(packet.source, packet.source_port) ? Drop::none
                                                                                                : Drop::not_service;
}

}  // namespace hover
