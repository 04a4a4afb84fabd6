#include "cli/backend_list.hpp"

#include <absl/container/flat_hash_set.h>

#include "daemon/config.hpp"
#include "fleet/backend_set.hpp"
#include "fleet/text.hpp"

namespace hover {

boost::json::array parse_backend_list(const TomlValue& document) {
  const std::vector<std::string_view> states = {"active", "draining"};
  absl::flat_hash_set<Ipv4> seen;
  boost::json::array backends;
  for (const TomlValue& value : document.table({"backend"}).at("backend").list()) {
    const TomlTable entry = value.table({"address", "weight", "state", "zone", "max_connections"});
    const Ipv4 address = entry.at("address").parse(node_address);
    if (!seen.insert(address).second) entry.at("address").refuse(fmt::format("{} is listed twice", address));
    if (seen.size() > max_backends) entry.refuse(fmt::format("a fleet has {} backends at most", max_backends));
    boost::json::object backend = {{"address", to_string(address)}};
    if (const auto weight = entry.find("weight")) backend["weight"] = weight->integer(1, max_weight);
    if (const auto state = entry.find("state")) backend["state"] = states[state->choice(states)];
    if (const auto cap = entry.find("max_connections"))
      backend["max_connections"] = cap->integer(0, MemberTerms::largest_cap);
    if (const auto zone = entry.find("zone")) {
      if (!is_zone_name(zone->text())) zone->refuse(zone_rule);
      backend["zone"] = zone->text();
    }
    backends.push_back(std::move(backend));
  }
  return backends;
}

}  // namespace hover
