#include "fleet/set/backend_set.hpp"

#include <algorithm>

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

}  // namespace hover
