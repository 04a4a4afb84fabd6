#include "fleet/records/load_weights.hpp"

namespace hover {

std::vector<WeightsPart> signed_parts(const LoadWeights& weights, const SigningKey& key) {
  const Bytes whole = tagged::encode(Signed<LoadWeights>::by(key, weights));
  const auto count = static_cast<uint8_t>((whole.size() + WeightsPart::max_size - 1) / WeightsPart::max_size);
  std::vector<WeightsPart> parts;
  for (ByteView rest = whole; !rest.empty(); rest = rest.subspan(parts.back().bytes.size())) {
    const ByteView piece = rest.first(std::min(rest.size(), WeightsPart::max_size));
    parts.push_back({weights.date, static_cast<uint8_t>(parts.size()), count, {piece.begin(), piece.end()}});
  }
  return parts;
}

bool needs_load_weights(const SignedSet& set) {
  const auto is_capped = [](const MemberTerms& terms) { return terms.max_connections != 0; };
  return set.policy.balance != Balance::weight || set.policy.slow_start_s != 0 ||
         std::ranges::any_of(set.terms, is_capped);
}

uint16_t weight_for_newcomers(const Policy& policy) {
  return policy.slow_start_s != 0 ? LoadWeights::starting : LoadWeights::neutral;
}

}  // namespace hover
