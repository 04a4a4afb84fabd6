// SPDX-License-Identifier: MIT OR GPL-2.0
// What the programs and their loader agree on about the services' addresses that the host's kernel takes for its own.
#pragma once

#include "packet/hash.hpp"

namespace hover {

// The values in the map of local addresses. An address is in it for all the time that the host has it, which is a
// little longer than the gate's tables hold it. So are those of its ports that other backends serve.
enum class Served : uint32_t {
  here,       // For the address itself.
  elsewhere,  //
  // The door is open here too, but the fleet sends this backend none of its clients. Health checks still call it.
  elsewhere_for_now,
  // The door is served here, by a backend that is not active or in a fleet of several pools. That holds only while the
  // gate takes clients.
  here_for_now,
};

// Marks for the packets of a call that is for another host, although this one has its address. See guest_calls.hpp.
// They leave alone the bits that well-known firewalls use.
inline constexpr uint32_t call_mark = 0x1060;
inline constexpr uint32_t reply_mark = 0x1070;

// Port 0 stands for the address itself.
HOVER_INLINE uint64_t local_key(const Address& address, uint16_t port = 0) {
  return remix(remix(remix(address.head) ^ address.tail) ^ port);
}

}  // namespace hover
