// SPDX-License-Identifier: MIT OR GPL-2.0
// Which way a segment takes to the socket that it was judged to belong to. It changes the cost, and not the outcome.
#pragma once

#include "packet/gate/tcp/socket_view.hpp"

namespace hover {

// Whether to hold it for a moment, to be merged with those that follow. A segment that is ahead of its socket may be
// behind some that are held, and must not overtake them.
HOVER_INLINE bool is_part_of_upload(const SocketView& socket, const Packet& packet) {
  constexpr uint32_t least_upload = 128 << 10;
  if (socket.state != SocketState::open || socket.may_end || packet.kind != PacketKind::segment ||
      packet.has(tcp::syn)) {
    return false;
  }
  const bool more_follow = packet.payload_size() >= 512 && !packet.has(tcp::psh);
  return socket.bytes_received >= least_upload && (more_follow || after(packet.seq, socket.receive_next));
}

}  // namespace hover
