#include "gate/stamper.hpp"

#include "gate/tcp_options.hpp"

namespace hover {

// The phone has seen at most the real clock, or the next stamp after it from an earlier gate.
void Stamper::adopt(Connection& connection, FlowHash hash, const Packet& packet) const {
  if (packet.timestamp_at == 0) return;
  const uint32_t latest = stamp_ ? stamp_at_or_after(packet.timestamp, hash, stamp_.id()) : packet.timestamp;
  connection.timestamp_sent = no_earlier_than_last(connection, hash, latest);
  connection.has_timestamps = true;
  connection.foreign_timestamps = true;  // Until an echo shows otherwise.
}

bool Stamper::is_steady(const Connection& connection, FlowHash hash) const {
  if (!connection.has_timestamps) return true;
  if (!stamp_) return connection.foreign_timestamps && (connection.stamped || connection.clock_lead >= 0);
  return connection.stamped && read_stamp(connection.timestamp_sent, hash) == stamp_.id();
}

uint32_t Stamper::no_earlier_than_last(const Connection& connection, FlowHash hash, uint32_t timestamp) const {
  return connection.has_timestamps ? no_earlier_than(connection.timestamp_sent, timestamp, hash, stamp_) : timestamp;
}

void Stamper::stamp(Connection& connection, FlowHash hash, const Packet& packet, std::span<uint8_t> bytes) const {
  if (packet.timestamp_at == 0) return;
  const uint32_t clock = packet.timestamp;
  const uint32_t sent = no_earlier_than_last(connection, hash, stamped_clock(clock, hash, stamp_));

  connection.timestamp_sent = sent;
  connection.has_timestamps = true;
  connection.clock_lead = static_cast<int16_t>(clock - sent);
  connection.stamped = connection.stamped || stamp_ || sent != clock;
  connection.foreign_timestamps = connection.foreign_timestamps || !stamp_;
  if (sent != clock) rewrite_word(packet, bytes, packet.timestamp_at, sent);
}

// Only the echo tells what a gate whose state is lost had sent: up to the real clock, or the next stamp after it. A
// middlebox may have shifted the echo past that, and to follow it would push each stamp further ahead than the last.
void Stamper::catch_up(Connection& connection, FlowHash hash, uint32_t echo) const {
  const uint32_t clock = connection.timestamp_sent + connection.clock_lead;
  const uint32_t latest = stamp_ ? stamp_at_or_after(clock, hash, stamp_.id()) : clock + max_backends;
  const uint32_t seen = stamp_ && between(latest, echo, latest + max_backends) ? latest : echo;
  if (!after(latest, connection.timestamp_sent) || !between(connection.timestamp_sent, seen, latest)) return;
  connection.timestamp_sent = seen;
  connection.clock_lead = static_cast<int16_t>(clock - seen);
}

// The kernel checks the handshake's echo, and a SYN cookie keeps options in it, so that one is restored exactly. Later
// ones are zeroed: the kernel then times round trips by sequence numbers, whereas a made-up echo would mislead it.
void Stamper::unstamp(Connection& connection, FlowHash hash, const Packet& packet, std::span<uint8_t> bytes) const {
  if (packet.timestamp_echo == 0) return;
  connection.foreign_timestamps = StampChoice::of(read_stamp(packet.timestamp_echo, hash)) != stamp_;
  if (!connection.in_handshake()) catch_up(connection, hash, packet.timestamp_echo);
  if (!connection.stamped) return;
  const uint32_t echo = connection.in_handshake() ? connection.timestamp_sent + connection.clock_lead : 0;
  rewrite_word(packet, bytes, packet.echo_at(), echo);
}

}  // namespace hover
