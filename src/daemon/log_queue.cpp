#include "daemon/log_queue.hpp"

#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include "os/capabilities.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr size_t max_lines = 1024;

}  // namespace

LogQueue::LogQueue() {
  const Signals blocked;  // Or the new thread would take them.
  spdlog::init_thread_pool(max_lines, 1, [] {
    for (const int capability : {CAP_SYS_ADMIN, CAP_NET_ADMIN}) drop_capability(capability);
  });
  const std::shared_ptr<spdlog::logger> direct = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      direct->name(), direct->sinks().front(), spdlog::thread_pool(), spdlog::async_overflow_policy::overrun_oldest));
}

// The flush leaves the queue only once every line before it has been written.
LogQueue::~LogQueue() {
  spdlog::default_logger()->flush();
  for (const Instant end = now() + 1s; spdlog::thread_pool()->queue_size() > 0 && now() < end;)
    std::this_thread::sleep_for(1ms);
}

}  // namespace hover
