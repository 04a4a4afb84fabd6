#include "control/changes/last_server.hpp"

#include "control/changes/guards.hpp"
#include "control/health/door_watch.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/in_force.hpp"
#include "fleet/set/pool_doors.hpp"

namespace hover {
namespace {

// A silent gate is no stand-in for one that serves. It is for another silent one: the controller may be the one cut
// off.
enum class Serves : uint8_t { no, perhaps, yes };

// An open door, and the pools that get its new connections.
struct Demand {
  Door door;
  std::vector<std::string_view> pools;
  std::vector<std::string_view> ready_pools;  // Those, and the ones that it names with no share.
  Address address;
};

// One side of a change.
struct Layout {
  Layout(const SignedSet& view, const HealthSurvey& survey) : set(view), services(in_force(&view, {}).services) {
    for (const Backend& backend : view.set.backends) {
      if (backend.state == BackendState::active) active[view.terms_of(backend.id).pool].push_back(&backend);
    }
    for (const DoorShare& part : door_shares_of(*services)) add(part.service->name, part.at, *part.share);
    if (!demands.empty()) return;
    for (const Door door : survey.doors)
      demands[{default_name, door.service_port(), door.ipv6}] = {door, {default_name}};
  }

  void add(std::string_view service, const PoolDoor& at, const PoolShare& share) {
    Demand& demand = demands.try_emplace({service, at.door.service_port(), at.door.ipv6}, at.door).first->second;
    demand.address = at.address;
    demand.ready_pools.emplace_back(share.pool);
    if (share.parts > 0) demand.pools.emplace_back(share.pool);
  }

  [[nodiscard]] std::span<const Backend* const> active_in(std::string_view pool) const {
    const auto found = active.find(pool);
    return found != active.end() ? found->second : std::span<const Backend* const>();
  }

  const SignedSet& set;
  SharedServices services;
  absl::flat_hash_map<std::string_view, std::vector<const Backend*>> active;  // By pool.
  std::map<std::tuple<std::string_view, ServicePort, bool>, Demand> demands;  // By service, port and family.
};

class DoorCheck {
 public:
  DoorCheck(const Change& change, const SignedSet& before, const SignedSet& after, const HealthSurvey& survey)
      : change_(change), survey_(survey), before_(before, survey), after_(after, survey) {}

  void run() const {
    for (const auto& [name, demand] : after_.demands) {
      const auto old = before_.demands.find(name);
      if (old != before_.demands.end()) check(std::get<0>(name), old->second, demand);
    }
  }

 private:
  // The best of the backends that a door has after the change.
  struct Staying {
    Serves serves = Serves::no;
    bool may_improve = false;  // With an answer that has yet to come.
  };

  void check(std::string_view service, const Demand& old, const Demand& demand) const {
    const Staying staying = best_staying(old, demand);
    if (staying.serves == Serves::yes) return;
    for (const std::string_view pool : old.pools) {
      for (const Backend* backend : before_.active_in(pool)) {
        if (!still_has(demand, *backend)) check_going(service, old.door, *backend, staying);
      }
    }
  }

  [[nodiscard]] Staying best_staying(const Demand& old, const Demand& demand) const {
    Staying staying;
    for (const std::string_view pool : demand.pools) {
      const bool is_new_pool = std::ranges::count(old.ready_pools, pool) == 0 && !old.ready_pools.empty();
      for (const Backend* backend : after_.active_in(pool)) {
        // A gate does not try a door until its pool is named, so one that is well is asked about a new one.
        const HealthSurvey::Entry& entry = entry_of(*backend);
        if (is_new_pool && entry.health == GateHealth::up && !includes(entry.tried, old.door)) {
          const ReadinessProbe door{demand.address, demand.door.port, demand.door.protocol};
          const auto found = std::ranges::find(entry.sounded, door, &ReadinessProbes::Result::door);
          staying.may_improve = staying.may_improve || found == entry.sounded.end();
          if (found != entry.sounded.end() && found->is_ready) return {Serves::yes};
          continue;
        }
        if (entry.is_on_trial && serves(*backend, old.door) == Serves::yes) {
          staying = {Serves::perhaps, may_end_trial(*backend, staying)};
          continue;
        }
        staying.serves = std::max(staying.serves, serves(*backend, old.door));
        if (staying.serves == Serves::yes) return staying;
        if (may_yet_answer(pool, *backend, old.door)) staying.may_improve = true;
      }
    }
    return staying;
  }

