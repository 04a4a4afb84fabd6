#include "control/last_server.hpp"

#include "control/door_watch.hpp"
#include "control/guards.hpp"
#include "fleet/in_force.hpp"
#include "fleet/pool_doors.hpp"
#include "fleet/text.hpp"

namespace hover {
namespace {

// A silent gate is no stand-in for one that serves. It is for another silent one: the controller may be the one cut
// off.
enum class Serves : uint8_t { no, perhaps, yes };

Serves serves(const HealthSurvey& survey, Ipv4 address, Door door) {
  const auto found = survey.backends.find(address);
  if (found == survey.backends.end() || found->second.health == GateHealth::unknown) return Serves::perhaps;
  const auto& [health, ailments] = found->second;
  // A balancer that this controller does not hear may reach one that seems cut off.
  if (health == GateHealth::silent || std::ranges::count(ailments, Ailment{door, Ill::cut_off}) > 0)
    return Serves::perhaps;
  return health == GateHealth::not_listening || ails(ailments, door) ? Serves::no : Serves::yes;
}

// One that comes with this very change is not polled, so nothing can be learnt of it by waiting.
bool may_yet_answer(const HealthSurvey& survey, const BackendSet& before, const Backend& backend) {
  const auto found = survey.backends.find(backend.address);
  const bool is_unknown = found == survey.backends.end() || found->second.health == GateHealth::unknown;
  const size_t index = index_of(backend.id);
  return is_unknown && !survey.is_final && index < before.backends.size() && before.backends[index].is_member();
}

using Backends = std::vector<const Backend*>;

absl::flat_hash_map<std::string_view, Backends> active_by_pool(const SignedSet& set) {
  absl::flat_hash_map<std::string_view, Backends> pools;
  for (const Backend& backend : set.set.backends) {
    if (backend.state == BackendState::active) pools[set.terms_of(backend.id).pool].push_back(&backend);
  }
  return pools;
}

// A door, and the pools that get its new connections.
struct Demand {
  Door door;
  std::string_view service = default_name;
  std::vector<std::string_view> pools;
};

std::vector<Demand> demands_of(const Services& services, const HealthSurvey& survey) {
  std::vector<Demand> demands;
  for (const DoorShare& part : door_shares_of(services)) {
    if (demands.empty() || demands.back().door != part.at.door) demands.push_back({part.at.door, part.service->name});
    if (part.share->parts > 0) demands.back().pools.emplace_back(part.share->pool);
  }
  if (!demands.empty()) return demands;
  for (const Door door : survey.doors) demands.push_back({.door = door, .pools = {default_name}});
  return demands;
}

class LastServerCheck {
 public:
  LastServerCheck(const SignedSet& before, const SignedSet& after, const HealthSurvey& survey)
      : set_(before.set), survey_(survey), before_(active_by_pool(before)), after_(active_by_pool(after)) {}

  void check(const Demand& demand) {
    Serves staying = Serves::no;
    Ruling ruling = Ruling::conflict;
    for (const std::string_view pool : demand.pools) {
      for (const Backend* backend : after_[pool]) {
        if (may_yet_answer(survey_, set_, *backend)) ruling = Ruling::undecided;
        staying = std::max(staying, serves(survey_, backend->address, demand.door));
        if (staying == Serves::yes) return;
      }
    }
    for (const std::string_view pool : demand.pools) {
      for (const Backend* backend : before_[pool]) {
        if (serves(survey_, backend->address, demand.door) <= staying) continue;
        const std::string of = demand.service == default_name ? "" : fmt::format(" of {}", demand.service);
        throw Refusal(ruling, Error("backends: this leaves no backend that serves {}{}, as {} does; add or undrain "
                                    "another first, or drain with force",
                                    to_string(demand.door), of, backend->address));
      }
    }
  }

 private:
  const BackendSet& set_;
  const HealthSurvey& survey_;
  absl::flat_hash_map<std::string_view, Backends> before_;
  absl::flat_hash_map<std::string_view, Backends> after_;
};

}  // namespace

// A move between pools comes with no survey, and so is refused only if it leaves no active backend at all.
void check_pools(const Change& change, const SignedSet& before, const SignedSet& after) {
  const auto names_pool = [](const Target& target) { return target.pool.has_value(); };
  const bool may_move = change.op == Op::add && (change.pool || std::ranges::any_of(change.targets, names_pool));
  if (!change.survey && !may_move) return;
  const HealthSurvey blind{.is_final = true};
  const HealthSurvey& survey = change.survey ? *change.survey : blind;
  const SharedServices services = in_force(&after, {}).services;
  LastServerCheck last(before, after, survey);
  for (const Demand& demand : demands_of(*services, survey)) last.check(demand);
}

}  // namespace hover
