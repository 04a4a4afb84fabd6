#include "gate/handshakes.hpp"

namespace hover {
namespace {

// What all gates together may ask of a balancer.
constexpr size_t fleet_exact_claims = 2'000'000;
constexpr double fleet_exact_claims_per_second = 500'000;

}  // namespace

Handshakes::Handshakes(ConnectionTable& table, Stragglers& stragglers) : table_(table), stragglers_(stragglers) {
  for (const Connection& connection : table_.places()) {
    if (connection.phase == Phase::half_open) ring_.push_back(table_.ref_to(connection));
  }
  std::ranges::sort(ring_, {}, &ConnectionRef::serial);
}

Connection* Handshakes::begin(Connection record) {
  if (closing_) return nullptr;
  if (ring_.size() >= capacity) forget_oldest();
  record.vague = exact_credit_ < 1;
  if (!record.vague) exact_credit_ -= 1;
  Connection* connection = table_.insert(record);
  if (connection == nullptr) return nullptr;
  ring_.push_back(table_.ref_to(*connection));
  stragglers_.watch(*connection);

  while (ring_.size() - vague_ > fleet_exact_claims / backends_) {
    if (Connection* older = still_half_open(ring_[vague_++])) {
      table_.change(*older, [](Connection& changed) { changed.vague = true; });
    }
  }
  return connection;
}

void Handshakes::tick(bool closing, Duration elapsed, Instant now) {
  closing_ = closing;
  const double rate = fleet_exact_claims_per_second / backends_;
  exact_credit_ = std::min(rate, exact_credit_ + rate * std::chrono::duration<double>(elapsed).count());

  while (!ring_.empty()) {
    const Connection* oldest = still_half_open(ring_.front());
    if (!closing && oldest != nullptr && time_in_phase(*oldest, now) <= lifetime_of(*oldest)) break;
    forget_oldest();
  }
}

Connection* Handshakes::still_half_open(ConnectionRef ref) {
  Connection* connection = table_.find(ref);
  return connection != nullptr && connection->phase == Phase::half_open ? connection : nullptr;
}

void Handshakes::forget_oldest() {
  Connection* oldest = still_half_open(ring_.front());
  if (oldest != nullptr && !stragglers_.keeps(ring_.front())) table_.erase(*oldest);
  ring_.pop_front();
  if (vague_ > 0) --vague_;
}

}  // namespace hover
