#include "simulation/faults.hpp"

namespace hover::sim {

void Faults::start() {
  if (world_.plan.troubles.empty()) return;
  world_.time.after(world_.dice.spell(2 * world_.plan.fault_gap), [this] {
    if (stopped_) return;
    inflict(world_.dice.pick(world_.plan.troubles));
    ++world_.tally["faults"];
    fleet_.survey();
    start();
  });
}

void Faults::stop() {
  stopped_ = true;
  while (!standing_.empty()) undo(standing_.begin()->first);
}

void Faults::inflict(Trouble trouble) {
  Dice& dice = world_.dice;
  BalancerNode& balancer = dice.pick(fleet_.balancers);
  BackendNode& backend = dice.pick(fleet_.backends);
  ControllerNode& controller = dice.pick(fleet_.controllers);
  const Disk disk = any_disk();
  const std::vector<Ipv4> hosts = all_hosts();
  const Ipv4 anyone = dice.pick(hosts);
  switch (trouble) {
    case Trouble::balancer_crash:
      return crash(balancer, disk);
    case Trouble::balancer_stop:
      return stop_gracefully(balancer);
    case Trouble::balancer_pause:
      return pause(balancer);
    case Trouble::balancer_blackout:
      for (Process& node : fleet_.balancers) crash(node, disk);
      return;
    case Trouble::backend_crash:
      return crash_host(backend);
    case Trouble::gate_crash:
      return crash(backend, disk);
    case Trouble::gate_pause:
      return pause(backend);
    case Trouble::deaf_server:
      return deafen(backend);
    case Trouble::blocked_data_port:
      world_.time.trace("the data port of {} is blocked", backend.address());
      return raise(backend.node().data_port_blocked);
    case Trouble::controller_crash:
      return crash(controller, disk);
    case Trouble::controller_pause:
      return pause(controller);
    case Trouble::controller_blackout:
      for (Process& node : fleet_.controllers) crash(node, disk);
      return;
    case Trouble::flaky_store:
      return raise(fleet_.store.flaky);
    case Trouble::cut_link:
      return cut(balancer.address(), {dice.chance(0.6) ? backend.address() : anyone});
    case Trouble::isolation:
      return cut(anyone, hosts);
    case Trouble::cut_from_control:
      // Controllers that hear each other are a true quorum even without etcd, so that sabotage would change nothing.
      if (world_.plan.sabotage == Sabotage::lone_controller) {
        for (const Ipv4 one : world_.plan.fleet.controllers) cut(one, world_.plan.fleet.controllers);
        return;
      }
      return cut(dice.one_of({balancer.address(), backend.address(), store_address}), world_.plan.fleet.controllers);
    case Trouble::bad_fabric:
      return spoil(world_.network.weather, 200ms);
    case Trouble::bad_internet:
      return spoil(world_.internet, 2s);
    case Trouble::starvation:
      return starve(*dice.one_of<Process*>({&balancer, &backend, &controller}), any_cost());
    case Trouble::general_starvation:
      return dice.chance(0.6) ? starve_all(fleet_.balancers) : starve_all(fleet_.backends);
    case Trouble::rehash:
      return fleet_.router.rehash();
    case Trouble::flood:
      return flood();
  }
}

void Faults::undo_later(Action undo) {
  standing_.emplace(++faults_, std::move(undo));
  world_.time.after(world_.dice.spell(world_.plan.longest_fault), [this, fault = faults_] { this->undo(fault); });
}

void Faults::undo(uint64_t fault) {
  if (const auto standing = standing_.extract(fault)) standing.mapped()();
  fleet_.survey();
}

void Faults::crash(Process& node, Disk disk) {
  if (!node.runs()) return;
  for (Process* part : node.parts()) part->kill();
  undo_later([&node, disk] {
    for (Process* part : node.parts()) part->start(disk);
  });
}

void Faults::pause(Process& node) {
  if (!node.runs()) return;
  std::ranges::for_each(node.parts(), &Process::pause);
  undo_later([&node] { std::ranges::for_each(node.parts(), &Process::resume); });
}

void Faults::starve(Process& node, Duration cost) {
  if (node.is_starved()) return;
  for (Process* part : node.parts()) part->set_cost(cost);
  undo_later([&node] {
    for (Process* part : node.parts()) part->set_cost(Process::usual_cost);
  });
}

void Faults::stop_gracefully(BalancerNode& node) {
  if (!node.runs()) return;
  node.withdraw();
  undo_later([this, &node] {
    if (!node.is_up()) return;
    node.kill();
    fleet_.survey();
    node.start(Disk::kept);
  });
}

void Faults::crash_host(BackendNode& node) {
  if (!node.runs()) return;
  for (BackendNode* backend : node.neighbours()) {
    world_.calls.crashed(backend->address());
    backend->power_off();
  }
  undo_later([&node] { std::ranges::for_each(node.neighbours(), &BackendNode::boot); });
}

void Faults::deafen(BackendNode& node) {
  if (node.kernel() == nullptr) return;
  world_.time.trace("the server of {} stops accepting", node.address());
  node.kernel()->listener = world_.dice.one_of({Listener::none, Listener::full});
  undo_later([&node] {
    if (node.kernel() != nullptr) node.kernel()->listener = Listener::ready;
  });
}

// Loses what `one` sends to the others, or what they send to it, or both.
void Faults::cut(Ipv4 one, const std::vector<Ipv4>& others) {
  const uint64_t way = world_.dice.below(3);
  std::vector<std::pair<Ipv4, Ipv4>> links;
  for (const Ipv4 other : others) {
    if (other != one && way != 0) links.emplace_back(one, other);
    if (other != one && way != 1) links.emplace_back(other, one);
  }
  for (const auto& [from, to] : links) {
    world_.time.trace("the link from {} to {} is cut", from, to);
    world_.network.cut(from, to);
  }
  undo_later([this, links] {
    for (const auto& [from, to] : links) {
      world_.time.trace("the link from {} to {} is healed", from, to);
      world_.network.heal(from, to);
    }
  });
}

void Faults::spoil(Weather& weather, Duration most_jitter) {
  if (!weather.fair()) return;
  Dice& dice = world_.dice;
  weather = {dice.one_of({0.01, 0.1, 0.25}), dice.one_of({0.0, 0.2}), dice.spell(most_jitter)};
  world_.time.trace("the {} loses {} of its packets", &weather == &world_.internet ? "internet" : "fabric",
                    weather.loss);
  undo_later([this, &weather] {
    world_.time.trace("the weather clears");
    weather = {};
  });
}

void Faults::flood() {
  constexpr int fakes = 60;
  const uint8_t flags = world_.dice.one_of({tcp::syn, tcp::ack, tcp::rst});
  world_.time.trace("a flood with flags {:02x} begins", flags);
  for (int sent = 0; sent < fakes; ++sent) {
    world_.time.after(world_.dice.spell(2s), [this, flags] { fleet_.router.forge(flags); });
  }
  if (flags == tcp::syn) return;
  for (BalancerNode& node : fleet_.balancers) raise(node.flooded);
}

void Faults::raise(bool& flag) {
  if (!std::exchange(flag, true)) undo_later([&flag] { flag = false; });
}

std::vector<Ipv4> Faults::all_hosts() const {
  const Plan& plan = world_.plan;
  std::vector<Ipv4> hosts = {router_address, store_address};
  for (const auto* kind : {&plan.fleet.controllers, &plan.fleet.balancers, &plan.backends}) {
    hosts.insert(hosts.end(), kind->begin(), kind->end());
  }
  return hosts;
}

}  // namespace hover::sim
