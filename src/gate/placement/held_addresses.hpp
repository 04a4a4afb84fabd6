#pragma once

#include <algorithm>
#include <vector>

#include "packet/gate/tables.hpp"

namespace hover {

// The services' addresses that a host has. It is a copy, so any thread may keep it.
class HeldAddresses {
 public:
  // Those of a host that has only the default service.
  HeldAddresses(const Service& service) : default_(service) {  // NOLINT(google-explicit-constructor)
    for (const Address& address : {service.ipv4, service.ipv6}) add(address);
  }
  // The tables of 0.5.0 list none, and show only by their ports that the host has the default service's.
  explicit HeldAddresses(const GateView& gate) : HeldAddresses(gate.tables->service) {
    if (default_.ports[0] == 0) all_.clear();
    for (const Address& address : gate.services->held) add(address);
  }

  [[nodiscard]] const std::vector<Address>& all() const { return all_; }
  [[nodiscard]] bool contains(const Address& address) const { return std::ranges::find(all_, address) != all_.end(); }
  [[nodiscard]] uint32_t called_at(const Address& address) const { return hover::called_at(default_, address); }
  // None if the host lacks it.
  [[nodiscard]] Address address_for(const Flow& flow) const {
    const auto found = std::ranges::find_if(all_, [&](const Address& address) {
      return address.is_ipv4() == flow.client.is_ipv4() && called_at(address) == flow.called;
    });
    return found != all_.end() ? *found : Address{};
  }

 private:
  void add(const Address& address) {
    if (address && !contains(address)) all_.push_back(address);
  }

  Service default_;
  std::vector<Address> all_;
};

// The address that a flow has called, whether or not this host has it. None if the gate knows of no such address.
[[nodiscard]] inline Address address_for(const GateView& gate, const Flow& flow) {
  if (flow.called == 0) return gate.tables->service.address_for(flow);
  const ServiceTable& table = *gate.services;
  const auto is_called = [&](const Address& address) {
    return address && address.is_ipv4() == flow.client.is_ipv4() && called_name(address) == flow.called;
  };
  const auto named =
      std::ranges::equal_range(table.known, table.known + table.known_count, flow.called, {}, called_name);
  if (const Address* known = std::ranges::find_if(named, is_called); known != named.end()) return *known;
  const Address* held = std::ranges::find_if(table.held, is_called);
  return held != std::end(table.held) ? *held : Address{};
}

}  // namespace hover
