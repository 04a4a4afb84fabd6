#pragma once

#include "fleet/messages.hpp"
#include "packet/position.hpp"

namespace hover {

enum class Phase : uint8_t {
  free,       // An unused place in the table.
  half_open,  // The kernel has sent a SYN-ACK.
  accepted,   // The phone's ACK has gone to the kernel, which has not yet shown that it took it.
  open,
  closed,  // The socket has gone. The record lingers so that the phone's next packet can draw a RST.
};

// What a gate saw of one connection. This is the layout in the state file.
struct Connection {
  Flow flow;
  uint32_t hash_high = 0;
  Position position;
  uint32_t timestamp_sent = 0;  // The last TSval, as the phone saw it.
  uint32_t phase_began_s = 0;
  uint32_t serial = 0;     // Tells this connection from earlier ones in the same place.
  int16_t clock_lead = 0;  // How far the real TSval was ahead of `timestamp_sent`.
  uint8_t window_scale = 0;
  Phase phase = Phase::free;
  bool vague : 1 = false;  // Half-open, and claimed only by its bucket.
  bool has_timestamps : 1 = false;
  bool stamped : 1 = false;             // Now or earlier, so echoes are not the kernel's own.
  bool foreign_timestamps : 1 = false;  // The phone's echo may not name this backend.
  bool phone_finished : 1 = false;
  bool server_finished : 1 = false;
  bool phone_reset : 1 = false;
  bool spoke : 1 = false;          // The kernel has sent something since the last sweep.
  bool adopted : 1 = false;        // Its handshake was not seen, so its window scale and earlier windows are unknown.
  bool refused : 1 = false;        // The kernel has not taken the ACK, as when its queue is full, or may not take it.
  bool server_reset : 1 = false;   // A RST has left for the phone.
  bool challenged : 1 = false;     // In its handshake, and has had its time to answer for its 5-tuple to another SYN.
  bool offered_alike : 1 = false;  // Its two SYN-ACKs agreed to the same options, so offer() holds for either.
  uint8_t loan_way = 0;            // Its cell in its row of this process's loans, counted from 1. Zero if it has none.

  [[nodiscard]] bool in_handshake() const { return phase == Phase::half_open || phase == Phase::accepted; }
  [[nodiscard]] bool has_two_syn_acks() const {
    return phase == Phase::half_open && position.sent_acked != position.sent_next;
  }
  [[nodiscard]] bool awaits_ack() const { return phase == Phase::half_open || (phase == Phase::accepted && refused); }
  [[nodiscard]] bool can_be_revived() const { return awaits_ack() && offer() != 0 && !phone_reset; }
  [[nodiscard]] bool is_live() const { return phase == Phase::accepted || phase == Phase::open; }
  [[nodiscard]] bool phone_has_it_all() const { return server_finished && position.sent_acked == position.sent_next; }
  [[nodiscard]] bool phone_knows_it_ended() const { return phone_reset || (phone_finished && phone_has_it_all()); }
  [[nodiscard]] bool phone_waits() const { return !phone_reset && !server_reset && !phone_has_it_all(); }
  [[nodiscard]] bool is_ending() const { return phone_reset || phone_finished || server_finished; }
  [[nodiscard]] Claim claim() const;

  // The phone's packed Offer, or zero. It stands in the place of the window, since a handshake has none yet and no
  // value under Position::slack has any effect.
  [[nodiscard]] uint16_t offer() const { return position.window; }
  void set_offer(uint16_t offer) { position.window = offer; }

  // Whether a packet with this 5-tuple belongs to this connection, and not to an earlier or later use of the tuple or
  // to the same handshake with another backend.
  [[nodiscard]] bool fits(const Lookup& numbers) const;

  // Whether the kernel's RST stands where this connection stands.
  [[nodiscard]] bool proves_reset(uint32_t seq) const;

  // Whether a segment from the kernel could follow what is recorded. If not, the record is from an older state file.
  [[nodiscard]] bool resembles(const Packet& sent) const;

  // Whether the kernel's SYN-ACK could be the one that this connection began with.
  [[nodiscard]] bool began_with(const Packet& syn_ack) const;

  // Moves the recorded numbers on by a segment from the kernel or from the phone.
  void note_sent(const Packet& packet);
  void note_received(const Packet& packet);
};
static_assert(sizeof(Connection) == 64);

}  // namespace hover
