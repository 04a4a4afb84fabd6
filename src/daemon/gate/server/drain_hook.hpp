#pragma once

#include <condition_variable>
#include <mutex>

#include "daemon/gate/server/ready_check.hpp"
#include "gate/standing.hpp"

namespace hover {

// Tells the server that its backend is draining, so that it can say goodbye to its clients. It posts once for each
// drain, on a thread of its own, and tries again until the server agrees or the drain is over. A goodbye
// ends connections, so each try needs a quorum's fresh word.
class DrainHook {
 public:
  DrainHook(ReadyTarget target, std::string backend);

  // Call it at each turn, before the gate says that it has taken a change.
  void follow(const std::optional<ConfirmedDrain>& drain);
  // The last drain that the server has agreed to.
  [[nodiscard]] uint64_t told();

 private:
  void run(const std::stop_token& stop);
  void post(const ConfirmedDrain& drain);

  ReadyTarget target_;
  std::string backend_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<ConfirmedDrain> drain_;
  uint64_t told_ = 0;
  std::jthread thread_;
};

}  // namespace hover
