#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lab/fleet/brakes.hpp"
#include "lab/fleet/facts.hpp"
#include "lab/fleet/network.hpp"
#include "lab/fleet/programs.hpp"

namespace hover::lab {

using Nodes = std::vector<Node>;

// Starts, kills, stops, pauses and starves this machine's balancers, backends, gates and controllers, and notes that it
// did. Whatever does not apply to a node, such as starting one that runs, passes it by. Safe to share between threads.
class Hosts {
 public:
  // Nodes as they were at one moment. What was planned then is dropped for any that has been killed or started since.
  using Marks = std::map<Node, std::uint64_t>;

  Hosts(Programs programs, Network& network, FactLog& facts)
      : programs_(std::move(programs)), network_(network), facts_(facts) {}

  void start(const Nodes& nodes, DiskState disk = DiskState::kept);
  // Unless its host goes too, a balancer leaves its program running in the kernel.
  Marks kill(const Nodes& nodes, DiskState disk = DiskState::kept, bool balancers_hosts_too = false);

  // A graceful stop has two halves: the signal, and the wait for its effect.
  Marks begin_stop(const Nodes& nodes, bool after_drain = false);
  Marks complete_stop(const Marks& stopping, DiskState disk = DiskState::kept);

  // A node that is paused twice must be resumed twice.
  Marks pause(const Nodes& nodes);
  void resume(const Marks& paused);
  // Holds each process that the nodes now have to `share` of a core, until `end`.
  void starve(const Marks& marks, double share, Instant end);

  // The backend's next start is on a new host, at a new address.
  void replace(Node backend);
  // Kills every process of the lab, to leave the machine to the checker. Any later call on another thread never
  // returns.
  void abandon();

  [[nodiscard]] Nodes unchanged(const Marks& marks);
  [[nodiscard]] Marks marks_of(const Nodes& nodes);
  [[nodiscard]] bool is_up(Node node);
  [[nodiscard]] bool server_failed(Node backend);
  [[nodiscard]] std::uint32_t address(Node node);
  // A path to the namespace of a host that is up.
  [[nodiscard]] std::string namespace_path(Node host);
  // Describes each balancer, gate or controller that has ended by itself since the last call. It is now down.
  [[nodiscard]] std::vector<std::string> collect_crashes();

 private:
  // A node. A backend's process is its server; it is up while its host is, whatever the server does.
  struct Unit {
    std::optional<Child> process;
    bool up = false;
    bool stopping = false;
    int pauses = 0;
    int generation = 0;
    std::uint64_t mark = 0;  // 0 until something first happens to it.
  };

  void launch(const Nodes& nodes);
  void halt(const Nodes& nodes);
  void await_exit(const Marks& marks, bool gates_of_backends, Duration patience);
  void change_disks(const Nodes& nodes, DiskState disk);
  void note(const Nodes& nodes, FactKind kind, ChangeKind change = ChangeKind::none);
  [[nodiscard]] std::vector<pid_t> processes_of(const Nodes& nodes);
  // Those, and the process of each gate among the nodes.
  [[nodiscard]] std::set<pid_t> processes_and_gates_of(const Nodes& nodes);
  [[nodiscard]] std::vector<FabricHost> backends_among(const Nodes& nodes);
  [[nodiscard]] Nodes those_up(Nodes nodes);
  Marks mark_anew(const Nodes& nodes);

  Programs programs_;
  Network& network_;
  FactLog& facts_;
  Brakes brakes_;
  std::recursive_mutex mutex_;
  std::map<Node, Unit> units_;
};

}  // namespace hover::lab
