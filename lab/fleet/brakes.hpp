#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>

#include "fleet/base/time.hpp"

namespace hover::lab {

// How long a starved process may run in each period, so that it gets its share of a core whatever its threads do.
class Ration {
 public:
  // Long enough that stopping and waking its threads is a small part of the share. Short beside the fleet's timeouts,
  // so that a starved process is slow and never absent.
  [[nodiscard]] static Duration period(double share);

  // The next slice, given that the process used `used` of CPU in the `passed` since the last call.
  [[nodiscard]] Duration next(double share, Duration used, Duration passed);

 private:
  double credit_s_ = 0;
  double slice_s_ = 0;
};

// Pauses and starves processes. Both are SIGSTOP and SIGCONT, so one place must know whether a process may run.
// Signals, unlike a cgroup, work alike on every host and end with the lab. Safe to share between threads.
class Brakes {
 public:
  void pause(pid_t pid);
  void resume(pid_t pid);
  // Holds the process to `share` of a core until `end`. Where several calls overlap, the least share counts.
  void starve(pid_t pid, double share, Instant end);

 private:
  struct Process {
    bool paused = false;
    std::map<double, Instant> shares;  // With their ends. A thread deals out slices while there are any.
  };

  void deal_slices(pid_t pid);
  // The share in force, or 0 once there is none.
  [[nodiscard]] double begin_slice(pid_t pid, bool alive);

  std::mutex mutex_;
  std::map<pid_t, Process> processes_;
};

}  // namespace hover::lab
