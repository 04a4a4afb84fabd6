#include "balancer/health/health_gossip.hpp"

namespace hover {
namespace {

constexpr uint8_t sayers_until_lost = 2;
constexpr uint8_t enough_sayers = 5;  // So that two are heard despite loss.

uint16_t state_of(const Condition& condition) {
  if (condition.contact != Condition::Contact::answers) return Hints::out_of_reach;
  uint64_t state = remix(1 + (condition.accepting ? 2 : 0) + (condition.listening ? 4 : 0));
  for (const auto& [door, ill] : condition.ailments) {
    state = remix(state + (door.port << 9 | (door.ipv6 ? 256 : 0) | static_cast<uint8_t>(ill)));
  }
  return state % UINT16_MAX + 1;
}

}  // namespace

bool HealthGossip::Gate::is_lost() const { return said == Hints::out_of_reach && sayers >= sayers_until_lost; }

void HealthGossip::Gate::turn_to(uint16_t state) {
  if (std::exchange(said, state) != state) sayers = 0;
}

// The first sight of a gate is news only to this balancer. But the answer of one that peers have given up is news to
// all, or heavy loss would have them leave most gates out on each other's word.
void HealthGossip::see(BackendId id, const Condition& condition) {
  Gate& gate = gates_[index_of(id)];
  const uint16_t state = state_of(condition);
  const bool refutes = gate.is_lost() && state != gate.said;
  gate.turn_to(state);
  const bool changed = std::exchange(gate.seen, state).value_or(state) != state;
  if ((changed || refutes) && !std::exchange(gate.untold, true)) untold_.push_back(id);
}

bool HealthGossip::hear(const Hints::Hint& hint) {
  Gate& gate = gates_[index_of(hint.gate)];
  gate.turn_to(hint.state);
  if (gate.sayers < enough_sayers) ++gate.sayers;
  return gate.seen != hint.state;
}

Hints HealthGossip::take_to_tell() {
  Hints news;
  for (; !untold_.empty() && news.hints.size() < Hints::max_hints; untold_.pop_front()) {
    Gate& gate = gates_[index_of(untold_.front())];
    if (!std::exchange(gate.untold, false) || !gate.seen) continue;
    if (gate.said != gate.seen || gate.sayers < enough_sayers) news.hints.push_back({untold_.front(), *gate.seen});
  }
  return news;
}

}  // namespace hover
