#include "control/changes/readiness_probes.hpp"

#include <utility>

namespace hover {

absl::flat_hash_map<std::string, std::vector<ReadinessProbe>> new_doors_by_pool(const Change& change,
                                                                                const Services& services) {
  absl::flat_hash_map<std::string, std::vector<ReadinessProbe>> doors;
  const auto add = [&](const ServiceEntry& service, const ServiceListener& listener, const PoolShare& share) {
    if (share.parts == 0 || std::ranges::count(listener.split, share.pool, &PoolShare::pool) > 0) return;
    for (const Address& address : {service.ipv4, service.ipv6}) {
      if (address) doors[share.pool].push_back({address, listener.port, listener.protocol});
    }
  };
  for (const ServiceEdit& edit : change.services.value_or(std::vector<ServiceEdit>())) {
    const auto service = std::ranges::find(services, edit.name, &ServiceEntry::name);
    if (service == services.end()) continue;
    for (const ServiceListener& listener : service->listeners) {
      if (!listener.is_open || (!edit.ports.empty() && std::ranges::count(edit.ports, listener.service_port()) == 0))
        continue;
      for (const PoolShare& share : edit.split) add(*service, listener, share);
    }
  }
  return doors;
}

void ReadinessProbes::ask(const ReadinessProbe& door, uint32_t next_serial) {
  if (std::ranges::count(asked_, door) > 0 || asked_.size() == ReadinessProbe::max_asked) return;
  asked_.push_back(door);
  first_serial_ = next_serial;
}

void ReadinessProbes::hear(uint32_t serial, uint32_t unready, Instant now) {
  if (asked_.empty() || serial < first_serial_) return;
  results_.clear();
  for (const ReadinessProbe& door : std::exchange(asked_, {}))
    results_.push_back({door, (unready >> results_.size() & 1) == 0});
  heard_at_ = now;
}

}  // namespace hover
