// SPDX-License-Identifier: MIT OR GPL-2.0
// A stamped socket's clock never reaches its client, so the gate translates both ways from the socket's own fields.
#pragma once

#include "packet/gate/tcp/socket_view.hpp"
#include "packet/tcp/stamp.hpp"

namespace hover {

// The mark of a stamped socket, which it carries for life, is in the low bits of its clock's offset. The offset that
// the kernel stores is short by the time that opening takes. One of Linux's own random offsets in 2^21 passes for it.
// One that counts stalls is half a span further on.
struct StampMark {
  static constexpr uint32_t span = 1U << 29;
  static constexpr uint32_t offset = 0x1768'0600;
  static constexpr uint32_t longest_opening_ms = 126;

  // The clock for a socket that opens now. It is ahead of the flow's first stamps, so the client would take it from a
  // socket that has missed the mark, or from a gate that does not know the mark.
  HOVER_INLINE static uint32_t clock_for(BackendId backend, FlowHash hash, uint32_t now_ms, bool counts_stalls) {
    const uint32_t least = Stamp{backend, 63}.write(hash) + 1;
    return least + (now_ms + offset + (counts_stalls ? span / 2 : 0) - least) % span;
  }

  HOVER_INLINE static bool is_on(const SocketClock& clock) {
    return !clock.in_microseconds && (offset + 1 - clock.offset) % (span / 2) <= longest_opening_ms + 1;
  }
  HOVER_INLINE static bool counts_stalls(const SocketClock& clock) {
    return (offset + 1 - clock.offset) % span >= span / 2;
  }
};

// What is left of a stamp's first 64 counts is for 32 GiB.
inline constexpr uint32_t most_counted_stalls = 46;

// It steps at each stall, so that an echo says whether a copy arrived, and for each 2 GiB, so that PAWS still works.
//
// BSD's pf drops a timestamp that is over 33,000 past the last that it saw, which is two steps. So a stall takes one
// however many copies are lost, and stalls never take the count to its carry (journal/handshake/small-steps.md).
// A socket from before the upgrade's finish counts every timeout instead.
HOVER_INLINE uint32_t stamp_count(const SocketView& socket) {
  const uint32_t stalls = socket.all_stalls < most_counted_stalls ? socket.all_stalls : most_counted_stalls;
  const uint32_t steps =
      socket.counts_stalls ? 1 + stalls + (socket.bytes_acked >> 31) : socket.all_timeouts + (socket.bytes_acked >> 30);
  return (steps + socket.count_shift) % Stamp::counts;
}

// A stamp stands still, so a client that holds a later timestamp would refuse every segment for good (PAWS). It may
// have missed 128 timeouts, or have been sent the socket's clock round the gate. Its echo says what it holds, and the
// count is moved past that. Returns the socket's `count_shift` from now on.
//
// An echo that a middlebox rewrote says nothing, so this one must be a stamp or a recent reading of the clock, in a
// segment that shows that the two ends are not getting on.
HOVER_INLINE uint32_t shift_past_echo(const SocketView& socket, const Packet& packet, BackendId backend, FlowHash hash,
                                      uint64_t now_us) {
  constexpr uint32_t recent_ticks = 1U << 26;
  constexpr uint32_t quarter = Stamp::counts / 4;
  const bool repeats = after(socket.receive_next, packet.seq);
  const bool refuses = socket.recovery.timeouts != 0 && !after(packet.ack, socket.send_unacked);
  if (!socket.stamped || packet.timestamp_at == 0 || !(repeats || refuses)) return socket.count_shift;

  const uint32_t echo = packet.timestamp_echo;
  const bool is_stamp = Stamp::is_one(echo, hash) && Stamp::read(echo, hash).backend == backend;
  const uint32_t clock = now_us / 1000 + socket.clock.offset;
  if (!is_stamp && clock - echo >= recent_ticks) return socket.count_shift;
  const uint32_t quarters_ahead = (echo - Stamp{backend, stamp_count(socket)}.write(hash) - 1) >> 30;
  if (quarters_ahead >= 2) return socket.count_shift;
  const uint32_t steps =
      is_stamp ? Stamp::read(echo, hash).count - stamp_count(socket) : (quarters_ahead + 1) * quarter;
  return (socket.count_shift + steps) % Stamp::counts;
}

// The echo that the kernel is shown in place of a stamp, or 0 for none.
//
// It times round trips by sequence numbers, and needs an echo only on the ACK that follows a retransmission. If that
// is older than the first copy, the kernel undoes the loss (RFC 3522); either way it resets its backoff.
HOVER_INLINE uint32_t echo_for_kernel(const SocketView& socket, const Packet& packet, FlowHash hash, uint64_t now_us) {
  const Recovery& recovery = socket.recovery;
  const uint32_t first_copy = recovery.first_copy_at;
  if (first_copy == 0 || !after(packet.ack, socket.send_unacked) || !Stamp::is_one(packet.timestamp_echo, hash))
    return 0;
  const uint32_t now = now_us / 1000;
  const uint32_t round_trip_ago = now - recovery.round_trip - 1;

  // The count misses fast retransmissions, but no copy is answered in three quarters of the least round trip.
  const bool is_early =
      recovery.least_round_trip <= recovery.round_trip && now - first_copy < recovery.least_round_trip / 4 * 3;
  if (recovery.timeouts == 0) return is_early ? round_trip_ago + socket.clock.offset : 0;

  const uint32_t timeouts_since =
      (stamp_count(socket) - Stamp::read(packet.timestamp_echo, hash).count) % Stamp::counts;
  const bool is_uncounted = socket.all_stalls > most_counted_stalls;
  if (socket.counts_stalls ? timeouts_since == 0 && !(is_uncounted && is_early) : timeouts_since < recovery.timeouts) {
    const uint32_t sent = timeouts_since + 1 == recovery.timeouts ? recovery.first_timeout_at : round_trip_ago;
    return (after(first_copy, sent) ? first_copy : sent) + socket.clock.offset;
  }
  // It left before the timeouts. If a fast retransmission did too, it may be that one, and the loss real.
  if (after(recovery.first_timeout_at, first_copy)) return 0;
  const uint32_t latest = first_copy - recovery.round_trip - 1;
  return (after(latest, recovery.flight_began_at) ? recovery.flight_began_at : latest) + socket.clock.offset;
}

}  // namespace hover
