// SPDX-License-Identifier: MIT OR GPL-2.0
// What a backend's kernel holds for one 5-tuple, and whether a packet belongs to it.
#pragma once

#include "packet/tcp/numbers.hpp"

namespace hover {

// Where a connection stands in its two sequence spaces.
//
// A carrier NAT reuses 5-tuples, so the numbers must tell a connection from the next. An idle one with Linux's default
// buffers fits one stranger in 2^30.
struct Position {
  static constexpr uint32_t slack = 65'536;

  uint32_t receive_next = 0;
  uint32_t behind = 0;  // How far back the client may have to retransmit from.
  uint32_t window = 0;
  uint32_t oldest_ack = 0;
  uint32_t send_next = 0;

  [[nodiscard]] HOVER_INLINE bool fits(const Numbers& numbers) const {
    const uint32_t last = receive_next + (window > slack ? window : slack);
    switch (numbers.proof) {
      case Proof::seq_and_ack:
        return between(receive_next - behind - 1, numbers.seq, last) && between(oldest_ack, numbers.ack, send_next);
      case Proof::seq:
        return between(receive_next - 1, numbers.seq, last);
      case Proof::quoted_seq:
        return between(oldest_ack, numbers.seq, send_next);
      default:
        return true;
    }
  }
};

// A socket's own clock, from which its timestamps would come.
struct SocketClock {
  bool in_microseconds = false;  // A route can ask for that. Every socket that a gate opens counts milliseconds.
  uint32_t offset = 0;           // From the host's clock.
};

// What a socket knows of the losses that it is repairing. Times are the low bits of the host's clock, in milliseconds.
struct Recovery {
  uint32_t timeouts = 0;          // In a row, with no progress.
  uint32_t first_copy_at = 0;     // The first retransmission. Zero if there is none.
  uint32_t first_timeout_at = 0;  // Rounded down to a millisecond.
  uint32_t flight_began_at = 0;
  uint32_t round_trip = 0;
  uint32_t least_round_trip = 0;
};

enum class SocketState : uint8_t {
  none,
  handshake,  // One that the kernel answered itself, before there was a gate or round it.
  open,       // Established, or closing with something left to say.
  time_wait,
};

enum class Listener : uint8_t {
  none,
  ready,
  full,  // Its queue is.
};

// A copy that is made for one packet, and never kept.
struct SocketView {
  SocketState state = SocketState::none;
  Listener listener = Listener::none;  // Only while no socket is open.
  bool stamped = false;                // It is decided as the socket opens, and for life.
  bool may_end = false;                // It is closing, or its client has stopped answering.
  uint32_t receive_next = 0;
  uint32_t window = 0;
  uint32_t buffer = 0;  // No window that it has offered was wider, unless its server has shrunk it.
  uint32_t send_unacked = 0;
  uint32_t send_next = 0;
  uint32_t all_timeouts = 0;
  uint32_t segments_in = 0;
  uint64_t bytes_received = 0;
  uint64_t bytes_acked = 0;
  Recovery recovery;
  SocketClock clock;
  uint16_t count_shift = 0;   // See shift_past_echo().
  uint16_t all_stalls = 0;    // A stall is a run of timeouts with no progress.
  bool finished = false;      // Its server has no more to send, and the client has yet to acknowledge that.
  bool is_held = false;       // Its server has not closed it, and at least one of the two ends may still send.
  bool may_time_out = false;  // Its client has stopped answering, so it may go with no further packet.
  // These share a byte, since the view must fit a BPF program's stack.
  bool counts_stalls : 1 = false;  // As `stamped`, for life. See stamp_count().
  bool is_away : 1 = false;        // There is none, and the last gave no sign of ending. See bpf/gate/tcp/living.hpp.
  bool is_restored : 1 = false;  // It has taken over a moved socket's connection, and its byte counts began only then.

  [[nodiscard]] HOVER_INLINE uint32_t client_isn() const { return receive_next - bytes_received - 1; }
  [[nodiscard]] HOVER_INLINE uint32_t own_isn() const { return send_unacked - bytes_acked - 1; }

  [[nodiscard]] HOVER_INLINE Position position() const {
    const auto at_most = [this](uint64_t so_far, uint32_t most) __attribute__((always_inline)) {
      return static_cast<uint32_t>(so_far < most && !is_restored ? so_far : most);
    };
    return {.receive_next = receive_next,
            .behind = at_most(bytes_received, buffer > Position::slack ? buffer : Position::slack),
            .window = window,
            .oldest_ack = send_unacked - at_most(bytes_acked, Position::slack),
            .send_next = send_next};
  }

  // If one number is the very one that is expected, the other may lag by a whole window (RFC 5961, 5.2).
  // A RST in answer to a keepalive may acknowledge that one's number, which is one before the first byte.
  [[nodiscard]] HOVER_INLINE bool owns(const Numbers& numbers) const {
    const bool has_counts = !is_restored && state != SocketState::time_wait;
    const auto lags = [=](uint32_t by, uint64_t so_far, uint32_t widest_window) __attribute__((always_inline)) {
      return by <= (has_counts && so_far < widest_window ? so_far : widest_window);
    };
    if (state == SocketState::none) return false;
    if (position().fits(numbers)) return true;
    return numbers.proof == Proof::seq_and_ack &&
           ((numbers.seq == receive_next &&
             lags(send_unacked - numbers.ack, bytes_acked != 0 ? bytes_acked : 1, 16 << 20)) ||
            (numbers.ack == send_unacked && lags(receive_next - numbers.seq, bytes_received, 64 << 20)));
  }
};

// Whether it has given no sign of ending. Such a connection counts, even if it is half closed.
HOVER_INLINE bool is_living(const SocketView& socket) { return socket.is_held && !socket.may_time_out; }

}  // namespace hover
