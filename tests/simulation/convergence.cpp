#include "simulation/convergence.hpp"

namespace hover::sim {
namespace {

bool agrees(const Backend* entry, Operator::Intent intent) {
  const bool member = entry != nullptr && entry->is_member();
  if (intent.state >= BackendState::leaving && !member) return true;
  return member && entry->state == intent.state && entry->weight == intent.weight;
}

std::optional<Violation> find_lagging_node(const Fleet& fleet, const SharedSet& set) {
  uint32_t down = 0;
  for (const BackendNode& node : fleet.backends) {
    const Backend* entry = set->set.find(node.address());
    if (entry == nullptr || !entry->is_member()) continue;
    down += node.runs() ? 0 : 1;
    if (node.runs() && node.standing().version.counter < poll_for(*set, *entry).concerns) {
      return Violation(4, "{} lacks a change that concerns it", node.address());
    }
  }

  for (const BalancerNode& node : fleet.balancers) {
    const Greeting state = node.balancer().stats().greeting;
    if (state.version != set->version || state.table_counter != set->version.counter) {
      return Violation(4, "{} has set {} and not {}", node.address(), state.version.counter, set->version.counter);
    }
    if (!state.ready)
      return Violation(Violation::liveness, "{} is never ready. {}", node.address(), node.balancer().fault());
    if (state.load.silent_backends > down) {
      return Violation(Violation::liveness, "{} thinks a live backend silent", node.address());
    }
    if (state.load.detoured_backends != 0) return Violation(Violation::liveness, "{} keeps a detour", node.address());
  }
  return std::nullopt;
}

}  // namespace

std::optional<Violation> find_unrest_of_controllers(Fleet& fleet, const Operator& staff) {
  if (!staff.is_idle()) return Violation(Violation::liveness, "a change is never acknowledged");
  const SharedSet set = fleet.controllers.front().controller().set();
  if (!set) return Violation(4, "a controller has no set");
  for (const ControllerNode& node : fleet.controllers) {
    const Keeper& store = node.controller().store();
    if (store.version().epoch == 0 || store.sign({}, nullptr)->version != set->version)
      return Violation(4, "{} has another set", node.address());
  }
  return std::nullopt;
}

std::optional<Violation> find_unrest(Fleet& fleet, const Operator& staff) {
  if (auto unrest = find_unrest_of_controllers(fleet, staff)) return unrest;
  const SharedSet set = fleet.controllers.front().controller().set();
  for (size_t index = 0; index < fleet.backends.size(); ++index) {
    const Ipv4 address = fleet.backends[index].address();
    if (!agrees(set->set.find(address), staff.intents()[index])) return Violation(4, "a change to {} is lost", address);
  }
  if (set->set.settings.stamps != staff.stamps()) return Violation(4, "a switch of the stamps is lost");
  const InForce settings = in_force(set.get(), {});
  if (settings.drain_deadline != staff.deadline() ||
      settings.opening.has_port(second_port) != staff.has_second_port()) {
    return Violation(4, "a change of the settings is lost");
  }
  return find_lagging_node(fleet, set);
}

std::optional<Violation> find_odd_table(const Fleet& fleet) {
  const auto table_of = [](const BalancerNode& node) { return node.balancer().stats().greeting.table_digest; };
  for (const BalancerNode& node : fleet.balancers) {
    if (node.tables().is_by_load.get() == 0 || table_of(node) != table_of(fleet.balancers.front()))
      return Violation(5, "{} lacks the others' weights by load", node.address());
  }
  return std::nullopt;
}

void check_shares(Fleet& fleet, const Operator& staff) {
  constexpr uint32_t syns = 1 << 15;
  std::array<double, max_hosts> weights{};
  double total = 0;
  for (size_t index = 0; index < fleet.backends.size(); ++index) {
    const Operator::Intent intent = staff.intents()[index];
    if (intent.state != BackendState::active || !fleet.backends[index].runs()) continue;
    total += weights.at(number_of(fleet.backends[index].address())) = intent.weight;
  }
  if (total == 0) return;

  std::optional<uint64_t> first_choices;
  for (const BalancerNode& node : fleet.balancers) {
    std::array<double, max_hosts> placed{};
    uint64_t choices = 0;
    for (uint64_t syn = 0; syn < syns; ++syn) {
      const Ipv4 backend = place_syn(node.tables(), {syn * (UINT64_MAX / syns)}, DoorIndex{0}).next_hop;
      ++placed.at(number_of(backend));
      choices = choices * 31 + backend.value;
    }
    for (uint32_t number = 0; number < max_hosts; ++number) {
      const double due = syns * weights.at(number) / total;
      if (std::abs(placed.at(number) - due) <= 0.1 * due) continue;
      throw Violation(5, "{} sends {} SYNs to {}, whose share is {:.0f}", node.address(), placed.at(number),
                      host(number), due);
    }
    if (first_choices.value_or(choices) != choices) throw Violation(5, "{} places SYNs its own way", node.address());
    first_choices = choices;
  }
}

}  // namespace hover::sim
