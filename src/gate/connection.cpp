#include "gate/connection.hpp"

namespace hover {
namespace {

constexpr uint32_t widest_window = 1U << 30;  // RFC 7323, section 2.3.

}  // namespace

Claim Connection::claim() const {
  const Claim exact = Claim::exact(hash_high);
  if (phase == Phase::half_open && vague) return exact.whole_bucket();
  return foreign_timestamps ? exact.foreign() : exact;
}

bool Connection::fits(const Lookup& numbers) const {
  const auto [sent_next, sent_acked, received_next, window] = position;
  const bool seq_is_next = between(received_next - 1, numbers.seq, received_next + position.reach());
  switch (numbers.proof) {
    case Proof::seq_and_ack:
      if (in_handshake()) return seq_is_next && (numbers.ack == sent_next || numbers.ack == sent_acked);
      // An upload whose ACKs were lost resumes a whole window back, and the kernel is silent until it hears that. And
      // the record is one short if it was made from a keepalive or a window probe, which look like a probe's answer.
      // The narrow ACK makes up for the wide range: a stranger fits one time in 2^33.
      if (adopted && between(sent_next, numbers.ack, sent_next + 1) &&
          between(received_next - widest_window, numbers.seq, received_next + position.reach())) {
        return true;
      }
      return position.expects(numbers.seq) && between(sent_acked - Position::slack, numbers.ack, sent_next);
    case Proof::seq:
      // Only an exact RST ends a handshake (RFC 5961, section 3.2). Another may be from the 5-tuple's last user.
      if (phase == Phase::half_open) return numbers.seq == received_next;
      // The kernel would ignore a RST that lags, and it may be meant for the loser of this connection's SYN race.
      return seq_is_next;
    case Proof::quoted_seq:
      return between(sent_acked - 1, numbers.seq, sent_next);
    case Proof::none:
      return phase != Phase::closed;
  }
  return false;
}

bool Connection::proves_reset(uint32_t seq) const {
  return in_handshake() ? seq == position.sent_next : position.stands_at(seq);
}

bool Connection::resembles(const Packet& sent) const {
  constexpr uint32_t most_in_flight = 1U << 24;
  return phase != Phase::closed && between(position.sent_acked - 1, sent.seq, position.sent_next + most_in_flight) &&
         between(position.received_next, sent.ack, position.received_next + most_in_flight);
}

bool Connection::began_with(const Packet& syn_ack) const {
  return !in_handshake() && between(position.sent_acked - Position::slack, syn_ack.end_seq(), position.sent_next) &&
         between(position.received_next - Position::slack, syn_ack.ack, position.received_next);
}

void Connection::note_sent(const Packet& packet) {
  position.note_sent(packet, window_scale);
  server_finished = server_finished || packet.has(tcp::fin);
  spoke = true;
}

void Connection::note_received(const Packet& packet) {
  if (packet.has(tcp::ack) && packet.ack == position.sent_next + 1) ++position.sent_next;  // It was one short.
  position.note_received(packet);
  phone_finished = phone_finished || packet.has(tcp::fin);
  phone_reset = packet.has(tcp::rst);
}

}  // namespace hover
