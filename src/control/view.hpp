// What one controller knows of the fleet at one moment: plain values, to be shown on another thread.
#pragma once

#include <optional>

#include "control/health/silence_view.hpp"
#include "fleet/base/time.hpp"
#include "fleet/messages/messages.hpp"

namespace hover {

enum class GateHealth : uint8_t { unknown, up, not_listening, silent, ailing };

using SharedDoors = std::shared_ptr<const std::vector<Door>>;
[[nodiscard]] inline bool includes(const SharedDoors& doors, Door door) {
  return doors && std::ranges::count(*doors, door) > 0;
}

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
  bool is_spare = false;            // No service names its pool, so it has nothing to listen for.
  SharedDoors tried;                // Of its pool's doors, those that its gate has reported on. May be null.
  SharedEndpoint endpoint;          // Null for a host.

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
  SilenceView silence;

  // Under balancing by load, how many backends that serve report none.
  [[nodiscard]] size_t loads_missing() const {
    if (set->policy.balance != Balance::load) return 0;
    return std::ranges::count_if(
        backends, [](const BackendView& one) { return one.serving && one.status && one.status->load == 0; });
  }
};

}  // namespace hover
