#include "daemon/gate/patience.hpp"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "daemon/gate/preflight.hpp"
#include "embedded/patience_bpf.hpp"

namespace hover {

PatienceLimit::PatienceLimit() : object_(embedded::patience_bpf()) { object_.load(); }

bool PatienceLimit::apply() const { return run_iterator(object_.program_fd("hover_patience")) != 0; }

std::jthread keep_limiting_patience() {
  if (!is_kernel_before("7.3")) return {};  // The first that has been seen to count further.
  return std::jthread([](const std::stop_token& stop) {
    constexpr auto least_rest = std::chrono::seconds(1);
    constexpr int rests_per_turn = 20;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    try {
      for (const PatienceLimit limit; !stop.stop_requested();) {
        const auto began = std::chrono::steady_clock::now();
        if (!limit.apply()) return;
        const auto rest = least_rest + rests_per_turn * (std::chrono::steady_clock::now() - began);
        stopped.wait_for(lock, stop, rest, [] { return false; });
      }
    } catch (const std::exception& error) {
      spdlog::warn("a short loss may end a connection from release 0.4.0 whose server waits over 35 minutes: {}",
                   error.what());
    }
  });
}

}  // namespace hover
