#pragma once

#include <algorithm>

#include "fleet/time.hpp"

namespace hover {

// Passes a lower MTU on to the gate's device a little late, and a higher one at once.
//
// A gate that was cut off learns of a change just as the ACKs that balancers have held reach its sockets. If the MTU
// fell first, Linux would drop the unsent data of those that the server has closed (journal/lower-mtu-ends-orphan.md).
class LateMtu {
 public:
  [[nodiscard]] uint32_t follow(uint32_t wanted, Instant now) {
    due_at_ = std::min(due_at_, now + delay);
    if (wanted >= mtu_ || now >= due_at_) {
      mtu_ = wanted;
      due_at_ = Instant::max();
    }
    return mtu_;
  }

 private:
  static constexpr Duration delay = 1s;

  uint32_t mtu_ = 0;
  Instant due_at_ = Instant::max();
};

}  // namespace hover
