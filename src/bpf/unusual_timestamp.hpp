// SPDX-License-Identifier: MIT OR GPL-2.0
// Finishes what a parse with Seek::usual_place began. A program puts the search in a global function, or the verifier
// would check it again for each way through the IP headers.
#pragma once

#include "bpf/interface.hpp"
#include "packet/parse.hpp"

namespace hover {

HOVER_INLINE bool may_have_unusual_timestamp(const Packet& packet) {
  return packet.timestamp_at == 0 && packet.kind == PacketKind::segment &&
         packet.payload_at >= packet.transport_at + 20 + detail::timestamp_size;
}

HOVER_INLINE void seek_unusual_timestamp(const Frame& frame, uint32_t packet_at, Packet& packet) {
  constexpr uint32_t beyond_all_headers = 1 << 14;
  const uint8_t* header = frame.begin + (packet_at + packet.transport_at) % beyond_all_headers;
  detail::parse_timestamp(header, frame.end, packet, Seek::everywhere);
}

}  // namespace hover
