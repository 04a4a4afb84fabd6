// What a balancer's packet path needs for UDP, beyond TCP's tables. Zeroed memory is a fleet with no UDP port.
#pragma once

#include "packet/balancer/placement/doors.hpp"
#include "packet/udp/quic.hpp"

namespace hover {

struct UdpTables {
  static constexpr uint32_t unwanted_kinds = 64;

  Shared<bool> has_ports;
  Shared<uint32_t> id_lengths;  // A bit for each length that some server's QUIC IDs have.
  IdField id_field;
  Shared<bool> is_quic[DoorTable::numbers];
  Shared<bool> is_lost[max_backends];  // It has been out of reach for so long that its plain flows are given up.
  alignas(64) Credit searches[2];      // By Engine: datagrams that go to the control thread.
  Credit second_searches[2];           // When a flood has spent those: the flows that come again.
  Credit unwanted[unwanted_kinds];     // See unwanted.hpp.
};

}  // namespace hover
