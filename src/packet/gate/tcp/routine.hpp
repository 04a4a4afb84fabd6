// SPDX-License-Identifier: MIT OR GPL-2.0
// Nearly every segment is a plain one of a socket that is repairing no loss. These short paths give such a segment what
// judge() and release() would, from a few of the socket's fields, and decline all else. gate_routine_test.cpp holds the
// two against each other. See journal/gate/short-paths.md.
#pragma once

#include "packet/gate/tcp/splice.hpp"

namespace hover {

template <bool ipv4>
inline constexpr uint32_t plain_ip_size = ipv4 ? 20 : 40;
inline constexpr uint32_t stamped_header_size = 32;  // Of TCP, with a timestamp and no other option.

// As parse_headers(), for a segment with no IP options, no padding, and no flag that opens or ends a connection. If it
// has TCP options, a timestamp must be first.
template <bool ipv4>
[[nodiscard]] HOVER_INLINE bool read_routine(const uint8_t* ip, const uint8_t* end, uint32_t length, Packet& packet) {
  constexpr uint32_t ip_size = plain_ip_size<ipv4>;
  const uint8_t* header = ip + ip_size;
  if (header + 20 > end) return false;
  if (ipv4 ? ip[0] != 0x45 || ip[9] != protocol::tcp || (load16(ip + 6) & 0x3fff) != 0 || load16(ip + 2) != length
           : ip[0] >> 4 != 6 || ip[6] != protocol::tcp || load16(ip + 4) + ip_size != length || length > UINT16_MAX)
    return false;
  const uint32_t header_size = (header[12] >> 4) * 4;
  packet.flags = header[13];
  if ((packet.flags & (tcp::syn | tcp::rst | tcp::fin | tcp::ack)) != tcp::ack || ip_size + header_size > length)
    return false;
  if (header_size != 20) {
    if (header_size < stamped_header_size || header + stamped_header_size > end ||
        load32(header + 20) != detail::usual_timestamp_head)
      return false;
    packet.timestamp_at = ip_size + 24;
    packet.timestamp = load32(header + 24);
    packet.timestamp_echo = load32(header + 28);
  }
  packet.source = ipv4 ? Address::from_ipv4(ip + 12) : Address::from_ipv6(ip + 8);
  packet.destination = ipv4 ? Address::from_ipv4(ip + 16) : Address::from_ipv6(ip + 24);
  packet.length = length;
  packet.transport_at = ip_size;
  packet.payload_at = ip_size + header_size;
  packet.source_port = load16(header);
  packet.destination_port = load16(header + 2);
  packet.seq = load32(header + 4);
  packet.ack = load32(header + 8);
  packet.window = load16(header + 14);
  return ipv4 || (!packet.source.is_ipv4() && !packet.destination.is_ipv4());
}

// It has had a byte acknowledged, so its handshake is over, it is listed as living, and it holds any splice itself.
HOVER_INLINE bool is_calm(const SocketView& socket) {
  return socket.state == SocketState::open && !socket.may_end && socket.is_held && !socket.is_restored &&
         socket.bytes_acked != 0 && (socket.recovery.first_copy_at | socket.recovery.timeouts) == 0;
}

// The words of a header that a gate may change.
struct RoutineWords {
  uint32_t number = 0;  // The one of the server's sequence.
  uint32_t clock = 0;   // The timestamp that is the server's.
  uint16_t window = 0;
};

// For a client's segment. `socket` is in the kernel's numbers, and has offered a window up to `edge`.
[[nodiscard]] HOVER_INLINE bool admit_routine(const SocketView& socket, uint32_t edge, const Splice* splice,
                                              const Packet& packet, RoutineWords& words) {
  const uint32_t ahead = packet.seq - socket.receive_next;
  if (!is_calm(socket) || (ahead != 0 && (ahead > socket.window || !after(edge, packet.seq)))) return false;
  words = {packet.ack, socket.stamped ? 0 : packet.timestamp_echo, packet.window};
  if (splice != nullptr) {
    const bool may_have_sack = packet.payload_at > packet.transport_at + stamped_header_size;
    if (may_have_sack || splice->is_proxied(socket)) return false;
    words = {splice->seq_for_host(packet.ack),
             splice->echo_for_host(splice->stamped ? 0 : packet.timestamp_echo, socket, 0),
             splice->window_for_host(packet.window)};
  }
  return words.number - socket.send_unacked <= socket.send_next - socket.send_unacked;
}

// For a segment of the host's that is no repeat. `segment_size` is that of the client's full ones.
[[nodiscard]] HOVER_INLINE bool release_routine(const GateTables& tables, SocketView socket, uint32_t segment_size,
                                                const Splice* splice, const Packet& packet, FlowHash hash,
                                                RoutineWords& words) {
  if (!is_calm(socket) || !tables.has_id) return false;
  words = {packet.seq, packet.timestamp, packet.window};
  if (splice != nullptr) {
    words = {splice->seq_for_client(packet.seq), splice->clock_for_client(packet.timestamp),
             splice->window_for_client(packet.window, socket.buffer, segment_size)};
    if (words.window == 0 || !splice->is_answered()) return false;
    splice->translate(socket);
  }
  words.clock = socket.stamped ? Stamp{tables.id, stamp_count(socket)}.write(hash) : unstamped(words.clock, hash);
  return true;
}

}  // namespace hover
