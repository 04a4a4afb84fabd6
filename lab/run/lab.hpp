#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "lab/fleet/hosts.hpp"
#include "lab/fleet/link_faults.hpp"
#include "lab/fleet/machine_link.hpp"
#include "lab/fleet/operator.hpp"
#include "lab/fleet/role_process.hpp"
#include "lab/fleet/sandbox.hpp"
#include "lab/run/machines.hpp"
#include "lab/run/options.hpp"
#include "lab/run/transfer.hpp"

namespace hover::lab {

// This machine's share of a running lab, inside its sandbox. Threads use it until the sandbox ends.
class Lab {
 public:
  Lab(Programs planned, Scenario played);

  // Returns once the whole fleet serves.
  void start(const Sandbox& sandbox, const LabOptions& options);
  // Opens the starting connections, and returns at the scenario's time 0.
  void begin();
  [[nodiscard]] auto routers() { return std::ranges::subrange(wire.begin(), wire.begin() + std::ssize(clients)); }
  // Says a line of role.hpp to the routers, clients and observer.
  void tell(std::string_view line);
  // Prints what is happening, with the scenario's time.
  void say(std::string_view text) const;
  // Notes each process that has ended by itself. Throws if it was one of the lab's own.
  void look_for_crashes();
  [[nodiscard]] std::vector<std::string> crashes();

  [[nodiscard]] Instant instant_of(double scenario_s) const;
  [[nodiscard]] Nodes local(NodeKind kind) const;
  [[nodiscard]] const NetNamespace& operator_space() const { return *operator_space_; }
  // Null on a lone machine.
  [[nodiscard]] MachineLink* link() { return link_ ? &*link_ : nullptr; }

  const Programs programs;
  const Folder& folder = programs.folder;
  const Plan& plan = programs.plan;
  const Scenario scenario;
  LabClock clock;
  FactLog facts;
  Network network;
  Hosts hosts;
  LinkFaults links;
  std::optional<Machines> machines;
  std::optional<Transfers> transfers;
  std::optional<Operator> api;
  std::map<std::pair<int, bool>, NetNamespace> client_spaces;  // By router, and whether they have timestamps.
  std::deque<RoleProcess> wire;                                // Routers and the observer.
  std::deque<RoleProcess> clients;

 private:
  void build_network(const Sandbox& sandbox, const LabOptions& options);
  void start_roles();
  void start_backends(const LabOptions& options);
  void start_balancers();
  void await_or_explain(const std::function<std::optional<Node>()>& laggard, std::string_view what);
  void save_old_disks();

  std::optional<MachineLink> link_;
  const NetNamespace* operator_space_ = nullptr;
  std::optional<LabTime> zero_;
  Instant members_added_;
  std::mutex mutex_;
  std::vector<std::string> crashes_;
};

}  // namespace hover::lab
