#include "control/health/service_view.hpp"

#include <absl/container/flat_hash_map.h>

#include "control/health/door_watch.hpp"
#include "fleet/records/view.hpp"
#include "fleet/set/pool_doors.hpp"

namespace hover {
namespace {

// The pools that have a backend which `shows` a state, and none which `refutes` it.
std::vector<std::string> pools_where(const FleetView& fleet, const auto& shows, const auto& refutes) {
  std::set<std::string> pools;
  for (const BackendView& one : fleet.backends) {
    if (shows(one)) pools.insert(one.terms.pool);
  }
  for (const BackendView& one : fleet.backends) {
    if (refutes(one)) pools.erase(one.terms.pool);
  }
  return {pools.begin(), pools.end()};
}

bool accepts(const BackendView& one) { return one.status && one.status->accepting && one.health != GateHealth::silent; }

}  // namespace

std::vector<std::string> full_pools(const FleetView& fleet) {
  return pools_where(fleet, accepts,
                     [](const BackendView& one) { return accepts(one) && !one.status.value().is_full; });
}

std::vector<std::string> emptied_pools(const FleetView& fleet) {
  return pools_where(
      fleet, [](const BackendView& one) { return one.is_held; },
      [](const BackendView& one) { return one.backend.state == BackendState::active; });
}

std::map<std::string, PoolView> pool_views(const FleetView& fleet) {
  std::map<std::string, PoolView> pools;
  for (const BackendView& one : fleet.backends) {
    PoolView& pool = pools[one.terms.pool];
    ++pool.backends;
    if (one.backend.state == BackendState::active) ++pool.active;
    if (one.status && one.health != GateHealth::silent) pool.connections += one.status->connections;
  }
  return pools;
}

std::vector<ServiceView> service_views(const FleetView& fleet, const Services& services) {
  absl::flat_hash_map<std::string_view, std::vector<const BackendView*>> listening;
  for (const BackendView& one : fleet.backends) {
    const bool listens = one.health == GateHealth::up || one.health == GateHealth::ailing;
    if (listens && one.backend.state == BackendState::active) listening[one.terms.pool].push_back(&one);
  }
  std::vector<ServiceView> views;
  for (const ServiceEntry& service : services) {
    const bool is_going = service.stage != ServiceStage::open;
    views.push_back({&service, is_going && is_held(service_key(service.name).in(fleet.set->copy->records))});
  }
  for (const DoorShare& part : door_shares_of(services)) {
    const Door door = part.at.door;
    std::vector<DoorView>& doors = views[part.service - services.data()].doors;
    if (doors.empty() || doors.back().door != door) doors.push_back({door});
    if (part.share->parts == 0) continue;
    const auto serves = [&](const BackendView* one) {
      return includes(one->tried, door) && !ails(one->ailments, door);
    };
    doors.back().serving += std::ranges::count_if(listening[part.share->pool], serves);
  }
  return views;
}

}  // namespace hover
