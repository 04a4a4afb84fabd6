#include "lab/fleet/brakes.hpp"

#include <sched.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <optional>
#include <thread>

#include "lab/fleet/tasks.hpp"

namespace hover::lab {
namespace {

// Empty once the process has gone.
std::optional<Duration> cpu_time_of(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Duration Ration::period(double share) { return std::clamp<Duration>(from_seconds(0.002 / share), 10ms, 100ms); }

Duration Ration::next(double share, Duration used, Duration passed) {
  constexpr double longest_debt_s = 1;
  constexpr double periods_to_settle = 4;
  constexpr double shortest_slice_s = 100e-6;
  const double period_s = to_seconds(period(share));
  const double due_s = share * period_s;
  credit_s_ = std::clamp(credit_s_ + share * to_seconds(passed) - to_seconds(used), -share * longest_debt_s,
                         due_s * periods_to_settle);
  // A debt is paid by running slower. Paid by not running, it would be a pause.
  const double wanted_s = std::max(due_s + credit_s_ / periods_to_settle, due_s / 2);
  const double growth = wanted_s / std::max(to_seconds(used), wanted_s / 2);
  slice_s_ = slice_s_ == 0 ? due_s : std::clamp(slice_s_ * growth, shortest_slice_s, period_s);
  return from_seconds(slice_s_);
}

void Brakes::pause(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  processes_[pid].paused = true;
  ::kill(pid, SIGSTOP);
}

void Brakes::resume(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  processes_[pid].paused = false;
  ::kill(pid, SIGCONT);
}

void Brakes::starve(pid_t pid, double share, Instant end) {
  const std::scoped_lock lock(mutex_);
  std::map<double, Instant>& shares = processes_[pid].shares;
  if (shares.empty()) in_background([this, pid] { deal_slices(pid); });
  shares[share] = std::max(shares[share], end);
}

void Brakes::deal_slices(pid_t pid) {
  // On a busy machine an ordinary thread would be late, and stretch both the slices and the stops.
  const sched_param lowest_real_time{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_FIFO, &lowest_real_time);
  Ration ration;
  Instant began = steady_now();
  for (std::optional<Duration> before = cpu_time_of(pid);;) {
    const std::optional<Duration> used = cpu_time_of(pid);
    const double share = begin_slice(pid, before && used);
    if (share == 0 || !before || !used) return;
    const Instant now = steady_now();
    const Duration slice = ration.next(share, *used - *before, now - std::exchange(began, now));
    before = used;
    std::this_thread::sleep_for(slice);
    if (slice < Ration::period(share)) ::kill(pid, SIGSTOP);
    std::this_thread::sleep_until(began + Ration::period(share));
  }
}

double Brakes::begin_slice(pid_t pid, bool alive) {
  const std::scoped_lock lock(mutex_);
  if (!alive) {
    processes_.erase(pid);
    return 0;
  }
  Process& process = processes_[pid];
  std::erase_if(process.shares, [now = steady_now()](const auto& share) { return share.second <= now; });
  if (!process.paused) ::kill(pid, SIGCONT);
  return process.shares.empty() ? 0 : process.shares.begin()->first;
}

}  // namespace hover::lab
