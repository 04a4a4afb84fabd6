#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

namespace hover {

// Threads that help one caller through a job of independent parts. The caller works too, so a thread that is slow to
// wake delays nothing.
class WorkGang {
 public:
  using Work = absl::FunctionRef<void(size_t)>;

  explicit WorkGang(size_t helpers) {
    while (threads_.size() < helpers) threads_.emplace_back([this](const std::stop_token& stop) { help(stop); });
  }

  // Returns once `work(part)` has run for each part below `parts`.
  void run(size_t parts, Work work) {
    std::unique_lock lock(mutex_);
    work_.emplace(work);
    untaken_ = unfinished_ = parts;
    begun_.notify_all();
    take_parts(lock);
    finished_.wait(lock, [&] { return unfinished_ == 0; });
  }

 private:
  void help(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (begun_.wait(lock, stop, [&] { return untaken_ != 0; })) take_parts(lock);
  }

  void take_parts(std::unique_lock<std::mutex>& lock) {
    while (untaken_ != 0) {
      const size_t part = --untaken_;
      lock.unlock();
      work_.value()(part);
      lock.lock();
      if (--unfinished_ == 0) finished_.notify_one();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any begun_;
  std::condition_variable finished_;
  std::optional<Work> work_;
  size_t untaken_ = 0;
  size_t unfinished_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace hover
