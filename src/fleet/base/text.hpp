// Addresses to and from text.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <string_view>

#include "fleet/base/service_port.hpp"
#include "packet/address.hpp"

namespace hover {

// Whether it stands for an endpoint, and is no host's address. See alias_of().
[[nodiscard]] constexpr bool is_alias(Ipv4 member) { return member.value >> 28 == 0xe; }

[[nodiscard]] std::optional<Ipv4> parse_ipv4(std::string_view text);
[[nodiscard]] std::optional<Address> parse_address(std::string_view text);

[[nodiscard]] std::string to_string(Ipv4 address);
[[nodiscard]] std::string to_string(const Address& address);

}  // namespace hover

template <typename T>
  requires std::same_as<T, hover::Ipv4> || std::same_as<T, hover::Address> || std::same_as<T, hover::ServicePort>
struct fmt::formatter<T> : fmt::formatter<std::string> {
  auto format(const T& value, auto& context) const {
    return fmt::formatter<std::string>::format(hover::to_string(value), context);
  }
};
