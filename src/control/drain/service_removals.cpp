#include "control/drain/service_removals.hpp"

#include "fleet/records/view.hpp"

namespace hover {

std::optional<Change> ServiceRemovals::tick(const SignedSet& set, Instant now) {
  auto before = std::exchange(seen_at_, {});
  if (!set.services) return std::nullopt;
  std::vector<ServiceEdit> due;
  for (const ServiceEntry& service : *set.services) {
    if (service.stage == ServiceStage::open) continue;
    const ServiceRecord record = service_key(service.name).in(set.copy->records);
    if (is_held(record)) continue;
    const DrainOrder& order = record.removal.value;
    const std::tuple key(service.name, order.serial, service.stage);
    const Instant since = seen_at_[key] = before.try_emplace(key, now).first->second;
    const bool is_draining = service.stage == ServiceStage::draining;
    if (now - since < (is_draining ? order.deadline_s * 1s : closing_time)) continue;
    due.push_back({.name = service.name,
                   .removal = order.serial,
                   .stage = is_draining ? ServiceStage::closing : ServiceStage::gone});
  }
  if (due.empty()) return std::nullopt;
  return Change{.op = Op::close_service, .who = "controller", .services = std::move(due)};
}

std::vector<SavedObservations::Removal> ServiceRemovals::recollect(Instant now) const {
  std::vector<SavedObservations::Removal> removals;
  for (const auto& [key, since] : seen_at_) {
    const auto& [service, serial, stage] = key;
    removals.push_back({service, stage, DrainAge::since(serial, since, now)});
  }
  return removals;
}

void ServiceRemovals::recall(std::span<const SavedObservations::Removal> removals, Instant at) {
  for (const auto& [service, stage, age] : removals) age.backdate(seen_at_[{service, age.drain, stage}] = at, at);
}

}  // namespace hover
