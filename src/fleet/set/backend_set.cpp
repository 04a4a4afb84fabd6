#include "fleet/set/backend_set.hpp"

#include <algorithm>
#include "fleet/records/copy.hpp"
#include "fleet/records/schema.hpp"

namespace hover {

const char* to_string(BackendState state) {
  constexpr std::array names = {"active", "draining", "leaving", "removed", "abandoned"};
  return names.at(static_cast<size_t>(state));
}

uint64_t total_weight(std::span<const Backend> backends) {
  uint64_t total = 0;
  for (const Backend& backend : backends) total += backend.weight;
  return total;
}

const Backend* BackendSet::find(Ipv4 address) const {
  const Backend* latest = nullptr;
  for (const Backend& backend : backends) {
    if (backend.address != address) continue;
    if (backend.is_member()) return &backend;
    if (latest == nullptr || backend.changed_at > latest->changed_at) latest = &backend;
  }
  return latest;
}

const MemberTerms& SignedSet::terms_of(BackendId member) const {
  static const MemberTerms defaults;
  return index_of(member) < terms.size() ? terms[index_of(member)] : defaults;
}

SharedEndpoint SignedSet::endpoint_of(Ipv4 member) const {
  if (!is_alias(member) || !copy) return nullptr;
  if (const auto found = endpoints.find(member); found != endpoints.end()) return found->second;
  Endpoint former = member_key(default_name, member).in(copy->records).endpoint.value;  // Its id has passed on.
  return former.node ? std::make_shared<const Endpoint>(std::move(former)) : nullptr;
}

Ipv4 SignedSet::node_of(Ipv4 member) const {
  if (!is_alias(member)) return member;
  const SharedEndpoint endpoint = endpoint_of(member);
  return endpoint ? endpoint->node : Ipv4{};
}

}  // namespace hover
