#include "simulation/change_checker.hpp"

#include <ranges>

#include "fleet/base/text.hpp"

namespace hover::sim {
namespace {

constexpr Duration closing_time = 15s;
constexpr Duration word_life = 3002ms;  // By a slow clock.
constexpr Duration rebalance_lease = 2002ms;

}  // namespace

void ChangeChecker::drain_requested(Ipv4 backend, std::optional<Duration> deadline, Duration spread) {
  auto& drains = drains_.at(number_of(backend));
  if (!drains.empty() && drains.back().return_requested == never) return;
  drains.push_back({.requested = time_.now(),
                    .shortest = deadline.value_or(std::min(deadline_, next_deadline_)),
                    .longest = deadline.value_or(std::max(deadline_, next_deadline_)),
                    .spread = spread,
                    .has_own_deadline = deadline.has_value()});
}

void ChangeChecker::deadline_requested(Duration deadline) {
  next_deadline_ = deadline;
  for (auto& drains : drains_) {
    if (drains.empty() || drains.back().acknowledged != never || drains.back().has_own_deadline) continue;
    drains.back().shortest = std::min(drains.back().shortest, deadline);
    drains.back().longest = std::max(drains.back().longest, deadline);
  }
}

void ChangeChecker::drain_acknowledged(Ipv4 backend, bool confirmed) {
  Drain& drain = drains_.at(number_of(backend)).back();
  drain.acknowledged = std::min(drain.acknowledged, time_.now());
  drain.confirmed = drain.confirmed || confirmed;
}

void ChangeChecker::return_requested(Ipv4 backend) {
  for (Drain& drain : drains_.at(number_of(backend))) {
    drain.return_requested = std::min(drain.return_requested, time_.now());
  }
}

void ChangeChecker::return_acknowledged(Ipv4 backend) {
  for (Drain& drain : drains_.at(number_of(backend))) {
    drain.return_acknowledged = std::min(drain.return_acknowledged, time_.now());
  }
}

void ChangeChecker::gate_lost_disk(Ipv4 backend) {
  for (Drain& drain : drains_.at(number_of(backend))) drain.confirmed = false;
}

void ChangeChecker::second_port_requested(bool open) { (open ? port_closed_ : port_opened_) = never; }

bool ChangeChecker::is_second_port_open() const { return port_opened_ <= time_.now() - propagation_time; }

void ChangeChecker::took_syn(Ipv4 backend, uint16_t port) const {
  const Drain* drain = drain_in_force(backend);
  if (drain != nullptr && (drain->confirmed || had_time(backend, drain->acknowledged, propagation_time))) {
    throw Violation(2, "{} took a SYN {:.3f} s after its drain was acknowledged", backend,
                    to_seconds(time_.now() - drain->acknowledged));
  }
  if (port == second_port && had_time(backend, port_closed_, propagation_time)) {
    throw Violation(4, "{} took a SYN for a port that the service no longer has", backend);
  }
}

void ChangeChecker::rebalance_requested(uint32_t rate) {
  rebalance_until_ = time_.now() + rebalance_lease;
  rebalance_rate_ = rate;
}

const char* ChangeChecker::closed_by_gate(Ipv4 backend) {
  if (is_past_deadline(backend)) return "connections closed at a deadline";
  const auto is_spreading = [&](const Drain& drain) { return may_spread(drain); };
  if (std::ranges::any_of(drains_.at(number_of(backend)), is_spreading)) return "connections closed by a paced drain";
  closed_by_rebalance(backend);
  return "connections closed by a rebalance";
}

// A gate closes what has fallen due at its next tick, which allows one more in a second.
void ChangeChecker::closed_by_rebalance(Ipv4 backend) {
  if (!may_have_word({}, rebalance_until_))
    throw Violation(2, "{} closed a connection with no drain past its deadline", backend);
  std::vector<Instant>& closes = rebalanced_.at(number_of(backend));
  std::erase_if(closes, [&](Instant at) { return at <= time_.now() - 1s; });
  closes.push_back(time_.now());
  if (closes.size() > rebalance_rate_ + 1) throw Violation(1, "{} rebalances faster than was asked", backend);
}

// Whether a quorum can lately have vouched for something that was true only between these times.
bool ChangeChecker::may_have_word(Instant from, Instant until) const {
  return std::min(quorum_met_, until) >= std::max(from, time_.now() - word_life);
}

bool ChangeChecker::is_past_deadline(Ipv4 backend) const {
  return std::ranges::any_of(drains_.at(number_of(backend)), [&](const Drain& drain) {
    return may_have_word(drain.requested + drain.shortest, drain.return_acknowledged);
  });
}

bool ChangeChecker::may_spread(const Drain& drain) const {
  return may_have_word(drain.requested + drain.shortest - drain.spread, drain.return_acknowledged);
}

bool ChangeChecker::may_close_all(Ipv4 backend) const {
  return std::ranges::any_of(drains_.at(number_of(backend)), [&](const Drain& drain) {
    return time_.now() >= drain.requested + drain.shortest && may_spread(drain);
  });
}

bool ChangeChecker::is_overdue(Ipv4 backend) const {
  const Drain* drain = drain_in_force(backend);
  return drain != nullptr && drain->acknowledged <= time_.now() - drain->longest;
}

bool ChangeChecker::is_active_since(Ipv4 backend, Instant since) const {
  const auto& drains = drains_.at(number_of(backend));
  return drains.empty() || drains.back().return_acknowledged <= since;
}

void ChangeChecker::held_connections(Ipv4 backend, Duration duration) {
  Duration& overdue_for = drains_.at(number_of(backend)).back().overdue_for;
  overdue_for += duration;
  if (overdue_for > closing_time) {
    throw Violation(2, "{} holds connections long after its deadline", backend);
  }
}

void ChangeChecker::forwards_by(Ipv4 balancer, uint32_t counter) const {
  for (const auto& change : std::views::reverse(acknowledged_)) {
    if (!had_time(balancer, change.at, propagation_time)) continue;
    if (counter >= change.version.counter) return;
    throw Violation(4, "{} forwards by set {}, {:.3f} s after set {} was acknowledged", balancer, counter,
                    to_seconds(time_.now() - change.at), change.version.counter);
  }
}

const ChangeChecker::Drain* ChangeChecker::drain_in_force(Ipv4 backend) const {
  const auto& drains = drains_.at(number_of(backend));
  return drains.empty() || drains.back().return_requested != never ? nullptr : &drains.back();
}

bool ChangeChecker::had_time(Ipv4 node, Instant since, Duration allowed) const {
  return since <= time_.now() - allowed && survey_.in_touch.at(number_of(node)).has_lasted(allowed, time_.now());
}

}  // namespace hover::sim
