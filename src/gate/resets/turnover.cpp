#include "gate/resets/turnover.hpp"

#include "fleet/set/door_names.hpp"

namespace hover {
namespace {

std::string_view cause_of(const Notice& notice, bool is_closing) {
  if (is_closing && notice.kind != Notice::Kind::closing) return "drain";
  if (notice.ending == Notice::Ending::hung_up) return "hung_up";
  if (notice.ending == Notice::Ending::unused) return "unused";
  if (notice.kind == Notice::Kind::aborted) return "server_reset";
  if (notice.kind != Notice::Kind::closing)
    return notice.ending == Notice::Ending::server_first ? "server_reset" : "other";
  if (notice.ending == Notice::Ending::server_first) return "server_closed";
  return notice.ending == Notice::Ending::client_first ? "client_closed" : "client_reset";
}

}  // namespace

void Turnover::note_closed(const Notice& notice, bool is_closing) {
  ++at(notice.flow).closed.at(std::ranges::find(causes, cause_of(notice, is_closing)) - causes.begin());
}

std::map<std::string, Turnover::Counts> Turnover::by_service(const Services& services,
                                                             std::span<const PoolDoor> doors) const {
  std::map<std::string, Counts> sums;
  const auto sum_at = [&](Door door) -> Counts& {
    const std::string name = service_name_at(services, door);
    return sums[name.empty() ? std::string(default_name) : name];
  };
  for (const PoolDoor& open : doors) sum_at(open.door);
  for (const auto& [door, counts] : counts_) {
    Counts& sum = sum_at({std::get<0>(door), std::get<1>(door), std::get<2>(door)});
    sum.opened += counts.opened;
    std::ranges::transform(sum.closed, counts.closed, sum.closed.begin(), std::plus());
  }
  return sums;
}

}  // namespace hover
