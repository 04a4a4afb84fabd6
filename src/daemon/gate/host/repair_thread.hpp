#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "daemon/gate/host/host_setup.hpp"

namespace hover {

// A thread that keeps the host set up. Changing or even listing devices takes a lock of the whole machine's, which
// others can hold for seconds, and a gate must answer its balancers meanwhile.
class RepairThread {
 public:
  // `mend` returns the families for which the host is set up, and `wired` is what it last said.
  // An unchanged plan is mended only after `rest`.
  RepairThread(std::function<Families(const HostSetup::Plan&)> mend, Families wired, Duration rest = {})
      : mend_(std::move(mend)),
        rest_(rest),
        wired_(wired),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

  // Asks for another mending, and returns the verdict of the last that finished.
  [[nodiscard]] Families ask(const HostSetup::Plan& plan, Instant now = {}) {
    const std::scoped_lock lock(mutex_);
    if (now < rests_until_ && plan == last_) return wired_;
    rests_until_ = now + rest_;
    next_ = last_ = plan;
    asked_.notify_one();
    return wired_;
  }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (asked_.wait(lock, stop, [&] { return next_.has_value(); }) && !stop.stop_requested()) {
      const HostSetup::Plan plan = *std::exchange(next_, std::nullopt);
      lock.unlock();
      const Families wired = mend_(plan);
      lock.lock();
      wired_ = wired;
    }
  }

  std::function<Families(const HostSetup::Plan&)> mend_;
  Duration rest_;
  Instant rests_until_ = Instant::min();
  HostSetup::Plan last_;
  std::mutex mutex_;
  std::condition_variable_any asked_;
  std::optional<HostSetup::Plan> next_;
  Families wired_;
  std::jthread thread_;
};

}  // namespace hover
