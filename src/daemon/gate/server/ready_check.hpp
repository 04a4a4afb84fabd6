#pragma once

#include <atomic>
#include <thread>

#include "daemon/ready_target.hpp"

namespace hover {

// The load that a server reports as the whole body of its answer, such as "load=0.73", from 10^-15 to 10^15.
// Zero for any other body.
[[nodiscard]] double load_in(std::string_view body);

// Asks a server whether it is ready, on a thread of its own. It is not until it has said so.
class ReadyCheck {
 public:
  explicit ReadyCheck(ReadyTarget target);

  [[nodiscard]] bool passes() const { return passes_; }
  [[nodiscard]] double load() const { return load_; }

 private:
  void run(const std::stop_token& stop);
  void ask();

  ReadyTarget target_;
  std::atomic<bool> passes_ = false;
  std::atomic<double> load_ = 0;
  std::jthread thread_;
};

}  // namespace hover
