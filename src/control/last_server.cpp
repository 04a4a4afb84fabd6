#include "control/last_server.hpp"

#include <absl/container/flat_hash_set.h>

#include "control/door_watch.hpp"
#include "fleet/error.hpp"
#include "fleet/in_force.hpp"
#include "fleet/text.hpp"

namespace hover {
namespace {

// A silent gate is no stand-in for one that serves. It is for another silent one: the controller may be the one cut
// off.
enum class Serves : uint8_t { no, perhaps, yes };

Serves serves(const HealthSurvey& survey, Ipv4 address, Door door, Serves if_unknown) {
  const auto found = survey.backends.find(address);
  if (found == survey.backends.end() || found->second.health == GateHealth::unknown) return if_unknown;
  const auto& [health, ailments] = found->second;
  // A balancer that this controller does not hear may reach one that seems cut off.
  if (health == GateHealth::silent || std::ranges::count(ailments, Ailment{door, Ill::cut_off}) > 0)
    return Serves::perhaps;
  return health == GateHealth::not_listening || ails(ailments, door) ? Serves::no : Serves::yes;
}

absl::flat_hash_set<Ipv4> members_of(const BackendSet& set) {
  absl::flat_hash_set<Ipv4> members;
  for (const Backend& backend : set.backends) {
    if (backend.is_member()) members.insert(backend.address);
  }
  return members;
}

}  // namespace

void check_last_server(const BackendSet& before, const BackendSet& after, const HealthSurvey& survey) {
  const std::optional<ServiceSettings> settings = settings_in(before);
  const absl::flat_hash_set<Ipv4> members = members_of(before);
  for (const Door door : settings ? doors_of(opening_of(*settings)) : survey.doors) {
    Serves staying = Serves::no;
    for (const Backend& backend : after.backends) {
      if (backend.state != BackendState::active) continue;
      // One that comes with this very change has had no chance to show what it serves.
      const Serves if_unknown = members.contains(backend.address) ? Serves::yes : Serves::perhaps;
      staying = std::max(staying, serves(survey, backend.address, door, if_unknown));
      if (staying == Serves::yes) break;
    }
    for (const Backend& backend : before.backends) {
      if (staying == Serves::yes) break;
      if (backend.state != BackendState::active || serves(survey, backend.address, door, Serves::perhaps) <= staying)
        continue;
      throw Error(
          "backends: this leaves no backend that serves {}, as {} does; add or undrain another first, or drain "
          "with force",
          to_string(door), backend.address);
    }
  }
}

}  // namespace hover
