#include "control/last_server.hpp"

#include "control/door_watch.hpp"
#include "control/guards.hpp"
#include "fleet/in_force.hpp"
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

}  // namespace

void check_last_server(const BackendSet& before, const BackendSet& after,
                       const std::optional<ServiceSettings>& settings, const HealthSurvey& survey) {
  for (const Door door : settings ? doors_of(opening_of(*settings)) : survey.doors) {
    Serves staying = Serves::no;
    Ruling ruling = Ruling::conflict;
    for (const Backend& backend : after.backends) {
      if (backend.state != BackendState::active) continue;
      if (may_yet_answer(survey, before, backend)) ruling = Ruling::undecided;
      staying = std::max(staying, serves(survey, backend.address, door));
      if (staying == Serves::yes) break;
    }
    for (const Backend& backend : before.backends) {
      if (staying == Serves::yes) break;
      if (backend.state != BackendState::active || serves(survey, backend.address, door) <= staying) continue;
      throw Refusal(
          ruling,
          Error("backends: this leaves no backend that serves {}, as {} does; add or undrain another first, or drain "
                "with force",
                to_string(door), backend.address));
    }
  }
}

}  // namespace hover
