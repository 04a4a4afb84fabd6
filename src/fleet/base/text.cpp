#include "fleet/base/text.hpp"

#include <arpa/inet.h>

#include <array>

namespace hover {
namespace {

using Raw = std::array<uint8_t, 16>;

bool read(int family, std::string_view text, Raw& raw) {
  return text.find('\0') == std::string_view::npos && inet_pton(family, std::string(text).c_str(), raw.data()) == 1;
}

}  // namespace

std::optional<Ipv4> parse_ipv4(std::string_view text) {
  Raw raw{};
  if (!read(AF_INET, text, raw)) return std::nullopt;
  return Ipv4{load32(raw.data())};
}

std::optional<Address> parse_address(std::string_view text) {
  Raw raw{};
  if (read(AF_INET, text, raw)) return Address::from_ipv4(raw.data());
  if (read(AF_INET6, text, raw)) return Address::from_ipv6(raw.data());
  return std::nullopt;
}

std::string to_string(Ipv4 address) {
  if (is_alias(address)) return fmt::format("@{:x}", address.value);  // See name_endpoints().
  Raw raw{};
  store32(raw.data(), address.value);
  return to_string(Address::from_ipv4(raw.data()));
}

std::string to_string(const Address& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(address.is_ipv4() ? AF_INET : AF_INET6, address.data(), text.data(), text.size());
}

}  // namespace hover
