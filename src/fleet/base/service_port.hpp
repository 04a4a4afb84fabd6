#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "packet/address.hpp"

namespace hover {

// A port that clients call, and its protocol. A bare number is TCP's.
struct ServicePort {
  uint16_t number = 0;
  Protocol protocol = Protocol::tcp;

  constexpr ServicePort() = default;
  // NOLINTNEXTLINE(google-explicit-constructor)
  constexpr ServicePort(uint16_t port, Protocol spoken = Protocol::tcp) : number(port), protocol(spoken) {}

  [[nodiscard]] bool is_tcp() const { return protocol == Protocol::tcp; }
  // QUIC is carried in UDP, so one address cannot have both at one number.
  [[nodiscard]] ServicePort on_the_wire() const { return {number, is_tcp() ? Protocol::tcp : Protocol::udp}; }

  friend auto operator<=>(const ServicePort&, const ServicePort&) = default;
};

[[nodiscard]] const char* to_string(Protocol protocol);
// Such as "443" or "53/udp".
[[nodiscard]] std::string to_string(ServicePort port);

// Reads that, or "443/tcp", in either case. Throws Error.
[[nodiscard]] ServicePort parse_service_port(std::string_view text);

}  // namespace hover
