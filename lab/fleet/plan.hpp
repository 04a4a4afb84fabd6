#pragma once

#include <string>

#include "fleet/base/time.hpp"
#include "lab/fleet/layout.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// What a lab's processes need to know beyond the scenario. Only `machine` differs between machines.
struct Plan {
  double scale = 1;
  int routers = 1;  // on all machines together
  int machines = 1;
  int machine = 0;
  // Machines below this number hold only a balancer each. The rest share all other hosts. 0 if all machines share all.
  int balancer_machines = 0;
  // Backends are dealt out one place of the weights' cycle after another, so that no machine gets all the heavy ones.
  int weight_cycle = 1;
  int weight_cycles = 0;
  int socket_buckets = 8192;     // in each host's table of TCP connections
  bool checked = false;          // `run` checks and so needs records; `up` does not
  bool receive_threads = false;  // Each balancer's XDP program runs in kernel threads of its own.
  std::string engine = "xdp";    // the balancers'
  std::string rival;             // empty for the product

  [[nodiscard]] int machine_of(Node node) const;
  [[nodiscard]] bool is_local(Node node) const { return machine_of(node) == machine; }
  [[nodiscard]] std::vector<Node> local(std::vector<Node> nodes) const;

  // How long a router lets its work gather, and how long clients and servers do. Between machines a packet waits far
  // longer in the tunnel than this.
  [[nodiscard]] Duration routers_gathering(const TrafficPlan& traffic) const {
    return traffic.gathering_time() * (machines > 1 ? 2 : 1);
  }
  [[nodiscard]] Duration ends_gathering(const TrafficPlan& traffic) const {
    return traffic.gathering_time() * (machines > 1 ? 4 : 1);
  }

  void save(const Folder& folder) const;
  [[nodiscard]] static Plan load(const Folder& folder);
};

}  // namespace hover::lab
