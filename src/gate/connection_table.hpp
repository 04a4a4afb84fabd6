#pragma once

#include <absl/container/flat_hash_map.h>

#include "gate/claim_log.hpp"
#include "gate/lender.hpp"
#include "gate/state.hpp"

namespace hover {

// Names a connection across ticks, after which its place may hold another.
struct ConnectionRef {
  uint32_t place = 0;
  uint32_t serial = 0;
};

// A gate's connections. Records are packed at the front of the state, so a quiet gate touches few pages; the index, the
// counts and the claims are derived from them, and rebuilt at each start.
class ConnectionTable {
 public:
  ConnectionTable(const GateState& state, Lender& lender, uint64_t log_id);

  // Only a record that was found by its flow, or has been refreshed, shows what the shortcut has passed.
  [[nodiscard]] Connection* find(const Flow& flow) const;
  void refresh(Connection& connection) const { lender_.refresh(connection); }
  [[nodiscard]] Connection* find(ConnectionRef ref) const;
  [[nodiscard]] ConnectionRef ref_to(const Connection& connection) const;

  // Replaces any record of the same flow. Null if the table is full.
  Connection* insert(const Connection& record);
  void erase(Connection& connection);

  // Whatever may change a connection's phase or claim goes through here.
  void change(Connection& connection, auto mutate) {
    const Connection before = connection;
    mutate(connection);
    account_for_change(before, connection);
  }
  void enter(Connection& connection, Phase phase, Instant now);

  // Every place that has been used, free ones included.
  [[nodiscard]] std::span<Connection> places() const { return state_.places.first(state_.header.places_used); }

  [[nodiscard]] uint32_t live() const { return count(Phase::accepted) + count(Phase::open); }
  [[nodiscard]] uint32_t count(Phase phase) const { return by_phase_.at(static_cast<size_t>(phase)); }
  [[nodiscard]] const ClaimLog& claims() const { return claims_; }

 private:
  void account_for(const Connection& connection);
  void account_for_change(const Connection& before, const Connection& after);
  void discount(const Connection& connection);

  GateState state_;
  Lender& lender_;
  absl::flat_hash_map<Flow, uint32_t> index_;
  std::vector<uint32_t> free_places_;
  uint32_t last_serial_ = 0;
  std::array<uint32_t, static_cast<size_t>(Phase::closed) + 1> by_phase_{};
  ClaimLog claims_;
};

[[nodiscard]] inline uint32_t whole_seconds(Instant now) {
  return std::chrono::duration_cast<std::chrono::seconds>(now.time_since_epoch()).count();
}

// It can be negative: each thread reads the clock for itself, and another may have been here since.
[[nodiscard]] inline Duration time_in_phase(const Connection& connection, Instant now) {
  return std::chrono::seconds(static_cast<int32_t>(whole_seconds(now) - connection.phase_began_s));
}

}  // namespace hover
