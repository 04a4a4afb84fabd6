#pragma once

#include <map>
#include "fleet/fleet_config.hpp"
#include "fleet/set/endpoint.hpp"
#include "simulation/timeline.hpp"

namespace hover::sim {

// A fault put into the shells around the state machines on purpose, to show that the checker can fail.
enum class Sabotage : uint8_t {
  none,
  trusting_gate,    // Hands its kernel what it should bounce.
  deaf_gate,        // Takes every SYN, even while it drains.
  hasty_deadline,   // The fleet is told half of the drain deadline.
  lone_controller,  // A controller that is cut off from the others is told that nothing has changed.
  forgetful_boot,   // A backend loses its disk as it reboots.
  guessing,         // A balancer sends by the table what it should look up.
  slow_tables,      // A table takes four seconds to build.
  flat_weights,     // Tables ignore weights.
  eager_retries,    // A balancer that is starved sends every control message three times.
  no_orphans,       // A gate's process sends no resets.
  unspliced,        // A gate overlooks its host's firewall.
};

// What is asked for on the command line.
struct Settings {
  Duration length{};  // Of the faults. Zero is a short, dense trial; any other runs at Kestrel's pace.
  Sabotage sabotage = Sabotage::none;
  bool partition = false;   // One lasting set of cuts, in place of the faults and changes.
  bool sick_paths = false;  // The same, with links that lose only some packets.
  bool services = false;    // Two services share two pools, with lists, caps, zones and blocks.
  bool endpoints = false;
  bool moves = false;   // Servers move sockets with TCP_REPAIR.
  bool deaths = false;  // Hosts always crash, and are often removed by force.
  bool udp = false;     // Clients of QUIC and of plain UDP call too.
  bool trace = false;
};

// The kinds of trouble. Each seed turns on a random few, which finds more than all of them every time would.
enum class Trouble : uint8_t {
  balancer_crash,
  balancer_stop,
  balancer_pause,
  balancer_blackout,
  backend_crash,
  gate_crash,
  gate_pause,
  deaf_server,
  blocked_data_port,
  controller_crash,
  controller_pause,
  controller_blackout,
  flaky_store,
  cut_link,
  isolation,
  cut_from_control,
  bad_fabric,
  bad_internet,
  starvation,
  general_starvation,
  rehash,
  flood,
};

// Addresses are 10.0.0.N. An endpoint's name is chosen so that its alias has a number too.
inline constexpr uint32_t max_hosts = 32;
constexpr Ipv4 host(uint32_t number) { return {0x0a000000 | number}; }
constexpr uint32_t number_of(Ipv4 address) { return address.value % max_hosts; }
inline constexpr Ipv4 router_address = host(1);
inline constexpr Ipv4 store_address = host(2);

inline constexpr uint16_t first_port = 5222;
inline constexpr uint16_t second_port = 443;  // The operator adds and removes it.

// With --udp.
inline constexpr uint16_t quic_port = 443;
inline constexpr uint16_t plain_udp_port = first_port;

// With --services.
inline constexpr size_t default_service = 0;
inline constexpr size_t media_service = 1;
inline constexpr std::array service_names = {"default", "media"};
inline constexpr size_t service_count = service_names.size();
inline constexpr uint16_t media_port = 8443;
inline constexpr Ipv4 blockable_source = {0xc6336509};  // 198.51.101.9

// What Flow::called holds for this address. It is zero for any but the second service's own.
[[nodiscard]] uint32_t called_at(const Address& address);
[[nodiscard]] inline size_t service_of(const Flow& flow) {
  return flow.called != 0 || flow.service_port == media_port ? media_service : default_service;
}

// What one seed makes of the fleet and its day.
struct Plan {
  Plan(const Settings& settings, Dice& dice);

  Sabotage sabotage;
  FleetConfig fleet;
  FleetConfig node_file;  // The fleet.toml of balancers and gates, whose settings may be missing or wrong.
  SigningKey signing{{7}};
  NodeKeys keys;
  std::vector<Ipv4> backends;          // The last is a spare.
  std::map<Ipv4, Endpoint> endpoints;  // Those of them that are, by alias. Each one's node is a backend before it.
  Service media;                       // It may share the default service's addresses, or its port.

  Duration drain_deadline;
  Duration length;
  Duration fault_gap;  // These four are upper bounds.
  Duration longest_fault;
  Duration change_gap;
  Duration longest_silence;
  std::vector<Trouble> troubles;
  Duration least_round;  // Of a balancer's polls: none, that of 48 balancers, or that of 256.

  uint32_t clients;
  uint32_t gate_rows;  // With one, the SYN cache overflows at twelve handshakes.
  size_t notice_room;  // Further notices are lost until the gate's process reads these.
  size_t socket_room;  // Datagrams.
  bool xdp;            // Balancers forward while their process is paused or starved.
  bool firewalls;      // Every backend has a stateful one, so its gate splices.
  bool host_cookies;   // Those backends answer their gates' SYNs with cookies of their own, and keep nothing.
  bool follows_rfc_1337;
  bool gates_come_late;  // The servers answer the first SYNs themselves.
  bool middleboxes;
  bool stamps;
  bool switches_stamps;
  bool changes_settings;
  bool partition;
  bool sick_paths;
  bool deaths;
  bool has_services;
  bool moves_sockets;
  bool is_mid_upgrade;  // The fleet starts at the last release's level, and the operator finishes the upgrade.
  bool balances;        // By connections, so that weights keep changing and gates pass SYNs on.
  bool loses_store;     // At the end, the store goes back to an old or empty disk.
  bool has_udp;

 private:
  void draw_services(Dice& dice);
  void draw_endpoints(Dice& dice);
};

}  // namespace hover::sim
