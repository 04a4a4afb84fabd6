#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <queue>

#include "lab/fleet/light_link.hpp"
#include "lab/fleet/role.hpp"
#include "lab/scenario/random.hpp"
#include "lab/traffic/light_tcp.hpp"

namespace hover::lab {

// What the kernel does for a crowd of real clients, for a crowd of light ones: it keeps their connections and timers,
// checks checksums, and resets what belongs to no connection. Make it in the router's namespace.
class LightStack {
 public:
  // Gets the `owner` of a connection that has news. It may call any method but poll().
  using Listener = std::function<void(size_t owner, const LightTcp::News&)>;

  LightStack(const RoleSetup& role, int worker, const ServicePlan& services, Listener listener);

  [[nodiscard]] bool is_taken(FlowId flow) const { return connections_.contains(flow); }
  void dial(FlowId flow, Handset handset, size_t owner);
  void send(FlowId flow, std::string_view bytes);
  // Sends a FIN, nothing or a RST, as the ending asks. The owner hears no more of the connection.
  void close(FlowId flow, Ending ending);

  // Takes what has arrived, runs the timers and sends. Returns how many packets have left since the last call.
  int64_t poll();
  [[nodiscard]] uint32_t drops() const { return link_.drops(); }

 private:
  struct Connection {
    LightTcp tcp;
    std::optional<uint32_t> owner;
    Micros alarm = end_of_time;  // Its one entry in alarms_ that counts.
  };
  using Alarm = std::pair<Micros, FlowId>;

  [[nodiscard]] Micros now() const { return micros(role_.clock.now()); }
  void take(ByteView bytes);
  void follow_up(FlowId flow, Connection& connection, const LightTcp::News& news = {});
  void emit(FlowId flow);

  const RoleSetup& role_;
  const ServicePlan& services_;
  Listener listener_;
  LightLink link_;
  Random random_;
  absl::flat_hash_map<FlowId, Connection> connections_;
  std::priority_queue<Alarm, std::vector<Alarm>, std::greater<>> alarms_;
  LightTcp::Output output_;
  int64_t sent_ = 0;
};

}  // namespace hover::lab
