#pragma once

#include "balancer/claims/claim_index.hpp"
#include "fleet/messages/messages.hpp"

namespace hover {

// Claims are kept by hash, so a client's connections are found by trying each of its ports.
[[nodiscard]] inline ClientFound search_claims(const FindClient& request, const FlowKey& key, const ClaimIndex& claims,
                                               const BackendSet& set) {
  ClientFound found{request.serial};
  Flow flow = request.first;
  for (uint32_t tried = 0; tried < FindClient::ports; ++tried, ++flow.client_port) {
    claims.for_each_claimant(hash_flow(key, flow), [&](BackendId gate, bool exact) {
      if (!exact || found.gates.size() == ClientFound::max_claimants || index_of(gate) >= set.backends.size()) return;
      if (const Backend& backend = set.backends[index_of(gate)]; backend.is_member()) {
        found.client_ports.push_back(flow.client_port);
        found.gates.push_back(backend.address);
      }
    });
  }
  return found;
}

}  // namespace hover
