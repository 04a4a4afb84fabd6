#pragma once

#include "packet/parse.hpp"

namespace hover {

// Where a connection stands in its two sequence spaces, as its gate saw it.
struct Position {
  // How far a packet may lag behind the others, and the least window that is assumed. The windows are kept this tight
  // because a carrier NAT reuses 5-tuples: an idle connection fits one stranger in 2^31.
  static constexpr uint32_t slack = 65'536;

  uint32_t sent_next = 0;      // One past the highest sequence number that left.
  uint32_t sent_acked = 0;     // The phone's highest ACK. While half-open: `sent_next` of an earlier SYN-ACK.
  uint32_t received_next = 0;  // The last ACK that left.
  uint32_t window = 0;         // The widest that was offered.

  // How far from `received_next` the phone's sequence number may be.
  [[nodiscard]] HOVER_INLINE uint32_t reach() const { return window > slack ? window : slack; }
  [[nodiscard]] HOVER_INLINE bool expects(uint32_t seq) const {
    return between(received_next - reach(), seq, received_next + reach());
  }
  // Whether the phone may expect this sequence number next.
  [[nodiscard]] HOVER_INLINE bool stands_at(uint32_t seq) const { return between(sent_acked, seq, sent_next); }

  // These move the numbers on by a segment from the kernel or from the phone.
  HOVER_INLINE void note_sent(const Packet& packet, uint32_t window_scale) {
    if (after(packet.end_seq(), sent_next)) sent_next = packet.end_seq();
    // A retransmission shows what is still unacknowledged, which an adopted connection cannot know otherwise.
    if (after(sent_acked, packet.seq)) sent_acked = packet.seq;
    if (after(packet.ack, received_next)) received_next = packet.ack;
    const uint32_t offered = uint32_t{packet.window} << window_scale;
    window = offered > window ? offered : window;
  }
  HOVER_INLINE void note_received(const Packet& packet) {
    if (packet.has(tcp::ack) && after(packet.ack, sent_acked)) sent_acked = packet.ack;
  }
};

}  // namespace hover
