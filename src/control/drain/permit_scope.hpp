// What a set lets a gate close. The permit signer signs by it, and a change that narrows it waits for older words to
// lapse.
#pragma once

#include "fleet/messages/permit.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover {

struct PermitScope {
  bool is_withheld = false;  // Its drain turned up late or is spent, so that drain gets no word.
  bool has_left = false;     // It is sent no more packets, so its connections can only be finished.
  bool is_active = false;    // It may take part in a rebalance.
  uint64_t drain = 0;
  Duration grace{};                 // That drain closes connections from this age on.
  std::optional<uint64_t> closing;  // The name_of_closing() of the services, if any is closing.
  SharedFormerDoors former_doors;   // It may have missed their closing.

  // Whether a quorum may say yes. A rebalance and the end of a boot need more, which is not in the set.
  [[nodiscard]] bool allows(const DrainQuestion& question) const;
  // Whether it allows all that `earlier` did. A rebalance does not count, since no change calls one off. Nor
  // do the former doors, which are the same for every gate.
  [[nodiscard]] bool covers(const PermitScope& earlier) const;
};

// The permit scopes of one set's entries. It must not outlast the set.
class PermitScopes {
 public:
  PermitScopes(const SignedSet& set, Duration fleet_deadline);

  [[nodiscard]] PermitScope of(const Backend& entry) const;
  // Whether they allow closing at every former door that those of `earlier` did.
  [[nodiscard]] bool cover_former_doors_of(const SignedSet& earlier) const;

 private:
  const SignedSet& set_;
  Duration fleet_deadline_;
  std::optional<uint64_t> closing_;
};

}  // namespace hover
