#pragma once

#include <future>

#include "daemon/alarm.hpp"
#include "daemon/gate/claims/former_claims.hpp"
#include "daemon/gate/claims/living_flows.hpp"
#include "daemon/gate/folder.hpp"
#include "daemon/gate/host/buffer_floor.hpp"
#include "daemon/gate/host/linux_host.hpp"
#include "daemon/gate/host/merger.hpp"
#include "daemon/gate/host/repair_thread.hpp"
#include "daemon/gate/server/drain_hook.hpp"
#include "daemon/gate/server/ready_check.hpp"
#include "gate/gate.hpp"
#include "os/net/firewall_watch.hpp"

namespace hover {

// One backend's gate at work on Linux: the host's own, or an endpoint's. It has the state machine, and the threads and
// files that serve it. Every call must be made in the backend's network namespace.
//
// Make it, start() it, and have set_up() done on another thread, with stand_by() meanwhile. Then call serve(), and
// turn() after every message or ring, and whenever tick_at() has come.
class LinuxBackend {
 public:
  struct Context {
    const NodeOptions& options;
    GatePrograms& programs;
    bool succeeds_a_gate = false;
    const Doorbell& bell;             // It is rung when a thread has finished some work.
    std::string name;                 // For people.
    std::function<void()> mend_door;  // An endpoint's, for when its setup has a fault.
  };

  // It leaves the namespace as it is.
  explicit LinuxBackend(Context context);

  // From here on it keeps up the tables of an earlier gate. An endpoint's gate is made from its `node`'s.
  void start(const NodeKeys& keys, uint64_t machine);
  void start(Gate& node, Ipv4 alias, uint64_t machine);
  // A balancer that lacks this gate's claims would not ask it until the first socket dump.
  void hurry_socket_dump();
  // Call it once the host's programs are loaded. They then hold what the next process needs.
  void leave_keepsakes();

  // It waits dozens of times for the kernel's network lock.
  [[nodiscard]] std::future<HostSetup::Outcome> set_up();
  // Invites no new clients.
  void stand_by(Instant now);
  void serve(const HostSetup::Outcome& outcome);
  // Each takes a URL, or nothing. Throws Error if it is neither.
  void call_server_at(const std::string& ready_check, const std::string& on_drain);

  // Call it before the gate says that it has taken a change.
  void follow_drain(Instant now);
  // An endpoint's set is on its node's disk, so it is told whether that is being written.
  void turn(Instant now, bool is_node_storing = false);
  void tick_early() { tick_at_ = Instant::min(); }

  [[nodiscard]] Instant tick_at() const { return tick_at_; }
  [[nodiscard]] bool has_socket_dump() const { return has_socket_dump_; }
  [[nodiscard]] bool is_storing() const { return folder_.is_writing("standing"); }
  [[nodiscard]] Gate& gate() { return *gate_; }
  [[nodiscard]] HostSetup& host_setup() { return host_setup_; }

  // What was asked is asked again.
  void survive(auto work) {
    try {
      work();
    } catch (const std::exception& error) {
      loop_alarm_.set(error.what());
      quiet_at_ = now() + host_check_interval;
    }
  }

 private:
  static constexpr Duration host_check_interval = 500ms;

  [[nodiscard]] Gate::Identity identity(Ipv4 address, uint64_t machine) const;
  [[nodiscard]] Alarm alarm(std::string_view all_clear) const;
  Families mend(const HostSetup::Plan& plan);
  void check_firewall();
  void check_host_options();
  void tick(Instant time);
  void store_claims(Instant time);
  void begin_socket_dump();
  void finish_socket_dump();
  void correct_living_flows(const SocketDump& socket_dump);

  Context context_;
  const NodeOptions& options_ = context_.options;
  GatePrograms& programs_ = context_.programs;
  GateFolder folder_{options_.state_dir, {"standing", "opened", "seals"}};
  FormerClaims former_claims_;
  HostSetup host_setup_{options_, programs_};
  Merger merger_{programs_};
  BufferFloor buffer_floor_{programs_};
  FirewallWatch firewall_;
  LinuxHost host_{programs_, host_setup_};
  std::optional<Gate> gate_;
  Alarm host_setup_alarm_ = alarm("the host is set up for the gate again");
  Alarm routes_alarm_ = alarm("the host's routes can be listed again");
  Alarm merger_alarm_ = alarm("uploads are merged again");
  Alarm health_alarm_ = alarm("every port is served");
  Alarm relay_alarm_ = alarm("replies leave directly again");
  Alarm options_alarm_ = alarm("the host's settings can be read again");
  Alarm loop_alarm_ = alarm("the kernel answers again");
  Alarm living_alarm_ = alarm("the list of living connections is kept again");
  std::optional<ReadyCheck> ready_check_;
  std::optional<DrainHook> drain_hook_;
  Instant tick_at_ = now();
  Instant check_host_at_;
  Instant quiet_at_;
  LivingFlows living_flows_{programs_};
  std::atomic<bool> has_socket_dump_ = false;
  std::future<SocketDump> socket_dump_;
  std::atomic<bool> is_correcting_ = false;
  std::jthread corrector_;
  std::optional<RepairThread> repair_thread_;
};

}  // namespace hover
