// What one controller knows of the fleet at one moment: plain values, to be shown on another thread.
#pragma once

#include <optional>

#include "fleet/messages.hpp"
#include "fleet/time.hpp"

namespace hover {

enum class GateHealth : uint8_t { unknown, up, not_listening, silent, ailing };

struct BackendView {
  Backend backend;
  GateHealth health = GateHealth::unknown;
  std::optional<GateStatus> status;    // The gate's last answer.
  std::optional<Duration> drain_left;  // If the gate has confirmed the drain.
  bool drained = false;                // It has, and holds nothing.
  Duration deadline{};                 // Of its drain, from the start.
  std::string release;                 // Empty until the gate has said.
  std::vector<Ailment> ailments;
  bool serving = false;  // It is active and up, and its gate has said since it became so that it takes connections.
  bool is_held = false;  // Its drain or removal turned up late, and resets nothing until someone asks again.
  bool has_contested_id = false;  // Its gate keeps a former id, which its connections carry.
  MemberTerms terms;
  // It is active, but has only just come, or failed, or begun to count its connections. It may serve in a moment.
  bool is_in_doubt = false;
  bool is_heard_elsewhere = false;  // It has long been silent here, and yet balancers reach it.

  [[nodiscard]] bool is_unhealthy() const { return health != GateHealth::up && health != GateHealth::unknown; }
};

// A balancer or another controller.
struct NodeView {
  Ipv4 address;
  bool up = false;
  std::optional<Greeting> greeting;  // Its last. What follows means nothing without one.
  NodeReport report;
  bool is_passed_over = false;  // It wants traffic, but the routers send only to others.
  Duration silent_for{};
  uint64_t lag = 0;     // Versions that it is behind.
  Duration lag_time{};  // How long it has lacked the oldest of them.
  double forwarded_per_s = 0;
  double dropped_per_s = 0;
  double lookups_per_s = 0;
  SickPaths sick_paths;
};

struct DoorView {
  Door door;
  size_t serving = 0;  // Active backends that are known to.
};

struct FleetView {
  SharedSet set;  // Null if there is none yet.
  std::vector<BackendView> backends;
  std::vector<NodeView> balancers;
  std::vector<NodeView> controllers;
  bool tables_agree = false;
  std::vector<DoorView> doors;              // The default service's.
  std::vector<std::string> refused_copies;  // A sentence about each that was lately offered, and is too old.
  SharedServices services = std::make_shared<Services>();

  // Under balancing by load, how many backends that serve report none.
  [[nodiscard]] size_t loads_missing() const {
    if (set->policy.balance != Balance::load) return 0;
    return std::ranges::count_if(
        backends, [](const BackendView& one) { return one.serving && one.status && one.status->load == 0; });
  }

  // Whether every backend that would take new connections is at its cap.
  [[nodiscard]] bool is_full() const {
    bool any_is_full = false;
    for (const BackendView& one : backends) {
      if (!one.status || !one.status->accepting || one.health == GateHealth::silent) continue;
      if (!one.status->is_full) return false;
      any_is_full = true;
    }
    return any_is_full;
  }

  // Whether drains that turned up late have left no backend active.
  [[nodiscard]] bool is_emptied_by_join() const {
    const auto is_active = [](const BackendView& one) { return one.backend.state == BackendState::active; };
    return std::ranges::any_of(backends, &BackendView::is_held) && std::ranges::none_of(backends, is_active);
  }
};

}  // namespace hover
