// What keeps each kind of the control thread's work within bounds, and any one party within its share.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "fleet/base/time.hpp"
#include "packet/address.hpp"

namespace hover {

// Whether a party that has `own` of some `room` may take more. Beyond its `share` it gets only the first half of the
// room, so it may use what nobody else wants, but cannot use it up.
[[nodiscard]] constexpr bool has_fair_room(auto used, auto room, auto own, auto share) {
  return used < (own < share ? room : room / 2);
}

// A token bucket.
class Budget {
 public:
  Budget() = default;
  // It starts full, and saves up `burst`, or else a fifth of a second's worth.
  Budget(double per_second, double burst) : per_second_(per_second), burst_(burst) {}
  explicit Budget(double per_second) : Budget(per_second, per_second / 5) {}

  void resize(double per_second, double burst) {
    per_second_ = per_second;
    burst_ = burst;
  }
  void earn(Duration elapsed) {
    spent_ = std::max(0.0, spent_ - per_second_ * std::chrono::duration<double>(elapsed).count());
  }

  [[nodiscard]] bool has(double cost) const { return spent_ + cost <= burst_; }
  [[nodiscard]] bool is_ample() const { return has(burst_ / 2); }
  [[nodiscard]] bool spend(double cost = 1) {
    if (!has(cost)) return false;
    spent_ += cost;
    return true;
  }

 protected:
  double per_second_ = 0;
  double burst_ = 0;
  double spent_ = 0;
};

// A budget that other nodes draw on.
class SharedBudget : public Budget {
 public:
  using Budget::Budget;

  void earn(Duration elapsed) {
    Budget::earn(elapsed);
    counted_for_ += elapsed;
    if (counted_for_ < 200ms) return;
    counted_for_ = {};
    taken_.clear();
  }

  // A node's share is an eighth of what can be saved up, in each fifth of a second.
  [[nodiscard]] bool spend_share(Ipv4 node, double cost = 1) {
    double& taken = taken_[node];
    if (!has_fair_room(spent_, burst_, taken, burst_ / 8) || !spend(cost)) return false;
    taken += cost;
    return true;
  }

 private:
  absl::flat_hash_map<Ipv4, double> taken_;
  Duration counted_for_{};
};

}  // namespace hover
