// SPDX-License-Identifier: MIT OR GPL-2.0
// A stamped socket's clock never reaches its phone, so the gate translates both ways from the socket's own fields.
#pragma once

#include "packet/socket_view.hpp"
#include "packet/stamp.hpp"

namespace hover {

// It steps at each timeout, so that an echo says which copy arrived, and for each GiB, so that PAWS still works.
HOVER_INLINE uint32_t stamp_count(const SocketView& socket) {
  return (socket.all_timeouts + (socket.bytes_acked >> 30)) % Stamp::counts;
}

// The echo that the kernel is shown in place of a stamp, or 0 for none.
//
// It times round trips by sequence numbers, and needs an echo only on the ACK that follows a retransmission. If that
// is older than the first copy, the kernel undoes the loss (RFC 3522); either way it resets its backoff.
HOVER_INLINE uint32_t echo_for_kernel(const SocketView& socket, const Packet& packet, FlowHash hash, uint32_t now_us) {
  const Recovery& recovery = socket.recovery;
  const uint32_t first_copy = recovery.first_copy_at;
  if (first_copy == 0 || !after(packet.ack, socket.send_unacked) || !Stamp::is_one(packet.timestamp_echo, hash))
    return 0;
  const uint32_t round_trip_ago = now_us - recovery.round_trip - 1;

  if (recovery.timeouts == 0) {
    // The count misses fast retransmissions, but no copy is answered in three quarters of the least round trip.
    const bool original =
        recovery.least_round_trip <= recovery.round_trip && now_us - first_copy < recovery.least_round_trip / 4 * 3;
    return original ? round_trip_ago + recovery.clock_offset : 0;
  }

  const uint32_t timeouts_since =
      (stamp_count(socket) - Stamp::read(packet.timestamp_echo, hash).count) % Stamp::counts;
  if (timeouts_since < recovery.timeouts) {
    const uint32_t sent = timeouts_since + 1 == recovery.timeouts ? recovery.first_timeout_at : round_trip_ago;
    return (after(first_copy, sent) ? first_copy : sent) + recovery.clock_offset;
  }
  // It left before the timeouts. If a fast retransmission did too, it may be that one, and the loss real.
  if (after(recovery.first_timeout_at, first_copy)) return 0;
  const uint32_t latest = first_copy - recovery.round_trip - 1;
  return (after(latest, recovery.flight_began_at) ? recovery.flight_began_at : latest) + recovery.clock_offset;
}

}  // namespace hover
