// SPDX-License-Identifier: MIT OR GPL-2.0
// What a gate does with a segment from its own kernel: it stamps it, and notes a connection's end.
#pragma once

#include "packet/gate/handshake/handshake.hpp"
#include "packet/gate/tcp/echo.hpp"

namespace hover {

// A handshake is over once its socket is seen, and not before: the kernel may drop the ACK that would make one. A
// socket that has had a byte acknowledged has sent one, and so has been seen.
HOVER_INLINE void end_handshake(const GateView& gate, const SocketView& socket, FlowHash hash, uint64_t now_ms) {
  if (socket.state != SocketState::open || socket.bytes_acked != 0) return;
  gate.spend(hash, socket.own_isn(), now_ms);
  forget_handshake(gate, hash, socket.client_isn(), now_ms);
}

// A socket may go with no further packet, so its closed record is made, and kept up, from the first sign of that.
HOVER_INLINE void bury(const GateView& gate, const SocketView& socket, FlowHash hash, uint64_t now_ms) {
  const Position position = socket.position();
  gate.closed_records(hash).add({.flow_tag = ClosedRecord::tag_for(hash),
                                 .cookie = socket.own_isn(),
                                 .receive_next = position.receive_next,
                                 .reach = position.behind > position.window ? position.behind : position.window,
                                 .oldest_ack = position.oldest_ack,
                                 .send_next = position.send_next,
                                 .made_at_ms = static_cast<uint32_t>(now_ms),
                                 .stamp_count = static_cast<uint8_t>(stamp_count(socket)),
                                 .stamped = socket.stamped});
}

// The kernel fragments a segment before the gate sees it, and the first fragment holds the timestamp. This says where
// that one's TCP header is, or 0 for a later one. `header` is the IPv4 header, or IPv6's fragment header.
HOVER_INLINE uint32_t tcp_in_fragment(const Packet& fragment, const uint8_t* header) {
  if (fragment.source.is_ipv4())
    return header[9] == protocol::tcp && (load16(header + 6) & 0x1fff) == 0 ? fragment.transport_at : 0;
  return header[0] == protocol::tcp && load16(header + 2) >> 3 == 0 ? fragment.transport_at + 8 : 0;
}

struct Release {
  Drop reason = Drop::none;  // If it may not leave.
  Notice::Kind notice = Notice::Kind::none;
  uint32_t timestamp = 0;                         // To write into it.
  Notice::Ending ending = Notice::Ending::other;  // For the notice.
};

// For a segment of a socket that may end.
HOVER_INLINE Notice::Ending ending_of(const SocketView& socket, const Packet& packet) {
  if (packet.seq + packet.payload_size() != socket.own_isn() + 1)
    return socket.finished ? Notice::Ending::server_first : Notice::Ending::client_first;
  const bool had_only_a_fin = !socket.finished && socket.bytes_received == 1;
  return had_only_a_fin ? Notice::Ending::unused : Notice::Ending::hung_up;
}

// `socket` is the one that sent the segment, if that is open. The kernel answers for the others.
[[nodiscard]] HOVER_INLINE Release release(const GateView& gate, const SocketView& socket, const Packet& packet,
                                           FlowHash hash, uint64_t now_ms) {
  // The client came round the gate, and its echo will too. The kernel checks that, so it must stay as it is.
  if (packet.has(tcp::syn)) {
    gate.tables->answered.add(hash);  // The notice may be lost, and another backend must not take it for an orphan.
    return {.notice = Notice::Kind::opened, .timestamp = packet.timestamp, .ending = Notice::Ending::unplaced};
  }

  end_handshake(gate, socket, hash, now_ms);
  Release release;
  bool stamped = socket.stamped;
  uint32_t count = stamp_count(socket);
  if (socket.state != SocketState::open) {
    const ClosedRecord* closed_record = gate.closed_records(hash).find(
        hash, [&](const ClosedRecord& held) __attribute__((always_inline)) { return held.send_next == packet.seq; });
    stamped = closed_record != nullptr && closed_record->stamped;
    count = closed_record != nullptr ? closed_record->stamp_count : 0;
  } else if (socket.may_end || packet.has(tcp::fin | tcp::rst)) {
    bury(gate, socket, hash, now_ms);
    release.ending = ending_of(socket, packet);
    if (packet.has(tcp::fin)) release.notice = socket.is_held ? Notice::Kind::half_closed : Notice::Kind::closing;
    if (packet.has(tcp::rst) || (socket.finished && !socket.is_held && socket.recovery.timeouts != 0))
      release.notice = Notice::Kind::aborted;
  }

  if (stamped && !gate.tables->has_id) release.reason = Drop::no_id;
  release.timestamp = stamped ? Stamp{gate.tables->id, count}.write(hash) : unstamped(packet.timestamp, hash);
  return release;
}

}  // namespace hover
