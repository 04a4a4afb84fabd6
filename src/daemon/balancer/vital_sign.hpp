#pragma once

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <ctime>

#include "daemon/balancer/monotonic.hpp"
#include "fleet/base/time.hpp"

namespace hover {

// Tells a thread that is stuck from one that is only short of CPU, and may take seconds over a small piece of work.
// The slow one's CPU time creeps on. A blocked one's stands still, and a spinning one's races.
// Any thread may call any function. A race between two of them costs one look.
class VitalSign {
 public:
  // Call it from the thread that is to be watched.
  void watch_this_thread() {
    if (clockid_t clock{}; pthread_getcpuclockid(pthread_self(), &clock) == 0) clock_ = clock;
    show();
  }

  // The thread has finished a piece of work.
  void show() { shown_at_ns_ = monotonic_ns(); }

  // When the thread was last known to be at work, by monotonic_ns().
  [[nodiscard]] uint64_t last_at_work_ns() {
    return last_at_work_ns(monotonic_ns(), [this] { return cpu_time_ns(); });
  }

  [[nodiscard]] uint64_t last_at_work_ns(uint64_t now_ns, auto read_cpu_time_ns) {
    const uint64_t shown_at_ns = shown_at_ns_;
    if (now_ns > shown_at_ns + usual_piece / 1ns && now_ns < shown_at_ns + slowest_piece / 1ns) {
      const uint64_t cpu_ns = read_cpu_time_ns();
      if (looking_since_ns_.exchange(shown_at_ns) != shown_at_ns) first_cpu_ns_ = last_cpu_ns_ = cpu_ns;
      if (last_cpu_ns_.exchange(cpu_ns) != cpu_ns && cpu_ns < first_cpu_ns_ + dearest_piece / 1ns)
        crept_at_ns_ = now_ns;
    }
    return std::max<uint64_t>(shown_at_ns, crept_at_ns_);
  }

 private:
  static constexpr Duration usual_piece = 100ms;   // Until then its CPU time is not worth a system call.
  static constexpr Duration slowest_piece = 4s;    // After that it serves nobody, whatever the cause.
  static constexpr Duration dearest_piece = 25ms;  // Of CPU time.

  [[nodiscard]] uint64_t cpu_time_ns() const {
    timespec time{};
    if (clock_ == 0 || clock_gettime(clock_, &time) != 0) return 0;
    return time.tv_sec * (1s / 1ns) + time.tv_nsec;
  }

  std::atomic<clockid_t> clock_ = 0;
  std::atomic<uint64_t> shown_at_ns_ = monotonic_ns();
  std::atomic<uint64_t> crept_at_ns_ = 0;
  std::atomic<uint64_t> looking_since_ns_ = 0;  // The showing after which the two CPU times were read.
  std::atomic<uint64_t> first_cpu_ns_ = 0;
  std::atomic<uint64_t> last_cpu_ns_ = 0;
};

}  // namespace hover
