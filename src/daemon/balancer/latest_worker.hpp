#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "fleet/backend_set.hpp"

namespace hover {

// A thread that does slow work on the latest backend set, skipping those that were replaced while it was busy.
// It finishes the last one before it is destroyed.
class LatestWorker {
 public:
  explicit LatestWorker(std::function<void(const SignedSet&)> work)
      : work_(std::move(work)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

  void offer(SharedSet set) {
    const std::scoped_lock lock(mutex_);
    next_ = std::move(set);
    offered_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (offered_.wait(lock, stop, [&] { return next_ != nullptr; })) {
      const SharedSet set = std::exchange(next_, nullptr);
      lock.unlock();
      work_(*set);
      lock.lock();
    }
  }

  std::function<void(const SignedSet&)> work_;
  std::mutex mutex_;
  std::condition_variable_any offered_;
  SharedSet next_;
  std::jthread thread_;
};

}  // namespace hover
