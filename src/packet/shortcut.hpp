// The gate's shortcut: passes an ordinary segment of an established connection with no lock and no system call. It runs
// in the gate's packet threads, or in the kernel. What it does not pass it leaves untouched, and the gate judges it.
//
// It passes only what the gate would, so the gate's rules stay the only ones: handshakes, FINs, RSTs, late ACKs and
// whatever would change a claim all go the long way. In the kernel a copy of a proven RST passes as well.
#pragma once

#include "packet/loan.hpp"
#include "packet/stamp.hpp"
#include "packet/tunnel.hpp"

namespace hover {

// What the shortcut made of a packet. One that passes must first have the word at `rewrite_at` changed, if that is set.
struct Passage {
  bool passes = false;
  FlowHash hash;
  uint32_t rewrite_at = 0;  // From the start of the IP header.
  uint32_t old_word = 0;
  uint32_t new_word = 0;
  Loan* reset = nullptr;  // Set for a RST that the gate must hear of, but would let leave.
};

struct ShortcutCounts {
  uint64_t delivered = 0;
  uint64_t returned = 0;

  void operator+=(const ShortcutCounts& other) {
    delivered += other.delivered;
    returned += other.returned;
  }
};

namespace detail {

// The headers of a packet of `size` bytes, of which [begin, end) is in reach. False unless they are an ordinary
// segment's, or a RST's.
HOVER_INLINE bool read_ordinary(const uint8_t* begin, const uint8_t* end, uint32_t size, Packet& packet) {
  if (parse_headers(begin, end, size, packet, Seek::except_in_syns) != Drop::none) return false;
  return packet.kind == PacketKind::segment && !packet.has(tcp::syn | tcp::fin) && packet.length == size &&
         packet.payload_at <= end - begin && packet.timestamp_at % 2 == 0;  // The kernel corrects checksums by words.
}

HOVER_INLINE bool in_force(const LoanTable& loans, const Terms& terms) {
  return terms.passes && terms.stamp.bits == loans.header().stamp.get();
}

// Whether the echo tells the gate nothing new: neither that the claim is wrong nor that an earlier gate stamped ahead.
HOVER_INLINE bool is_expected_echo(const Loan& loan, const Terms& terms, uint32_t echo, FlowHash hash) {
  const bool foreign = StampChoice::of(read_stamp(echo, hash)) != terms.stamp;
  const uint32_t sent = loan.last_timestamp().sent;
  return foreign == terms.foreign_timestamps && !between(sent + 1, echo, sent + 2 * max_backends);
}

}  // namespace detail

// Judges a datagram of `size` bytes from the data port. If it passes, hand the kernel what follows the label.
[[nodiscard]] HOVER_INLINE Passage shortcut_inbound(const LoanTable& loans, Ipv4 source, const uint8_t* begin,
                                                    const uint8_t* end, uint32_t size, Packet& packet) {
  const LoanHeader& header = loans.header();
  Label label;
  if (!header.balancers.contains(source) || read_label(begin, end, label) != Drop::none || label.leg != Leg::to_gate ||
      !detail::read_ordinary(begin + label_size, end, size - label_size, packet) || packet.has(tcp::rst) ||
      !header.service.has_address(packet.destination)) {
    return {};
  }
  const FlowHash hash = hash_flow(header.key, packet.inbound_flow());
  Loan* loan = loans.find(packet.inbound_flow(), hash.high());
  if (loan == nullptr) return {};

  const Terms terms = Terms::unpack(loan->terms.get());
  const Position position = loan->position();
  const uint32_t echo = packet.timestamp_echo;
  if (!detail::in_force(loans, terms) || !position.expects(packet.seq) || !position.stands_at(packet.ack) ||
      (echo != 0 && !detail::is_expected_echo(*loan, terms, echo, hash))) {
    return {};
  }
  loan->sent_acked.set(packet.ack);
  if (echo == 0 || !terms.stamped) return {.passes = true, .hash = hash};
  return {.passes = true, .hash = hash, .rewrite_at = packet.echo_at(), .old_word = echo};
}

// Judges a packet of `size` bytes from the kernel. If it passes, send it to the phone.
[[nodiscard]] HOVER_INLINE Passage shortcut_outbound(const LoanTable& loans, const uint8_t* begin, const uint8_t* end,
                                                     uint32_t size, Packet& packet) {
  const LoanHeader& header = loans.header();
  if (!detail::read_ordinary(begin, end, size, packet) || !header.service.has_address(packet.source)) return {};
  const FlowHash hash = hash_flow(header.key, packet.outbound_flow());
  Loan* loan = loans.find(packet.outbound_flow(), hash.high());
  if (loan == nullptr) return {};
  Position position = loan->position();
  if (packet.has(tcp::rst)) return {.hash = hash, .reset = position.stands_at(packet.seq) ? loan : nullptr};

  const Terms terms = Terms::unpack(loan->terms.get());
  if (!detail::in_force(loans, terms) || terms.timestamps != (packet.timestamp_at != 0)) return {};
  position.note_sent(packet, loan->window_scale % 16);
  loan->advance(position);
  if (!terms.timestamps) return {.passes = true, .hash = hash};

  const uint32_t clock = packet.timestamp;
  const uint32_t sent =
      no_earlier_than(loan->last_timestamp().sent, stamped_clock(clock, hash, terms.stamp), hash, terms.stamp);
  loan->note_timestamp({clock, sent});
  const uint32_t rewrite_at = sent != clock ? packet.timestamp_at : 0U;
  return {.passes = true, .hash = hash, .rewrite_at = rewrite_at, .old_word = clock, .new_word = sent};
}

}  // namespace hover
