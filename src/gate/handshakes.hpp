#pragma once

#include <deque>

#include "gate/stragglers.hpp"

namespace hover {

// How long a SYN-ACK can be answered. Unaided, Linux waits for 63 s, and honours a cookie for two minutes.
[[nodiscard]] inline Duration lifetime_of(const Connection& handshake) {
  return handshake.can_be_revived() ? Stragglers::patience : 128s;
}

// The ring of a gate's latest handshakes, which bounds what a SYN flood can cost.
//
// At the gate it can cost `capacity` records, and never an established one. At the balancers it can cost this gate's
// share of a budget for exact claims: older or surplus handshakes claim only their bucket, and a gate is sent SYNs in
// few buckets however many there are.
class Handshakes {
 public:
  static constexpr size_t capacity = 131'072;

  Handshakes(ConnectionTable& table, Stragglers& stragglers);

  // Records a half-open connection. Null if the table is full or the gate is closing.
  Connection* begin(Connection record);

  void set_fleet_size(uint32_t backends) { backends_ = std::max(backends, 1U); }

  // While `closing`, past a drain's deadline, no handshake is kept: those of a flood would hold the drain open.
  void tick(bool closing, Duration elapsed, Instant now);

 private:
  [[nodiscard]] Connection* still_half_open(ConnectionRef ref);
  void forget_oldest();

  ConnectionTable& table_;
  Stragglers& stragglers_;
  std::deque<ConnectionRef> ring_;
  size_t vague_ = 0;  // So many at the front of the ring have been made vague.
  uint32_t backends_ = 1;
  double exact_credit_ = 0;
  bool closing_ = false;
};

}  // namespace hover
