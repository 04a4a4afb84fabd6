#pragma once

#include "fleet/messages/list_messages.hpp"

namespace hover {

// Finds out that a gate which has a boot's address and machine ids is a clone, and not a reboot.
//
// A clone can copy a machine's ids. But no machine runs two boots at once, so the ids prove nothing more once the boot
// has been heard after its supposed successor began.
class Succession {
 public:
  // A will that was delayed, or that waited through a pause here, dates from when it was sent.
  void hear(const ConnectionList& will, Instant now) {
    const Duration since_last = static_cast<int32_t>(will.clock_ms - clock_ms_) * 1ms;
    if (will.clock_ms == 0 || (alive_at_ && since_last <= Duration{})) return;
    alive_at_ = alive_at_ ? std::min(now, *alive_at_ + since_last + since_last / drift_one_in) : now;
    clock_ms_ = will.clock_ms;
  }

  // For one that has the machine's ids.
  void hear(const Successor& successor, Instant now) {
    successor_began_ = std::min(successor_began_, now - successor.age_ms * 1ms);
  }

  [[nodiscard]] bool is_disputed() const { return alive_at_ && *alive_at_ - longest_transit > successor_began_; }

 private:
  static constexpr int drift_one_in = 1'000;  // No two clocks drift apart faster.
  static constexpr Duration longest_transit = 250ms;

  uint32_t clock_ms_ = 0;
  std::optional<Instant> alive_at_;
  Instant successor_began_ = Instant::max();  // At the latest.
};

}  // namespace hover
