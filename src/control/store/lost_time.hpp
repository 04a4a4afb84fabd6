#pragma once

#include <map>
#include <utility>

#include "fleet/backend_set.hpp"
#include "fleet/time.hpp"

namespace hover::replication {

// Notices that this machine has gone back to a snapshot of its memory. Its steady clock has then gone back too, so
// the other controllers' seem to have leapt ahead. Setting a wall clock or pausing a process does not look like that.
class LostTime {
 public:
  // That controller's steady clock showed `steady_ms` at some moment from `asked_at` to `heard_at`.
  // Returns whether it has leapt since its last reading. An older release shows zero.
  [[nodiscard]] bool note(Ipv4 controller, uint64_t steady_ms, Instant asked_at, Instant heard_at) {
    const Reading fresh{std::chrono::milliseconds(steady_ms), asked_at};
    const Reading last = std::exchange(read_[controller], fresh);
    const Duration passed = heard_at - last.asked_at;
    return last.shown != Duration{} && fresh.shown - last.shown > passed + passed / slew + tolerance;
  }

 private:
  static constexpr Duration tolerance = 2s;
  static constexpr int slew = 10;  // NTP can make a clock run faster by a twelfth.

  struct Reading {
    Duration shown{};
    Instant asked_at;
  };

  std::map<Ipv4, Reading> read_;
};

}  // namespace hover::replication
