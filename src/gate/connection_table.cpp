#include "gate/connection_table.hpp"

#include <atomic>

namespace hover {

ConnectionTable::ConnectionTable(const GateState& state, Lender& lender, uint64_t log_id)
    : state_(state), lender_(lender), claims_(log_id) {
  for (uint32_t place = state_.header.places_used; place-- > 0;) {
    Connection& connection = state_.places[place];
    const bool used = connection.phase != Phase::free && connection.phase <= Phase::closed;
    if (used && index_.emplace(connection.flow, place).second) {
      connection.loan_way = 0;
      account_for(connection);
      last_serial_ = std::max(last_serial_, connection.serial);
    } else {
      connection.phase = Phase::free;
      free_places_.push_back(place);
    }
  }
}

Connection* ConnectionTable::find(const Flow& flow) const {
  const auto found = index_.find(flow);
  if (found == index_.end()) return nullptr;
  refresh(state_.places[found->second]);
  return &state_.places[found->second];
}

Connection* ConnectionTable::find(ConnectionRef ref) const {
  Connection& connection = state_.places[ref.place];
  return connection.phase != Phase::free && connection.serial == ref.serial ? &connection : nullptr;
}

ConnectionRef ConnectionTable::ref_to(const Connection& connection) const {
  return {static_cast<uint32_t>(&connection - state_.places.data()), connection.serial};
}

Connection* ConnectionTable::insert(const Connection& record) {
  if (Connection* earlier = find(record.flow)) erase(*earlier);
  if (free_places_.empty()) {
    if (state_.header.places_used == state_.places.size()) return nullptr;
    state_.places[state_.header.places_used].phase = Phase::free;
    free_places_.push_back(state_.header.places_used++);
  }
  const uint32_t place = free_places_.back();
  free_places_.pop_back();

  // The phase is written last, so that a gate killed here leaves a free place and not half a record.
  Connection draft = record;
  draft.serial = ++last_serial_;
  draft.phase = Phase::free;
  Connection& connection = state_.places[place] = draft;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  connection.phase = record.phase;

  index_.emplace(connection.flow, place);
  account_for(connection);
  return &connection;
}

void ConnectionTable::erase(Connection& connection) {
  lender_.recall(connection);
  discount(connection);
  connection.phase = Phase::free;
  index_.erase(connection.flow);
  free_places_.push_back(ref_to(connection).place);
}

void ConnectionTable::enter(Connection& connection, Phase phase, Instant now) {
  change(connection, [&](Connection& changed) {
    changed.phase_began_s = whole_seconds(now);
    changed.phase = phase;
  });
}

void ConnectionTable::account_for(const Connection& connection) {
  ++by_phase_.at(static_cast<size_t>(connection.phase));
  claims_.hold(connection.claim());
}

void ConnectionTable::account_for_change(const Connection& before, const Connection& after) {
  --by_phase_.at(static_cast<size_t>(before.phase));
  ++by_phase_.at(static_cast<size_t>(after.phase));
  if (after.claim() == before.claim()) return;
  claims_.hold(after.claim());
  claims_.release(before.claim());
}

void ConnectionTable::discount(const Connection& connection) {
  --by_phase_.at(static_cast<size_t>(connection.phase));
  claims_.release(connection.claim());
}

}  // namespace hover
