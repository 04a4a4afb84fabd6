// How each service and pool is doing, as one controller sees it.
#pragma once

#include <map>

#include "control/view.hpp"

namespace hover {

struct PoolView {
  size_t backends = 0;
  size_t active = 0;
  uint64_t connections = 0;
};

struct ServiceView {
  const ServiceEntry* entry = nullptr;  // It lasts as long as the set does.
  bool is_held = false;                 // Its removal turned up late, and resets nothing until someone asks again.
  std::vector<DoorView> doors;          // Only the open ones.
};

[[nodiscard]] std::map<std::string, PoolView> pool_views(const FleetView& fleet);
// Those in which every backend that would take new connections is at its cap.
[[nodiscard]] std::vector<std::string> full_pools(const FleetView& fleet);
// Those that drains which turned up late have left with no active backend.
[[nodiscard]] std::vector<std::string> emptied_pools(const FleetView& fleet);
// In the order of `services`.
[[nodiscard]] std::vector<ServiceView> service_views(const FleetView& fleet, const Services& services);

}  // namespace hover
