// Which replies a balancer passes on for a gate that cannot send them itself.
#pragma once

#include "packet/balancer/tables.hpp"
#include "packet/tcp/reply_probe.hpp"
#include "packet/udp/datagram.hpp"

namespace hover {

[[nodiscard]] HOVER_INLINE bool parse_udp_reply(const Tables& tables, const uint8_t* begin, const uint8_t* end,
                                                Packet& packet) {
  packet = {};
  if (!parse_udp(begin, end, end - begin, packet) || packet.kind == PacketKind::too_big) return false;
  packet.called = called_name_in_udp(packet.source);
  const bool has_port = packet.payload_at == 0 || packet.source_port != 0;  // A later fragment needs none.
  return has_port && tables.doors.find(DoorTable::udp_key_of(packet.source, packet.source_port)) != DoorTable::absent &&
         !tables.serves(packet.destination);
}

// Only a member's gate can ask (see open_datagram), and only for what comes from a service's own address and ports. So
// a balancer sends nothing that the gate was not meant to send itself, and no connection can be opened through it.
[[nodiscard]] HOVER_INLINE Drop parse_reply(const Tables& tables, const uint8_t* begin, const uint8_t* end,
                                            Packet& packet) {
  if (parse_udp_reply(tables, begin, end, packet)) return Drop::none;
  packet = {};
  if (const Drop fault = parse(begin, end, packet); fault != Drop::none) return fault;
  if (!tables.serves(packet.source) || packet.kind == PacketKind::too_big || packet.opens()) return Drop::not_service;
  packet.called = tables.called_at(packet.source);
  if (tables.serves(packet.destination)) return is_reply_probe(packet) ? Drop::none : Drop::not_service;
  return packet.kind == PacketKind::segment && tables.serves(packet.source, packet.source_port) ? Drop::none
                                                                                                : Drop::not_service;
}

}  // namespace hover
