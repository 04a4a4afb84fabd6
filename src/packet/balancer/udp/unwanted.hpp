// What is not TCP, and is for no service's port, is left to the balancer's host: another balancer or a server there may
// want it. If none does, the host routes it to the threads, where a flood would crowd out real work. So XDP drops such
// packets for as long as their kind keeps coming back.
#pragma once

#include "packet/balancer/udp/tables.hpp"
#include "packet/udp/datagram.hpp"

namespace hover {

// The credit of the packet at `ip`, by its protocol, its destination and any UDP port. The threads spend it.
HOVER_INLINE Credit& unwanted_credit(UdpTables& tables, const uint8_t* ip, const uint8_t* end) {
  uint64_t kind = 0;
  if (ip + 24 <= end && ip[0] >> 4 == 4) {
    kind = uint64_t{load32(ip + 16)} << 32 | ip[9] << 16 | (names_udp(ip) ? load16(ip + 22) : 0);
  } else if (ip + 44 <= end) {
    kind = uint64_t{load32(ip + 36)} << 32 | ip[6] << 16 | (names_udp(ip) ? load16(ip + 42) : 0);
  }
  return tables.unwanted[bounded(remix(kind) % UdpTables::unwanted_kinds, UdpTables::unwanted_kinds)];
}

}  // namespace hover
