#pragma once

#include "balancer/claims/claim_index.hpp"
#include "fleet/messages/messages.hpp"

namespace hover {

// Claims are kept by hash, so a phone's connections are found by trying each of its ports.
[[nodiscard]] inline PhoneFound search_claims(const FindPhone& request, const FlowKey& key, const ClaimIndex& claims,
                                              const BackendSet& set) {
  PhoneFound found{request.serial};
  Flow flow = request.first;
  for (uint32_t tried = 0; tried < FindPhone::ports; ++tried, ++flow.phone_port) {
    claims.for_each_claimant(hash_flow(key, flow).high(), [&](BackendId gate, bool exact) {
      if (!exact || found.gates.size() == PhoneFound::max_claimants || index_of(gate) >= set.backends.size()) return;
      if (const Backend& backend = set.backends[index_of(gate)]; backend.is_member()) {
        found.phone_ports.push_back(flow.phone_port);
        found.gates.push_back(backend.address);
      }
    });
  }
  return found;
}

}  // namespace hover
