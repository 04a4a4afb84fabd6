#pragma once

#include "fleet/records/membership.hpp"

namespace hover {

// Whether the backend's last removal was an eviction, and no request has removed it or left it out of a list since.
// Nobody chose to be without it, so it keeps its terms, and the controllers add it again when it serves.
[[nodiscard]] inline bool is_evicted(const Records& records, std::string_view service, Ipv4 address) {
  const MemberRecord member = member_key(service, address).in(records);
  if (!member.evicted.value || member.evicted.date != member.presence.date) return false;
  const std::string_view pool = member.pool.value.empty() ? default_name : member.pool.value;
  return member.presence.date > member.held.date &&
         member.presence.date >=
             std::max(list_key(service).in(records).members.date, pool_key(service, pool).in(records).listed.date);
}

}  // namespace hover
