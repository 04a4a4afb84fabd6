#include "control/drain/permit_scope.hpp"

#include "control/changes/edit.hpp"
#include "fleet/messages/closing_services.hpp"
#include "fleet/set/drain.hpp"

namespace hover {

bool PermitScope::allows(const DrainQuestion& question) const {
  if (question.deadline_s == of_closing_services)
    return question.drain == closing || former_doors->contains(question.drain);
  if (question.deadline_s == DrainQuestion::of_boot && !has_left) return true;
  if (is_withheld) return false;
  if (question.drain == rebalancing) return is_active;
  if (has_left) return true;
  return drain != 0 && drain == question.drain && grace <= question.deadline_s * 1s;
}

bool PermitScope::covers(const PermitScope& earlier) const {
  if (has_left) return true;
  if (earlier.has_left || (earlier.closing && earlier.closing != closing)) return false;
  if (earlier.drain == 0 || earlier.is_withheld) return true;
  return drain == earlier.drain && grace <= earlier.grace && !is_withheld;
}

PermitScopes::PermitScopes(const SignedSet& set, Duration fleet_deadline) : set_(set), fleet_deadline_(fleet_deadline) {
  if (set.services && std::ranges::count(*set.services, ServiceStage::closing, &ServiceEntry::stage) > 0)
    closing_ = name_of_closing(*set.services);
}

PermitScope PermitScopes::of(const Backend& entry) const {
  return {.is_withheld = entry.drain != 0 && (set_.held.contains(entry.id) || has_spent_drain(set_, entry.address)),
          .has_left = !entry.is_member(),
          .is_active = entry.state == BackendState::active,
          .drain = entry.drain,
          .grace = deadline_of(entry.drain, fleet_deadline_) - set_.terms_of(entry.id).spread_s * 1s,
          .closing = closing_,
          .former_doors = set_.former_doors};
}

bool PermitScopes::cover_former_doors_of(const SignedSet& earlier) const {
  const auto is_former = [&](const auto& door) { return set_.former_doors->contains(door.first); };
  return earlier.former_doors == set_.former_doors || std::ranges::all_of(*earlier.former_doors, is_former);
}

}  // namespace hover
