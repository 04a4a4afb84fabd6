// A flow's hash leaves out the address that it calls and its protocol. Each pair of those has a key of its own instead,
// so flows that differ only in them share no claim, stamp or cookie.
#pragma once

#include "fleet/records/schema.hpp"
#include "packet/hash.hpp"

namespace hover {

// The default service's TCP keeps the fleet's own key, which the connections of an upgraded fleet were opened under.
[[nodiscard]] inline FlowKey flow_key_for(const FlowKey& fleet, std::string_view service, const Address& address,
                                          Protocol protocol) {
  if (service == default_name && protocol == Protocol::tcp) return fleet;
  const auto half = [&](uint64_t which) {
    SipHash hash(fleet);
    hash.add(address.head);
    hash.add(address.tail);
    return hash.finish(static_cast<uint64_t>(protocol) | which << 8, 18);  // No flow has 18 bytes.
  };
  return {half(0), half(1)};
}

}  // namespace hover
