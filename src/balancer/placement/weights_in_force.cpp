#include "balancer/placement/weights_in_force.hpp"

#include "fleet/records/schema.hpp"

namespace hover {

// A controller whose clock is behind the last speaker's is heard once that one's weights have expired.
void WeightsInForce::take(const WeightsPart& part, std::span<const VerifyingKey> keys, Instant now) {
  if (latest_ && (part.date == latest_->date || (part.date < latest_->date && now < expires_at_))) return;
  if (part.index >= part.count) return;
  if (std::exchange(gathering_, part.date) != part.date) parts_.clear();
  parts_.resize(part.count);
  parts_[part.index] = part;
  if (std::ranges::any_of(parts_, [](const WeightsPart& piece) { return piece.bytes.empty(); })) return;

  std::vector<WeightsPart> pieces = std::exchange(parts_, {});
  Bytes whole;
  for (const WeightsPart& piece : pieces) whole.insert(whole.end(), piece.bytes.begin(), piece.bytes.end());
  const auto statement = tagged::decode<Signed<LoadWeights>>(whole);
  std::optional<LoadWeights> weights = statement ? statement->open(keys) : std::nullopt;
  if (!weights || weights->date != part.date || weights->service != default_name) return;
  for (uint16_t& weight : weights->weights) weight = std::clamp<uint16_t>(weight, 1, LoadWeights::most);
  expires_at_ = now + weights->life_ms * 1ms;
  latest_ = std::move(weights);
  latest_parts_ = std::move(pieces);
}

std::span<const WeightsPart> WeightsInForce::to_pass_on(Instant now) const {
  return now < expires_at_ ? latest_parts_ : std::span<const WeightsPart>();
}

bool WeightsInForce::tick(Instant now) {
  if (!latest_ || now < may_change_at_) return false;
  if (now >= expires_at_) latest_->weights.clear();
  if (latest_->weights == in_force_) return false;
  in_force_ = latest_->weights;
  may_change_at_ = now + LoadWeights::least_gap;
  ++serial_;
  return true;
}

SharedSet WeightsInForce::applied_to(const SharedSet& set) const {
  if (serial_ == 0 || !needs_load_weights(*set)) return set;
  auto weighted = std::make_shared<SignedSet>(*set);
  weighted->load_serial = serial_;
  weighted->load_weights = in_force_;
  if (!in_force_.empty()) weighted->load_weights.resize(set->set.backends.size(), weight_for_newcomers(set->policy));
  return weighted;
}

}  // namespace hover
