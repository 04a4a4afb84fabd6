#pragma once

#include <map>

#include "fleet/base/time.hpp"
#include "fleet/set/backend_set.hpp"

namespace hover::replication {

// Notices that this machine has gone back to a snapshot of its memory. Its steady clock has then gone back too, so
// the other controllers' seem to have leapt ahead. Setting a wall clock or pausing a process does not look like that.
class LostTime {
 public:
  // That controller's steady clock showed `steady_ms` at some moment from `asked_at` to `heard_at`.
  // Returns whether it has leapt since its last reading. An older release shows zero.
  [[nodiscard]] bool note(Ipv4 controller, uint64_t steady_ms, Instant asked_at, Instant heard_at) {
    const bool has_leapt = is_beyond(steady_ms, reckon(controller, heard_at));
    read_[controller] = {std::chrono::milliseconds(steady_ms), asked_at};
    return has_leapt;
  }

  // The most that the controller's steady clock can show now, or zero if that is unknown.
  [[nodiscard]] uint64_t reckon(Ipv4 controller, Instant now) const {
    const auto last = read_.find(controller);
    if (last == read_.end() || last->second.shown == Duration{}) return 0;
    const Duration passed = now - last->second.asked_at;
    return (last->second.shown + passed + passed / slew + tolerance) / 1ms;
  }

  [[nodiscard]] static bool is_beyond(uint64_t steady_ms, uint64_t reckoned) {
    return reckoned != 0 && steady_ms > reckoned;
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
