// Chooses the port and the relay of every control message.
#pragma once

#include "fleet/base/ports.hpp"

namespace hover {

// What the sender of a message wants of its way.
enum class Aim : uint8_t {
  arrive,        // The way that is known to work.
  first_try,     // The least busy way. The sender will soon repeat the message if it has no answer.
  last_hop,      // The way that is known to work, with no further relay. For what a relay passes on.
  data_path,     // The way of clients' packets, whether or not it works. That is how polls test it.
  control_path,  // The control port, whether or not it works.
};

// What a balancer's polls have shown about the path to a gate. Nothing is known of any other path.
struct KnownPath {
  Ipv4 detour;                   // The peer that carries clients' packets, if they cannot go directly.
  bool carries_packets = false;  // Polls that go the way of clients' packets are answered.
};

struct Way {
  Ipv4 relay;
  uint16_t port = control_port;  // The relay's, if there is one.

  friend bool operator==(Way, Way) = default;
};

// `via` is a relay that the sender insists on, as a reply does on the one that brought its question.
//
// Polls prove only the data port, so whatever must arrive goes there too. But at a relay that port's queues are shared
// with clients' packets and floods, so a first try goes to the control port.
[[nodiscard]] constexpr Way choose_way(Aim aim, Ipv4 via, KnownPath known) {
  const bool may_detour = aim == Aim::arrive || aim == Aim::first_try;
  const bool follows_polls = (aim == Aim::arrive || aim == Aim::last_hop) && known.carries_packets;
  return {.relay = may_detour && !via ? known.detour : via,
          .port = follows_polls || aim == Aim::data_path ? data_port : control_port};
}

}  // namespace hover
