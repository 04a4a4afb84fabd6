#include "fleet/set/endpoint.hpp"

#include <charconv>

#include "packet/hash.hpp"

namespace hover {

// Stored records are keyed by the result, so this must never change.
Ipv4 alias_of(Ipv4 node, std::string_view name) {
  uint64_t hash = remix(node.value);
  for (const char letter : name) hash = remix(hash ^ static_cast<uint8_t>(letter));
  return {0xe000'0000 | static_cast<uint32_t>(hash >> 36)};
}

std::string to_string(const Endpoint& endpoint) {
  return endpoint.name.empty() ? to_string(endpoint.node) : fmt::format("{}/{}", endpoint.node, endpoint.name);
}

TargetPort parse_target_port(std::string_view text) {
  const auto read = [&](std::string_view digits) {
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
    if (error != std::errc{} || end != digits.end() || port == 0)
      throw Error("\"{:.64}\" is not a service's port and the server's, such as 443=8443", text);
    return port;
  };
  const size_t sign = std::min(text.find('='), text.size());
  return {read(text.substr(0, sign)), read(text.substr(std::min(sign + 1, text.size())))};
}

}  // namespace hover
