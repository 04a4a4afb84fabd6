#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>
#include "packet/address.hpp"

namespace hover {

// The members of each node: the host itself, if it is one, and its endpoints.
class NodeMembers {
 public:
  void add(Ipv4 node, BackendId member) { members_[node].push_back(member); }

  void remove(Ipv4 node, BackendId member) {
    const auto found = members_.find(node);
    if (found == members_.end()) return;
    auto& ids = found->second;
    ids.erase(std::ranges::remove(ids, member).begin(), ids.end());
    if (ids.empty()) members_.erase(found);
  }

  void clear() { members_.clear(); }

  // In the order in which they were added.
  [[nodiscard]] std::span<const BackendId> on(Ipv4 node) const {
    const auto found = members_.find(node);
    return found != members_.end() ? std::span<const BackendId>(found->second) : std::span<const BackendId>();
  }

 private:
  absl::flat_hash_map<Ipv4, absl::InlinedVector<BackendId, 8>> members_;
};

}  // namespace hover
