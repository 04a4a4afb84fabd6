#include "simulation/partition.hpp"

namespace hover::sim {
namespace {

constexpr Duration cut_time = 25s;
constexpr Duration longest_wait = 10s;
constexpr Duration step = 100ms;

class Partition {
 public:
  Partition(World& world, Fleet& fleet)
      : world_(world),
        fleet_(fleet),
        network_(world.network),
        balancers_(world.plan.fleet.balancers),
        gates_(world.plan.backends.begin(), world.plan.backends.end() - 1) {}

  void run() {
    cut_at_random();
    fleet_.survey();
    std::vector<Ipv4> owed;
    std::ranges::copy_if(gates_, std::back_inserter(owed), [&](Ipv4 gate) { return is_owed(gate); });
    for (Duration passed{}; passed < cut_time; passed += step) {
      world_.time.run_for(step);
      for (const Client& client : fleet_.router.clients()) check(client, owed);
    }
    for (const auto& [from, to] : cuts_) network_.heal(from, to);
    fleet_.survey();
  }

 private:
  // Half of the seeds spare all links but one balancer's.
  void cut_at_random() {
    Dice& dice = world_.dice;
    const bool has_victim = dice.chance(0.5);
    const double share = has_victim ? dice.one_of({0.4, 0.8}) : dice.one_of({0.1, 0.3, 0.5});
    const std::vector<Ipv4>& controllers = world_.plan.fleet.controllers;
    const auto cut_some = [&](Ipv4 one, const std::vector<Ipv4>& others) {
      for (const Ipv4 other : others) {
        if (other != one && dice.chance(share)) cut(one, other, dice.below(3));
      }
    };
    for (const Ipv4 balancer : balancers_) {
      if (dice.chance(0.1)) cut(balancer, router_address, both_ways);
      if (has_victim && balancer != balancers_.front()) continue;
      for (const auto* others : {&balancers_, &gates_, &controllers}) cut_some(balancer, *others);
    }
    for (const Ipv4 controller : controllers) cut_some(controller, gates_);
    if (dice.chance(0.5)) cut_replies(gates_.front());
  }

  // Only if some balancer can relay them, and every balancer can return the probes that show it.
  void cut_replies(Ipv4 gate) {
    const auto can_relay = [&](Ipv4 one) { return is_routed(one) && network_.joins(one, gate); };
    const auto loses_probes = [&](Ipv4 one) { return is_routed(one) && !has_way(one, gate); };
    if (std::ranges::any_of(balancers_, can_relay) && std::ranges::none_of(balancers_, loses_probes))
      cut_one_way(gate, router_address);
  }

  void cut(Ipv4 one, Ipv4 other, uint64_t way) {
    if (way != 0) cut_one_way(one, other);
    if (way != 1) cut_one_way(other, one);
  }

  void cut_one_way(Ipv4 from, Ipv4 to) {
    world_.time.trace("the link from {} to {} is cut", from, to);
    network_.cut(from, to);
    cuts_.emplace_back(from, to);
  }

  [[nodiscard]] bool is_routed(Ipv4 balancer) const { return network_.joins(balancer, router_address); }

  [[nodiscard]] bool has_way(Ipv4 balancer, Ipv4 gate) const {
    return std::ranges::any_of(
        balancers_, [&](Ipv4 relay) { return network_.joins(balancer, relay) && network_.joins(relay, gate); });
  }

  [[nodiscard]] bool is_whole(Ipv4 balancer) const {
    return is_routed(balancer) && std::ranges::all_of(gates_, [&](Ipv4 gate) { return has_way(balancer, gate); });
  }

  // From themselves, or from one controller or gate.
  [[nodiscard]] bool hears_of_a_whole_one(Ipv4 balancer) const {
    const auto one_reaches = [&](Ipv4 listener) {
      const auto tells = [&](Ipv4 other) { return is_whole(other) && network_.passes(other, listener); };
      return std::ranges::any_of(balancers_, tells);
    };
    const auto tells_it = [&](Ipv4 node) { return network_.joins(balancer, node) && one_reaches(node); };
    return one_reaches(balancer) || std::ranges::any_of(world_.plan.fleet.controllers, tells_it) ||
           std::ranges::any_of(gates_, tells_it);
  }

  [[nodiscard]] bool is_owed(Ipv4 gate) {
    const auto carries = [&](Ipv4 balancer) { return is_routed(balancer) && has_way(balancer, gate); };
    const auto loses = [&](Ipv4 balancer) { return is_routed(balancer) && !has_way(balancer, gate); };
    if (std::ranges::none_of(balancers_, carries)) return false;
    const bool owed =
        std::ranges::all_of(balancers_, [&](Ipv4 one) { return !loses(one) || hears_of_a_whole_one(one); });
    ++world_.tally[!owed ? "backends that a balancer lacks and has no grounds to yield for"
                   : std::ranges::any_of(balancers_, loses) ? "backends that a balancer must yield for"
                                                            : "backends to which every routed balancer has a way"];
    return owed;
  }

  // A balancer with no grounds to yield may lose a client's packets. The wait counts from when the router last sent the
  // client to such a one. A client that no backend has accepted yet may be meant for any.
  void check(const Client& client, const std::vector<Ipv4>& owed) {
    const Ipv4 balancer = fleet_.router.next_hop(client.flow());
    const Ipv4 backend = world_.calls.backend_of(client.tag());
    const bool is_held = backend && world_.calls.promised(client.tag());
    const auto is_out_of_reach = [&](Ipv4 gate) {
      return (!is_held || gate == backend) && std::ranges::count(owed, gate) == 0 &&
             !(balancer && is_routed(balancer) && has_way(balancer, gate));
    };
    Instant& excused_at = excused_at_[client.tag()];
    if (std::ranges::any_of(gates_, is_out_of_reach)) excused_at = world_.time.now();
    if (std::min(client.waited(), world_.time.now() - excused_at) > longest_wait)
      throw Violation(1, "call {} has waited over 10 s", client.tag());
  }

  static constexpr uint64_t both_ways = 2;

  World& world_;
  Fleet& fleet_;
  Network& network_;
  const std::vector<Ipv4>& balancers_;
  const std::vector<Ipv4> gates_;
  std::vector<std::pair<Ipv4, Ipv4>> cuts_;
  std::map<Tag, Instant> excused_at_;
};

}  // namespace

void run_partition(World& world, Fleet& fleet) { Partition(world, fleet).run(); }

}  // namespace hover::sim
