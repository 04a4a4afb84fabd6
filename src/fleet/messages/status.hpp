// What nodes tell each other of themselves and of the fleet.
#pragma once

#include "fleet/base/role.hpp"
#include "fleet/messages/checkup.hpp"
#include "fleet/messages/fitness.hpp"
#include "fleet/messages/fleet_time.hpp"
#include "fleet/messages/path_messages.hpp"
#include "fleet/records/load_weights.hpp"

namespace hover {

// Totals since a balancer started.
struct BalancerLoad {
  uint64_t forwarded = 0;
  uint64_t dropped = 0;
  uint64_t lookups = 0;
  uint64_t claims = 0;  // Held now.
  uint16_t silent_backends = 0;
  uint16_t detoured_backends = 0;

  static void fields(auto& self, auto& field) {
    field(1, self.forwarded);
    field(2, self.dropped);
    field(3, self.lookups);
    field(4, self.claims);
    field(5, self.silent_backends);
    field(6, self.detoured_backends);
  }
};

// Balancers send this to routers, controllers and each other. A controller answers with its own, and a gate that
// nobody polls sends one to be found.
struct Greeting {
  Role role = Role::balancer;
  bool ready = false;  // A balancer wants traffic. A controller has just confirmed `version` with its store.
  Version version;
  uint64_t table_counter = 0;  // Of the set that the balancer's Maglev table was built from.
  Digest table_digest{};
  BalancerLoad load;
  bool is_stopping = false;  // A balancer that has been told to stop.
  // While a balancer lacks the blocks of `version`: the last that it has whole.
  std::optional<Version> whole_version;

  [[nodiscard]] const Version& whole() const { return whole_version ? *whole_version : version; }

  static void fields(auto& self, auto& field) {
    field(1, self.role);
    field(2, self.ready);
    field(3, self.version);
    field(4, self.table_counter);
    field(5, self.table_digest);
    field(6, self.load);
    field(7, self.is_stopping);
    field(8, self.whole_version);
  }
};

// What a balancer or a controller tells the controllers of itself, about once a second.
struct NodeReport {
  static constexpr size_t max_fault = 200;
  static constexpr size_t max_gates = 200;

  std::string release;
  std::string engine;
  std::string fault;            // Why it cannot forward, if it cannot.
  std::vector<Ipv4> data_path;  // Gates that answer it on their control port only.

  static void fields(auto& self, auto& field) {
    field(1, self.release);
    field(2, self.engine);
    field(3, self.fault);
    field(4, self.data_path);
  }
};

// For peers and controllers. Which backends the sending balancer reaches directly:
// bit i of `bits` is the backend `first + i`.
struct Reach {
  static constexpr uint32_t max_bits = 8192;
  static constexpr uint32_t peers_per_greeting = 16;  // They take turns, since a detour needs only one fresh one.

  BackendId first = {};
  Bytes bits;

  static void fields(auto& self, auto& field) {
    field(1, self.first);
    field(2, self.bits);
  }
};

// Gates whose health the sending balancer has seen change. Even with none, it says that the sender shares the watch.
struct Hints {
  static constexpr size_t max_hints = 128;
  static constexpr uint16_t out_of_reach = 0;

  struct Hint {
    BackendId gate = {};
    uint16_t state = out_of_reach;  // Or a digest of what the gate says of its health.

    static void fields(auto& self, auto& field) {
      field(1, self.gate);
      field(2, self.state);
    }
  };

  std::vector<Hint> hints;
  bool has_fault = false;  // The sender's own host loses some packets, or has yet to be tried.

  static void fields(auto& self, auto& field) {
    field(1, self.hints);
    field(2, self.has_fault);
  }
};

// A controller's list of the balancers.
struct Roll {
  static constexpr size_t max_balancers = 300;

  std::vector<Ipv4> balancers;  // That are up. Between controllers, those that have ever been.

  static void fields(auto& self, auto& field) { field(1, self.balancers); }
};

// Every part is optional and stands alone: a missing one is no news.
struct Status {
  static constexpr uint8_t type = 1;
  static constexpr bool is_divisible = true;

  std::optional<Hints> hints;
  std::optional<NodeReport> report;
  std::optional<Fitness> fitness;
  std::optional<Greeting> greeting;
  // Nothing comes to the sender's control port. It says so to its peers' data ports, and they greet it on its own.
  bool is_deaf = false;
  bool has_bfd = false;  // Only 0.5.0 sends or heeds it.
  std::vector<Reach> reach;
  std::optional<Losses> losses;  // A controller or a gate answers with `better_balancers`.
  std::optional<uint16_t> better_balancers;
  uint16_t better_with_room = 0;      // Of those, as in Betters.
  std::optional<Version> wants_roll;  // The sender's version. A controller answers with `roll`.
  std::optional<Roll> roll;
  std::optional<ServedDoors> served_doors;
  bool probes_data_port = false;          // The sender has just sent an empty status to the receiver's data port.
  std::vector<BackendId> programs_heard;  // Silent gates whose programs answer the sender's knocks.
  std::optional<SickPaths> sick_paths;    // Sent again and again while there are any.
  std::optional<WeightsPart> weights;
  bool is_starved = false;  // The sender's process is short of CPU. It says so with each greeting.
  bool has_lost_gate =
      false;  // The sender is holding SYNs back for a gate that has just fallen silent or been removed.
  std::optional<Digest> wants_time;  // A nonce. A controller answers with `time`.
  std::optional<Signed<FleetTime>> time;
  uint64_t rebalance = 0;        // Between controllers: names one that the sender runs.
  std::vector<Address> routers;  // Those that ask the sending balancer by BFD.

  static void fields(auto& self, auto& field) {
    field(1, self.hints);
    field(2, self.report);
    field(3, self.fitness);
    field(4, self.greeting);
    field(5, self.is_deaf);
    field(6, self.has_bfd);
    field(7, self.reach);
    field(8, self.losses);
    field(9, self.better_balancers);
    field(10, self.wants_roll);
    field(11, self.roll);
    field(12, self.served_doors);
    field(20, self.probes_data_port);
    field(13, self.programs_heard);
    field(25, self.sick_paths);
    field(26, self.is_starved);
    field(47, self.has_lost_gate);
    field(40, self.weights);
    field(71, self.wants_time);
    field(72, self.time);
    field.fixed(31, self.rebalance);
    field(60, self.routers);
    field(49, self.better_with_room);
  }
};

}  // namespace hover
