// Why a client would not be served by a backend.
#pragma once

#include <string>
#include <vector>

#include "fleet/base/service_port.hpp"
#include "fleet/base/tagged.hpp"
#include "packet/tcp/cookie.hpp"

namespace hover {

enum class Ill : uint8_t {
  no_listener,
  multipath_listener,
  not_accepting,  // The server has left a connection in its queue for a second.
  not_ready,      // The gate's readiness check fails.
  blocked,        // A SYN from a client gets no answer from the kernel, or that answer has no route.
  diverted,       // Something other than the host's own TCP answers it.
  not_wired,      // The gate cannot set the host up.
  data_path,      // Only a balancer finds this: the gate answers on its control port, and not on its data port.
  cut_off,        // Only a controller finds this: it hears the gate, and no balancer does.
  outdated,       // Only a controller finds this: the gate has not taken the set that makes it active.
  unanswered,     // These four say why it serves far fewer new clients than its pool. Its SYN-ACKs draw no ACKs.
  dropping,       // The host drops what would open the socket.
  hanging_up,     // The server closes connections at once, having sent nothing.
  slow,           // The server leaves connections in its queue for 200 ms or more.
  no_namespace,   // An endpoint's gate cannot enter the namespace that the set names.
  unknown,        // Any reason that a later release has added.
};
constexpr Ill last_of(Ill /*tag*/) { return Ill::unknown; }
constexpr Ill stand_in_for(Ill /*tag*/) { return Ill::unknown; }

// A word for metrics and JSON, and a phrase for people.
[[nodiscard]] const char* to_string(Ill ill);
[[nodiscard]] const char* explain(Ill ill);

// This is no ailment, since clients are served all the same.
inline constexpr const char* relayed_replies =
    "replies go through balancers, since they are lost on the direct way; check the routes and filters towards phones";

// One of a service's ports, in one family.
struct Door {
  uint16_t port = 0;
  bool ipv6 = false;
  uint32_t called = 0;  // As in Flow.
  Protocol protocol = Protocol::tcp;

  [[nodiscard]] ServicePort service_port() const { return {port, protocol}; }
  [[nodiscard]] const Address& address_in(const Service& service) const { return ipv6 ? service.ipv6 : service.ipv4; }
  friend bool operator==(Door, Door) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.port);
    field(2, self.ipv6);
    field.fixed(3, self.called);
    field(160, self.protocol);
  }
};

[[nodiscard]] std::vector<Door> doors_of(const Service& service);

struct Ailment {
  Door door;
  Ill ill = Ill::no_listener;

  friend bool operator==(Ailment, Ailment) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.door);
    field(2, self.ill);
  }
};

// Such as "IPv6 port 1883: no server listens".
[[nodiscard]] std::string to_string(const Ailment& ailment);

template <>
struct tagged::Tags<Sealing> {
  static void fields(auto& self, auto& field) {
    field.fixed(1, self.life);
    field(2, self.period);
  }
};

// A part of a gate's answer to a poll.
struct Checkup {
  std::string release;
  std::vector<Ailment> ailments;
  Sealing sealing;

  static void fields(auto& self, auto& field) {
    field(1, self.release);
    field(2, self.ailments);
    field(3, self.sealing);
  }
};

// A door that a change would give to a gate's pool. A controller asks the gate whether a server is ready there.
struct ReadinessProbe {
  static constexpr size_t max_asked = 2 * Service::max_ports;

  Address address;
  uint16_t port = 0;
  Protocol protocol = Protocol::tcp;

  friend bool operator==(const ReadinessProbe&, const ReadinessProbe&) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.address);
    field(2, self.port);
    field(160, self.protocol);
  }
};

// How a backend's servers keep up with new connections.
struct Intake {
  // While a queue stands, the rate at which it is being served. Otherwise the best rate of the last second.
  uint32_t per_second = 0;
  uint16_t queue_ms = 0;  // Zero unless one stands.

  friend bool operator==(Intake, Intake) = default;

  static void fields(auto& self, auto& field) {
    field(1, self.per_second);
    field(2, self.queue_ms);
  }
};

// An heir holds the list of a gate that it no longer hears.
struct SilentList {
  Ipv4 gate;
  uint32_t untold = 0;         // Clients in the heir's own half that have yet to be sent a reset.
  bool needs_removal = false;  // It has resets left to send, and only a removal allows them.

  static void fields(auto& self, auto& field) {
    field(1, self.gate);
    field(2, self.untold);
    field(3, self.needs_removal);
  }
};

// A gate has sent keepalives to a sample of its clients, to see how many of their packets still arrive.
struct ClientSample {
  uint16_t asked = 0;
  uint16_t answered = 0;

  static void fields(auto& self, auto& field) {
    field(1, self.asked);
    field(2, self.answered);
  }
};

// The part of a gate's answer that only controllers get.
struct GateFindings {
  static constexpr size_t max_list_senders = 16;
  static constexpr size_t max_silent_lists = 32;

  uint32_t looks = 0;              // How often this process has examined its servers. It wraps.
  uint32_t unready = 0;            // A bit for each of the poll's readiness probes that found no server.
  std::vector<Ipv4> list_senders;  // Gates whose lists it holds, and which it still hears.
  uint32_t spared = 0;             // Connections at doors that take no new ones, which a rebalance leaves alone.
  bool holds_drain = false;  // Its drain is older than its programs, and closes nothing until it is asked for again.
  bool is_on_trial = false;  // A door may have a fault that it has had no time to find.
  std::vector<SilentList> silent_lists;
  std::optional<ClientSample> sample;  // If one has just been taken.

  static void fields(auto& self, auto& field) {
    field(1, self.looks);
    field(2, self.unready);
    field(3, self.list_senders, max_list_senders);
    field(4, self.spared);
    field(5, self.holds_drain);
    field(6, self.is_on_trial);
    field(110, self.silent_lists, max_silent_lists);
    field(111, self.sample);
  }
};

// A controller tells the others which doors a backend has served: when it sees a new one, and while it has a fault.
struct ServedDoors {
  static constexpr size_t max_doors = 60;
  static constexpr size_t max_doors_with_udp = 52;

  struct Entry {
    Door door;
    uint32_t served_s_ago = 0;

    static void fields(auto& self, auto& field) {
      field(1, self.door);
      field(2, self.served_s_ago);
    }
  };

  Ipv4 backend;
  std::vector<Entry> doors;

  static void fields(auto& self, auto& field) {
    field(1, self.backend);
    field(2, self.doors);
  }
};

}  // namespace hover
