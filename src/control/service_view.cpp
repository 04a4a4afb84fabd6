#include "control/service_view.hpp"

#include <absl/container/flat_hash_map.h>

#include "control/door_watch.hpp"
#include "fleet/pool_doors.hpp"
#include "fleet/records/view.hpp"

namespace hover {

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
    const auto serves = [&](const BackendView* one) { return !ails(one->ailments, door); };
    doors.back().serving += std::ranges::count_if(listening[part.share->pool], serves);
  }
  return views;
}

}  // namespace hover
