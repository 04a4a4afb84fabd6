// What a change does to the service's settings. These are pure functions.
#pragma once

#include <string>

#include "fleet/set/policy.hpp"
#include "fleet/set/service_settings.hpp"

namespace hover {

// Whatever it leaves out stays as it is. The zero address takes a family away.
struct SettingsEdit {
  std::optional<Address> ipv4;
  std::optional<Address> ipv6;
  std::optional<uint32_t> drain_deadline_s;
  std::optional<uint16_t> mtu;
  std::vector<ServicePort> add_ports;
  std::vector<ServicePort> remove_ports;
  std::optional<Balance> balance;
  std::optional<uint32_t> slow_start_s;
  std::optional<uint32_t> evict_silent_after_s;
  std::optional<uint32_t> syns_per_source;
  std::optional<uint32_t> redials_per_s;
};

// Throws Error if the result would serve nobody or, without `force`, would break connections.
[[nodiscard]] ServiceSettings edited(ServiceSettings settings, const SettingsEdit& edit, bool force);

// Such as "ports 443 -> 443, 8883; mtu 1500 -> 9000". Empty if they are the same.
[[nodiscard]] std::string describe_difference(const ServiceSettings& before, const ServiceSettings& after);
[[nodiscard]] std::string describe_difference(const Policy& before, const Policy& after);
[[nodiscard]] std::string describe_difference(const MemberTerms& before, const MemberTerms& after);

}  // namespace hover
