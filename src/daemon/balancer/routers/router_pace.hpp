// How long the routers take to notice a change, by their BFD sessions.
#pragma once

#include <algorithm>

#include "bpf/balancer/pulse.hpp"
#include "daemon/balancer/monotonic.hpp"
#include "fleet/base/time.hpp"

namespace hover {

struct RouterPace {
  Duration interval{};   // Between its hellos. It hears of a withdrawal within that time.
  Duration detection{};  // For which it goes on sending to a host that has fallen silent.

  [[nodiscard]] static RouterPace of(const Session& session) {
    const Duration interval = session.hello_interval_us.get() * 1us;
    return {interval, interval * session.multiplier.get()};
  }
};

// Whether the session's next hello is less than `grace` late.
[[nodiscard]] inline bool is_up(const Session& session, Duration grace) {
  return session.asked_within((RouterPace::of(session).interval + grace) / 1ns, monotonic_ns());
}

// Zero if no session has lately been up. No wait is worth more than a minute.
[[nodiscard]] inline RouterPace slowest_routers(const Pulse& pulse) {
  RouterPace slowest;
  for (const Session& session : pulse.sessions) {
    if (!session.asked_within(Pulse::session_lifetime_ns, monotonic_ns())) continue;
    const RouterPace pace = RouterPace::of(session);
    slowest = {std::clamp<Duration>(pace.interval, slowest.interval, 1min),
               std::clamp<Duration>(pace.detection, slowest.detection, 1min)};
  }
  return slowest;
}

}  // namespace hover
