#include "simulation/fleet.hpp"

namespace hover::sim {

Fleet::Fleet(World& world) : router(world), world_(world) {
  router.start(Disk::empty);
  for (const Ipv4 address : world.plan.fleet.controllers) controllers.emplace_back(world, address, store);
  for (const Ipv4 address : world.plan.fleet.balancers) balancers.emplace_back(world, address);
  for (const Ipv4 address : world.plan.backends) backends.emplace_back(world, address).boot();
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
    if (node.runs() && node.kernel()->holds_connections()) world_.changes.holds_connections(node.address());
  }
  world_.time.after(100ms, [this] { watch(); });
}

void Fleet::survey() {
  const Instant now = world_.time.now();
  Survey& survey = world_.survey;
  const std::vector<Ipv4> members = router.members();
  const bool steady = std::exchange(members_, members) == members;
  for (const Process& node : balancers) survey.in_touch.at(number_of(node.address())).observe(is_in_touch(node), now);
  for (BackendNode& node : backends) {
    survey.in_touch.at(number_of(node.address())).observe(is_in_touch(node), now);
    survey.served.at(number_of(node.address())).observe(steady && is_served(node, members), now);
  }
}

bool Fleet::is_in_touch(const Process& node) const {
  const Network& network = world_.network;
  return node.runs() && !store.flaky && std::ranges::any_of(controllers, [&](const Process& controller) {
           return controller.runs() && network.joins(controller.address(), store_address) &&
                  network.joins(controller.address(), node.address());
         });
}

bool Fleet::has_way(const BalancerNode& balancer, Ipv4 backend) const {
  const Network& network = world_.network;
  return std::ranges::any_of(balancers, [&](const BalancerNode& relay) {
    return relay.runs() && relay.balancer().ready() && network.joins(balancer.address(), relay.address()) &&
           network.joins(relay.address(), backend);
  });
}

bool Fleet::is_served(BackendNode& backend, const std::vector<Ipv4>& members) const {
  const Network& network = world_.network;
  if (!network.weather.fair() || !world_.internet.fair() || members.empty()) return false;
  if (!backend.runs() || backend.kernel()->listener != Listener::ready ||
      !network.passes(backend.address(), router_address))
    return false;
  return std::ranges::all_of(balancers, [&](const BalancerNode& node) {
    return std::ranges::count(members, node.address()) == 0 ||
           (node.runs() && network.passes(router_address, node.address()) && has_way(node, backend.address()));
  });
}

}  // namespace hover::sim
