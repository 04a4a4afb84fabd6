#include "fleet/messages/checkup.hpp"

#include <fmt/format.h>

#include <array>

#include "fleet/base/text.hpp"

namespace hover {
namespace {

struct Words {
  const char* name;
  const char* phrase;
};

constexpr std::array<Words, static_cast<size_t>(last_of(Ill{})) + 1> words{{
    {"no_listener", "no server listens"},
    {"multipath_listener", "the server listens with Multipath TCP, which a 0.5.0 gate cannot serve; upgrade the gate"},
    {"not_accepting", "the server has stopped accepting connections"},
    {"not_ready", "the readiness check fails"},
    {"blocked",
     "a firewall on the backend drops phones' SYNs, its conntrack table is full, or it has no route to phones"},
    {"diverted",
     "NAT on the backend sends phones elsewhere, as for a container's published port; use the host's network"},
    {"not_wired", "the gate cannot set up its host; see its log, or run `hover doctor` there"},
    {"data_path", "the gate answers on UDP port 6081, but packets to port 6080 do not reach it"},
    {"cut_off", "no balancer reaches the gate"},
    {"outdated", "the gate does not take the backend set; upgrade the gate, or check its keys"},
    {"unanswered", "its handshakes go unfinished while other backends' finish; check the way that its replies take"},
    {"dropping", "the host drops new connections; check its firewall, and whether its conntrack table is full"},
    {"hanging_up", "the server hangs up on new connections at once; check its limit on open files"},
    {"slow", "the server accepts connections far more slowly than the others"},
    {"no_namespace", "its network namespace is missing, or its node's gate may not enter it; see that gate's log"},
    {"unknown", "the gate gives a reason that this release does not know; run `hover doctor` there"},
}};

}  // namespace

const char* to_string(Ill ill) { return words.at(static_cast<size_t>(ill)).name; }

const char* explain(Ill ill) { return words.at(static_cast<size_t>(ill)).phrase; }

std::vector<Door> doors_of(const Service& service) {
  std::vector<Door> doors;
  for (const uint16_t port : service.ports) {
    for (const Door door : {Door{port, false}, Door{port, true}}) {
      if (port != 0 && door.address_in(service)) doors.push_back(door);
    }
  }
  return doors;
}

std::string to_string(const Ailment& ailment) {
  return fmt::format("IPv{} port {}: {}", ailment.door.ipv6 ? 6 : 4, ailment.door.service_port(), explain(ailment.ill));
}

}  // namespace hover
