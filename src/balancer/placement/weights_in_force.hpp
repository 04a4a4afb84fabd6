#pragma once

#include "fleet/records/load_weights.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

// The weights by load that a balancer's table is built with. Whatever the controllers send, they change at most once
// while copies of a SYN may be in flight. If no more come, they expire all at once.
class WeightsInForce {
 public:
  void take(const WeightsPart& part, std::span<const VerifyingKey> keys, Instant now);

  // Returns whether they have changed, so that a new table is needed.
  [[nodiscard]] bool tick(Instant now);

  // The set with these weights, if its policy asks for any.
  [[nodiscard]] SharedSet applied_to(const SharedSet& set) const;

  // The latest weights as they came, for a peer that hears no controller. None once they have expired.
  [[nodiscard]] std::span<const WeightsPart> to_pass_on(Instant now) const;

 private:
  Date gathering_;
  std::vector<WeightsPart> parts_;
  std::vector<WeightsPart> latest_parts_;
  std::optional<LoadWeights> latest_;
  Instant expires_at_;
  std::vector<uint16_t> in_force_;
  uint32_t serial_ = 0;
  Instant may_change_at_ = Instant::min();
};

}  // namespace hover
