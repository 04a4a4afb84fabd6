#include "simulation/convergence.hpp"

#include <fmt/ranges.h>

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

std::optional<Violation> find_lost_service_change(const World& world, const SignedSet& set) {
  const ServiceChecker& asked = world.services;
  for (const Backend& backend : set.set.backends) {
    if (!backend.is_member()) continue;
    MemberTerms terms = set.terms_of(backend.id);
    terms.spread_s = 0;
    if (terms != asked.terms.at(number_of(backend.address)).latest())
      return Violation(4, "the pool, zone or cap of {} is lost", backend.address);
  }
  for (size_t service = 0; service < service_count; ++service) {
    const bool is_removed = service == media_service && asked.media_removal.latest();
    const bool is_open = service < set.services->size() && set.services->at(service).stage == ServiceStage::open;
    if (is_open == is_removed ||
        (is_open && set.services->at(service).listeners.at(0).split != asked.splits.at(service).latest()))
      return Violation(4, "a change to {} is lost", service_names.at(service));
  }
  if ((build_ranges(set.copy->records, 0).blocked != 0) != asked.is_blocked.latest())
    return Violation(4, "a change of the blocks is lost");
  return std::nullopt;
}

// Each pool that has a backend up gets its parts of the split, and shares them by weight. All are zero if none has.
std::array<double, max_hosts> shares_due(size_t service, const World& world, const Fleet& fleet,
                                         const Operator& staff) {
  std::array<double, max_hosts> due{};
  double parts = 0;
  for (const PoolShare& share : world.services.splits.at(service).latest()) {
    std::map<uint32_t, double> weights;
    double total = 0;
    for (size_t index = 0; index < fleet.backends.size(); ++index) {
      const Operator::Intent intent = staff.intents()[index];
      const uint32_t number = number_of(fleet.backends[index].address());
      const bool is_in_pool = world.services.terms.at(number).latest().pool == share.pool;
      if (is_in_pool && intent.state == BackendState::active && fleet.backends[index].runs())
        total += weights[number] = intent.weight;
    }
    for (const auto& [number, weight] : weights) parts += due.at(number) = share.parts * weight / total;
  }
  for (double& one : due) one = parts != 0 ? one / parts : 0;
  return due;
}

void check_shares_of(size_t service, const World& world, const Fleet& fleet, const Operator& staff) {
  // A share of 10% may be split among up to six backends.
  const uint32_t syns = world.plan.has_services ? 1 << 18 : 1 << 15;
  const std::array<double, max_hosts> shares = shares_due(service, world, fleet, staff);
  if (std::ranges::max(shares) == 0) return;
  const Service& doors = service == media_service ? world.plan.media : world.plan.fleet.service;
  const Flow flow{Address::of(blockable_source), 0, doors.ports[0], called_at(doors.ipv4)};

  const std::vector<Backend>& members = fleet.controllers.front().controller().set()->set.backends;
  std::optional<uint64_t> first_choices;
  for (const BalancerNode& node : fleet.balancers) {
    std::array<double, max_hosts> placed{};
    uint64_t choices = 0;
    for (uint64_t syn = 0; syn < syns; ++syn) {
      const FlowHash hash{syn * (UINT64_MAX / syns)};
      const Verdict verdict = place_syn(node.tables(), hash, node.tables().destination_of(flow, hash).door);
      const Ipv4 backend = verdict.next_hop ? members.at(index_of(verdict.label.backend)).address : Ipv4{};
      ++placed.at(number_of(backend));
      choices = choices * 31 + backend.value;
    }
    world.time.trace("{} places SYNs for {}, by host: {}", node.address(), service_names.at(service),
                     fmt::join(placed, " "));
    for (uint32_t number = 0; number < max_hosts; ++number) {
      const double due = syns * shares.at(number);
      if (std::abs(placed.at(number) - due) <= 0.1 * due) continue;
      throw Violation(5, "{} sends {} SYNs to {}, whose share is {:.0f}", node.address(), placed.at(number),
                      host(number), due);
    }
    if (first_choices.value_or(choices) != choices) throw Violation(5, "{} places SYNs its own way", node.address());
    first_choices = choices;
  }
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

std::optional<Violation> find_unrest(const World& world, Fleet& fleet, const Operator& staff) {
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
  if (auto lost = world.plan.has_services ? find_lost_service_change(world, *set) : std::nullopt) return lost;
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

void check_shares(const World& world, Fleet& fleet, const Operator& staff) {
  check_shares_of(default_service, world, fleet, staff);
  if (world.plan.has_services) check_shares_of(media_service, world, fleet, staff);
}

}  // namespace hover::sim
