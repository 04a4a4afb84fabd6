#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "fleet/base/time.hpp"

namespace hover {

// A thread that does slow work on the latest backend set, skipping those that were replaced while it was busy.
// It rests after each, so that a storm of changes leaves most of a core to packets.
// It finishes the last one before it is destroyed.
template <typename Job>
class LatestWorker {
 public:
  explicit LatestWorker(std::function<void(const Job&)> work)
      : work_(std::move(work)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

  void offer(Job job) {
    const std::scoped_lock lock(mutex_);
    next_ = std::move(job);
    offered_.notify_one();
  }

 private:
  static constexpr Duration longest_rest = 60ms;

  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (offered_.wait(lock, stop, [&] { return next_.has_value(); })) {
      const Job job = std::exchange(next_, std::nullopt).value_or(Job());
      lock.unlock();
      const auto began = std::chrono::steady_clock::now();
      work_(job);
      const auto took = std::chrono::steady_clock::now() - began;
      lock.lock();
      offered_.wait_for(lock, stop, std::min<decltype(took)>(3 * took, longest_rest), [] { return false; });
    }
  }

  std::function<void(const Job&)> work_;
  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::optional<Job> next_;
  std::jthread thread_;
};

}  // namespace hover
