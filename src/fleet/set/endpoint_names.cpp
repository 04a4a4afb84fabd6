#include "fleet/set/endpoint_names.hpp"

#include <charconv>

namespace hover {

std::string name_endpoints(std::string text, const SignedSet* set, std::span<const Endpoint> others) {
  constexpr std::string_view start = "@e";
  constexpr size_t token_size = 9;
  if (text.find(start) == std::string::npos) return text;
  absl::flat_hash_map<Ipv4, const Endpoint*> named;
  for (const Endpoint& other : others) named[other.member()] = &other;

  std::string result;
  std::string_view rest = text;
  for (size_t at = 0; (at = rest.find(start)) != std::string_view::npos;) {
    const std::string_view token = rest.substr(at, token_size);
    Ipv4 alias;
    std::from_chars(token.begin() + 1, token.end(), alias.value, 16);
    SharedEndpoint listed = set != nullptr ? set->endpoint_of(alias) : nullptr;
    const Endpoint* found = named.contains(alias) ? named[alias] : listed.get();
    result.append(rest.substr(0, at)).append(found != nullptr ? to_string(*found) : std::string(start));
    rest.remove_prefix(at + (found != nullptr ? token_size : start.size()));
  }
  return result.append(rest);
}

}  // namespace hover
