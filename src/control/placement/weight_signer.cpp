#include "control/placement/weight_signer.hpp"

namespace hover {
namespace {

constexpr Duration observe_interval = 250ms;
constexpr Duration observe_interval_per_member = 200us;  // A large fleet's gates are polled no faster.
constexpr Duration resend_interval = 1s;                 // For a part that was lost, or a balancer that has started.

}  // namespace

void WeightSigner::tick(const SignedSet& set, const SigningKey& key, uint64_t unix_ms, Instant now) {
  if (std::exchange(policy_, set.policy) == set.policy && now < observe_at_) return;
  GateWatch& gates = watches_.gates;
  observe_at_ = now + std::max<Duration>(observe_interval, observe_interval_per_member * gates.members());
  gates.set_bounds({});
  if (!needs_load_weights(set)) {
    load_weighting_ = {};
    parts_.clear();
    return;
  }
  load_weighting_.observe(set.policy, gates.view(now), now);
  if (!is_speaker(now) || !gates.has_surveyed(now) || gates.hears_none()) return;
  gates.set_bounds(load_weighting_.bounds());
  if (now >= sign_at_) {
    sign_at_ = now + LoadWeights::period;
    send_at_ = now;
    date_ = date_.next(unix_ms, self_.value);
    const LoadWeights weights{std::string(default_name), set.version.counter, date_, LoadWeights::life / 1ms,
                              load_weighting_.weights()};
    parts_ = signed_parts(weights, key);
  }
  if (now >= send_at_) send(now);
}

bool WeightSigner::is_speaker(Instant now) const {
  uint32_t lowest = UINT32_MAX;
  for (const NodeView& node : watches_.controllers.view(now)) {
    if (node.up && node.greeting && node.greeting->ready) lowest = std::min(lowest, node.address.value);
  }
  return lowest == self_.value;
}

void WeightSigner::send(Instant now) {
  send_at_ = now + resend_interval;
  const auto controllers = watches_.controllers.up(now);
  for (const WeightsPart& part : parts_) {
    pass_on(part, now);
    for (const auto& [controller, version] : controllers) {
      if (controller != self_) channel_.send(controller, Status{.weights = part});
    }
  }
}

void WeightSigner::pass_on(const WeightsPart& part, Instant now) {
  for (const auto& [balancer, version] : watches_.balancers.up(now)) channel_.send(balancer, Status{.weights = part});
}

}  // namespace hover
