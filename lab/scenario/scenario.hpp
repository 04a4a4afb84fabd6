#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "lab/scenario/node.hpp"
#include "lab/scenario/service_plan.hpp"

namespace hover::lab {

// The index in `control:leader`, which only the running lab can resolve.
inline constexpr int leader_index = -1;

inline constexpr int least_hello_ms = 10;
inline constexpr int most_hello_ms = 10'000;

enum class Action : uint8_t {
  kill,
  crash,
  stop,
  start,
  pause,
  starve,
  stall,
  partition,
  lose,
  limit,
  lag,
  add,
  drain,
  undrain,
  remove,
  weight,
  deploy,
  patch,
  rehash,
  flood,
  surge,
  rebalance,
  rebind,
};

// Whether its targets go down.
[[nodiscard]] constexpr bool shuts_down(Action action) {
  return action == Action::kill || action == Action::crash || action == Action::stop;
}

enum class DiskState : uint8_t { kept, empty, old };
enum class FloodKind : uint8_t { syn, ack, rst, initial };
enum class Ecmp : uint8_t { modulo, resilient };

// One event, with its ranges and draws already resolved. Fields that its action does not take keep their defaults.
struct Event {
  double at_s = 0;
  Action action = Action::rehash;
  std::vector<Node> targets;    // In index order.
  std::optional<double> for_s;  // Always set for a flood or a surge. Otherwise unset means until the end.
  DiskState disk = DiskState::kept;
  double cpu = 0;          // Of one core.
  std::vector<Node> from;  // A loss that names none applies to all.
  bool one_way = false;
  double share = 1;
  int over_bytes = 0;
  bool by_path = false;
  int64_t packets_per_s = 0;
  bool inbound = false;
  double delay_s = 0;
  int weight = 0;
  double percent_per_min = 0;
  double step_s = 0;
  bool replace = false;
  bool force = false;
  int spread_s = 0;
  double every_s = 0;
  FloodKind kind = FloodKind::syn;
  int64_t flows = 0;
  int64_t connections = 0;
  std::optional<int> service;  // Without one, a flood is for service 0 and a surge for all.
  uint32_t rate = 0;           // Connections a second.
};

inline constexpr int most_endpoints = 1000;

// The `[fleet]` table.
struct FleetPlan {
  int balancers = 0;
  int backends = 0;
  int spare_balancers = 0;
  int spare_backends = 0;
  std::vector<int> weights = {1};
  double drain_deadline_s = 600;
  Ecmp ecmp = Ecmp::modulo;
  int hello_ms = 100;  // The router drops a balancer that misses three.
  int zones = 0;       // Balancers, backends and controllers are dealt to them in turn.
  int endpoints = 0;   // Each backend is a node with so many, and serves nobody itself.
  bool firewall = false;
  int64_t max_connections = 0;        // Of each backend. 0 is no cap.
  std::vector<std::string> settings;  // The arguments of `hover settings`.
  ServicePlan services = ServicePlan();
  double logins_per_s = 0;  // That each server accepts from time 0. 0 is no limit.
  bool witness = false;     // The controllers can read each backend's power state.

  // The value that `settings` gives this option.
  [[nodiscard]] std::optional<std::string> setting(std::string_view option) const;
  [[nodiscard]] int weight_of(int backend) const { return weights[static_cast<size_t>(backend) % weights.size()]; }
};

// The two ends of a uniform distribution.
template <typename T>
struct Between {
  T low{};
  T high{};
};

// The `[traffic]` table.
struct TrafficPlan {
  int64_t connections = 0;  // With the next, only TCP's.
  double packets_per_s = 0;
  int64_t quic_connections = 0;
  double quic_packets_per_s = 0;
  double zipf = 0;
  double mean_lifetime_s = 0;
  Between<int> payload_bytes = {40, 400};
  double ipv6_share = 0;
  double no_timestamps_share = 0;
  double bare_keepalive_share = 0;
  double idle_share = 0;
  double vanish_share = 0;
  double light_share = 0;
  double loss = 0;
  std::optional<double> patience_s;
  Between<double> rtt_ms;
  double least_first_try = 0;
  Between<double> backoff_s;  // Before a client dials again after a failure.

  // Waking a process costs as much as a packet does. So under a heavy load, routers, clients and servers let work
  // gather for this long, which is small beside the round trip.
  [[nodiscard]] std::chrono::microseconds gathering_time() const {
    return std::chrono::microseconds(packets_per_s < 100'000 ? 0 : std::min(static_cast<int>(rtt_ms.low * 100), 2'000));
  }
};

// The `[limits]` table. Each names a row of the report.
struct Limits {
  std::optional<double> offline_ms;
  std::optional<double> after_removal_ms;
  std::optional<double> accept_wait_ms;
};

// A scenario file. The same file gives the same value on every machine.
struct Scenario {
  std::string name;
  uint64_t seed = 0;
  double duration_s = 0;
  FleetPlan fleet;
  TrafficPlan traffic;
  std::vector<Event> events;  // By time, and in file order within one instant.
  Limits limits;
};

// What `all`, `any` and a percentage choose from: the nodes that are in service, or for `start` and `add` those that
// are not.
struct Lineup {
  explicit Lineup(const FleetPlan& fleet);

  // Notes the lasting effect of an event. A node that comes back by itself stays in service.
  void apply(const Event& event);

  int balancers = 0;  // Spares included.
  int backends = 0;   // Likewise.
  int zones = 0;
  int services = 0;
  std::set<Node> down;     // Not running.
  std::set<Node> outside;  // Backends outside the set.
};

// Reads a scenario file, with connections, packet rate, floods and surges multiplied by `scale`. Throws Error.
[[nodiscard]] Scenario load_scenario(const std::filesystem::path& path, double scale = 1);

// Reads `ACTION [TARGET] [KEY=VALUE...]`, the arguments of `hover-lab do`. Throws Error.
[[nodiscard]] Event parse_event(const std::vector<std::string>& words, const Lineup& lineup, uint64_t seed);

// When a deploy drains the target at `position` in its list, in seconds after the deploy's own `at_s`.
[[nodiscard]] double deploy_offset_s(const Event& deploy, size_t position);

[[nodiscard]] std::string_view name_of(Action action);
[[nodiscard]] std::string_view name_of(FloodKind kind);

}  // namespace hover::lab
