#include "simulation/fleet.hpp"

namespace hover::sim {
namespace {

constexpr Duration watch_interval = 100ms;

}  // namespace

Fleet::Fleet(World& world) : router(world), world_(world) {
  router.start(Disk::empty);
  for (const Ipv4 address : world.plan.fleet.controllers) controllers.emplace_back(world, address, store);
  for (const Ipv4 address : world.plan.fleet.balancers) balancers.emplace_back(world, address);
  for (const Ipv4 address : world.plan.backends) {
    BackendNode& backend = backends.emplace_back(world, address);
    if (is_alias(address))
      backend.put_on(*std::ranges::find(backends, world.plan.endpoints.at(address).node, &Process::address));
    backend.boot();
  }
  for (Process& controller : controllers) controller.start(Disk::empty);
  for (Process& balancer : balancers) balancer.start(Disk::empty);
  watch();
}

// Tells the checkers of what no event would.
void Fleet::watch() {
  survey();
  for (const BalancerNode& node : balancers) {
    if (node.runs())
      world_.changes.forwards_by(node.address(), LiveTable::unpack(node.tables().live_table.get()).counter);
  }
  for (BackendNode& node : backends) {
    if (is_late(node) && has_way_to_quorum(node)) world_.changes.held_connections(node.address(), watch_interval);
  }
  world_.time.after(watch_interval, [this] { watch(); });
}

bool Fleet::is_late(BackendNode& node) const {
  return node.runs() && world_.changes.is_overdue(node.address()) && node.kernel()->holds_connections();
}

// Whether packets get from the router to the backend, by each balancer that it sends to, and back.
bool Fleet::has_fair_way(const BackendNode& backend, auto has_way) const {
  const Network& network = world_.network;
  if (!network.is_fair() || !world_.internet.fair() || members_.empty() || backend.node().data_port_blocked)
    return false;
  return network.passes(backend.address(), router_address) &&
         std::ranges::all_of(balancers, [&](const BalancerNode& node) {
           return std::ranges::count(members_, node.address()) == 0 ||
                  (node.keeps_up() && network.passes(router_address, node.address()) && has_way(node));
         });
}

void Fleet::survey() {
  const Instant now = world_.time.now();
  Survey& survey = world_.survey;
  const std::vector<Ipv4> members = router.members();
  const bool steady = std::exchange(members_, members) == members;
  for (const Process& node : balancers) survey.in_touch.at(number_of(node.address())).observe(is_in_touch(node), now);
  for (BackendNode& node : backends) {
    const uint32_t number = number_of(node.address());
    const auto by_any_way = [&](const BalancerNode& balancer) { return has_way(balancer, node.address()); };
    const auto directly = [&](const BalancerNode& balancer) {
      return is_in_touch(balancer) && world_.network.joins(balancer.address(), node.address());
    };
    const bool accepts = node.keeps_up() && node.kernel()->listener == Listener::ready;
    const auto reaches = [&](const BalancerNode& balancer) {
      return !balancer.is_up() || (balancer.keeps_up() && world_.network.joins(balancer.address(), node.address()));
    };
    survey.reached.at(number).observe(
        world_.network.is_fair() && !node.data_port_blocked && std::ranges::all_of(balancers, reaches), now);
    survey.keeps_up.at(number).observe(node.keeps_up(), now);
    survey.in_touch.at(number).observe(is_in_touch(node), now);
    survey.served.at(number).observe(steady && accepts && has_fair_way(node, by_any_way), now);
    survey.carried.at(number).observe(steady && node.kernel() != nullptr && has_fair_way(node, directly), now);
  }
}

bool Fleet::is_in_touch(const Process& node) const { return node.keeps_up() && meets_quorum(node); }

bool Fleet::meets_quorum(const Process& node) const {
  const Network& network = world_.network;
  return std::ranges::any_of(controllers, [&](const ControllerNode& controller) {
    return store.allows_quorum(world_, controller) && network.joins(controller.address(), node.address());
  });
}

// Directly, or by any chain of balancers.
bool Fleet::has_way_to_quorum(const Process& gate) const {
  if (!gate.keeps_up()) return false;
  std::vector<const Process*> reached = {&gate};
  for (size_t next = 0; next < reached.size(); ++next) {
    if (meets_quorum(*reached[next])) return true;
    for (const Process& node : balancers) {
      const bool linked = node.keeps_up() && world_.network.joins(node.address(), reached[next]->address());
      if (linked && std::ranges::count(reached, &node) == 0) reached.push_back(&node);
    }
  }
  return false;
}

bool Fleet::has_way(const BalancerNode& balancer, Ipv4 backend) const {
  const Network& network = world_.network;
  return std::ranges::any_of(balancers, [&](const BalancerNode& relay) {
    return relay.keeps_up() && relay.balancer().ready() && network.joins(balancer.address(), relay.address()) &&
           network.joins(relay.address(), backend);
  });
}

}  // namespace hover::sim
