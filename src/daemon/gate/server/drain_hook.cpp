#include "daemon/gate/server/drain_hook.hpp"

#include "daemon/alarm.hpp"
#include "fleet/base/text.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr Duration timeout = 2s;
constexpr Duration retry_interval = 1s;

}  // namespace

DrainHook::DrainHook(ReadyTarget target, std::string backend)
    : target_(std::move(target)),
      backend_(std::move(backend)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void DrainHook::follow(const std::optional<ConfirmedDrain>& drain) {
  const std::scoped_lock lock(mutex_);
  drain_ = drain;
  if (drain) changed_.notify_one();
}

uint64_t DrainHook::told() {
  const std::scoped_lock lock(mutex_);
  return told_;
}

void DrainHook::run(const std::stop_token& stop) {
  Alarm alarm("the drain hook answers again");
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return drain_ && drain_->id != told_ && now() < drain_->until; })) {
    const ConfirmedDrain drain = drain_.value();
    lock.unlock();
    const bool has_agreed = alarm.attempt([&] { post(drain); });
    lock.lock();
    if (has_agreed) told_ = drain.id;
    if (!has_agreed) changed_.wait_for(lock, stop, retry_interval, [] { return false; });
    if (stop.stop_requested()) return;
  }
}

void DrainHook::post(const ConfirmedDrain& drain) {
  HttpRequest request = target_.request;
  request.method = "POST";
  request.wants_body = false;
  request.expires = drain.until;
  request.is_wanted = [&] {
    const std::scoped_lock lock(mutex_);
    return drain_ && drain_->id == drain.id && now() < drain_->until;
  };
  request.body = fmt::format(R"({{"backend":"{}","deadline_in_s":{},"spread_s":{}}})", backend_, drain.left / 1s,
                             drain.spread / 1s);
  try {
    const unsigned status = target_.client().send(request, timeout).status;
    if (status / 100 != 2) throw Error("the server answers with status {}", status);
  } catch (const Error& error) {
    throw Error("the drain hook fails: {}", error.what());
  }
  spdlog::info("told the server of the drain");
}

}  // namespace hover