  void check_going(std::string_view service, Door door, const Backend& backend, const Staying& staying) const {
    const auto name = [&] { return to_string(door) + (service == default_name ? "" : fmt::format(" of {}", service)); };
    if (serves(backend, door) > staying.serves) {
      throw Refusal(staying.may_improve ? Ruling::undecided : Ruling::conflict,
                    Error("backends: this leaves no backend that serves {}, as {} does; add or undrain another first, "
                          "or {}",
                          name(), backend.address,
                          change_.op == Op::drain || change_.op == Op::remove ? "drain with force" : "force it"));
    }
    const HealthSurvey::Entry& entry = entry_of(backend);
    if (entry.health != GateHealth::silent || !entry.is_reached) return;
    throw Refusal(Ruling::undecided,
                  Error("this controller does not hear {}, which may be the last to serve {}; ask another, or force it",
                        backend.address, name()));
  }

  [[nodiscard]] const HealthSurvey::Entry& entry_of(const Backend& backend) const {
    static const HealthSurvey::Entry unknown;
    const auto found = survey_.backends.find(backend.address);
    return found != survey_.backends.end() ? found->second : unknown;
  }

  [[nodiscard]] Serves serves(const Backend& backend, Door door) const {
    const HealthSurvey::Entry& entry = entry_of(backend);
    // A balancer that this controller does not hear may reach one that seems cut off.
    if (entry.health == GateHealth::silent || std::ranges::count(entry.ailments, Ailment{door, Ill::cut_off}) > 0)
      return Serves::perhaps;
    if (ails(entry.ailments, door)) return Serves::no;
    if (!includes(entry.tried, door)) return Serves::perhaps;
    return entry.health == GateHealth::not_listening ? Serves::no : Serves::yes;
  }

  // One that comes to the pool with this very change has not been asked, so nothing can be learnt of it by waiting.
  [[nodiscard]] bool may_yet_answer(std::string_view pool, const Backend& backend, Door door) const {
    const HealthSurvey::Entry& entry = entry_of(backend);
    return !survey_.is_final && entry.health != GateHealth::silent && !includes(entry.tried, door) &&
           was_active_in(pool, backend);
  }

  // Whether waiting can help, with this backend or an earlier one. A gate that is still draining does not knock.
  [[nodiscard]] bool may_end_trial(const Backend& backend, const Staying& staying) const {
    return staying.may_improve || was_active_in(before_.set.terms_of(backend.id).pool, backend);
  }

  [[nodiscard]] bool was_active_in(std::string_view pool, const Backend& backend) const {
    const std::vector<Backend>& backends = before_.set.set.backends;
    return index_of(backend.id) < backends.size() && backends[index_of(backend.id)].state == BackendState::active &&
           before_.set.terms_of(backend.id).pool == pool;
  }

  [[nodiscard]] bool still_has(const Demand& demand, const Backend& backend) const {
    return after_.set.set.backends[index_of(backend.id)].state == BackendState::active &&
           std::ranges::count(demand.pools, after_.set.terms_of(backend.id).pool) > 0;
  }

  const Change& change_;
  const HealthSurvey& survey_;
  Layout before_;
  Layout after_;
};

bool names_a_pool(const Change& change) {
  const auto names_pool = [](const Target& target) { return target.pool.has_value(); };
  const auto names_split = [](const ServiceEdit& edit) { return !edit.split.empty(); };
  return change.pool || std::ranges::any_of(change.targets, names_pool) ||
         (change.services && std::ranges::any_of(*change.services, names_split));
}

}  // namespace

bool needs_survey(const Change& change) {
  const bool takes_out = change.op == Op::drain || change.op == Op::remove || change.op == Op::apply;
  return !change.force && (takes_out || names_a_pool(change));
}

void check_pools(const Change& change, const SignedSet& before, const SignedSet& after) {
  if (!change.survey && !names_a_pool(change)) return;
  const HealthSurvey blind{.is_final = true};
  DoorCheck(change, before, after, change.survey ? *change.survey : blind).run();
}

}  // namespace hover
