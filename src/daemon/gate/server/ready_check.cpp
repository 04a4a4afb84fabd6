#include "daemon/gate/server/ready_check.hpp"

#include <charconv>

#include "daemon/alarm.hpp"
#include "fleet/base/text.hpp"
#include "os/fd.hpp"
#include "os/sockets/tcp_call.hpp"

namespace hover {
namespace {

// So a server that hangs is found in 1.5 s, and one slow answer in two is forgiven.
constexpr Duration rest = 250ms;
constexpr Duration timeout = 500ms;
constexpr int failures_until_out = 2;

}  // namespace

double load_in(std::string_view body) {
  constexpr std::string_view prefix = "load=";
  constexpr double most = 1e15;
  body = body.substr(0, body.find_last_not_of(" \r\n") + 1);
  if (!body.starts_with(prefix)) return 0;
  double load = 0;
  const auto [end, error] = std::from_chars(body.begin() + prefix.size(), body.end(), load);
  const bool is_valid = error == std::errc{} && end == body.end() && load >= 0;
  return is_valid ? std::clamp(load, 1 / most, most) : 0;
}

ReadyCheck::ReadyCheck(ReadyTarget target)
    : target_(std::move(target)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void ReadyCheck::run(const std::stop_token& stop) {
  Alarm alarm("the readiness check passes again");
  for (int failures = 0; !stop.stop_requested(); std::this_thread::sleep_for(rest)) {
    try {
      ask();
      failures = 0;
      passes_ = true;
      alarm.set({});
    } catch (const Error& error) {
      failures = std::min(failures + 1, failures_until_out);
      if (failures < failures_until_out) continue;
      passes_ = false;
      alarm.set(fmt::format("the readiness check fails: {}", error.what()));
    }
  }
}

// A new connection each time, since a server that has stopped accepting may still answer on an old one.
void ReadyCheck::ask() {
  if (!target_.is_http) {
    if (const int error = call_and_hang_up(target_.address, target_.port, timeout, target_.source()))
      fail("connect", error);
    return;
  }
  const HttpResponse answer = target_.client().send(target_.request, timeout);
  load_ = load_in(answer.body);
  const unsigned status = answer.status;
  if (status < 200 || status >= 400) throw Error("the server answers with status {}", status);
}

}  // namespace hover
