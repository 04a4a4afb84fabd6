#include "cli/backend_list.hpp"

#include <absl/container/flat_hash_set.h>

#include "daemon/config.hpp"
#include "daemon/controller/api/api_fields.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/backend_set.hpp"
#include "fleet/set/service_text.hpp"

namespace hover {
namespace {

// `owners` names the service that has each address and port so far.
boost::json::object parse_service(const TomlTable& entry,
                                  std::map<std::pair<std::string, ServicePort>, std::string>& owners) {
  const std::string name = entry.at("name").parse(checked_name);
  boost::json::object service = {{"name", name}};
  std::vector<std::string> addresses;
  for (const std::string_view family : {"ipv4", "ipv6"}) {
    const auto read = [&](const std::string& text) { return to_string(service_address(text, family == "ipv4")); };
    if (const auto address = entry.find(family)) service[family] = addresses.emplace_back(address->parse(read));
  }
  if (addresses.empty()) entry.refuse("needs an address; give ipv4, ipv6 or both");

  const std::vector<ServicePort> ports = parse_ports(entry.at("ports"));
  for (size_t place = 0; place < ports.size(); ++place) {
    for (const std::string& address : addresses) {
      const auto [owner, is_free] = owners.try_emplace({address, ports[place].on_the_wire()}, name);
      if (is_free) continue;
      entry.at("ports").list()[place].refuse(
          fmt::format("port {} of {} is already listed for {}", ports[place], address, owner->second));
    }
  }
  service["ports"] = ports_json(ports);
  const std::optional<TomlValue> pool = entry.find("pool");
  const std::optional<TomlValue> split = entry.find("split");
  if (pool && split) split->refuse("give either this or pool");
  if (pool) service["pool"] = pool->parse(checked_name);
  if (split) service["split"] = split->parse(split_json);
  return service;
}

boost::json::object parse_backend(const TomlTable& entry, const std::string& address) {
  const std::vector<std::string_view> states = {"active", "draining"};
  boost::json::object backend = {{"address", address}};
  if (const auto weight = entry.find("weight")) backend["weight"] = weight->integer(1, max_weight);
  if (const auto state = entry.find("state")) backend["state"] = states[state->choice(states)];
  if (const auto cap = entry.find("max_connections"))
    backend["max_connections"] = cap->integer(0, MemberTerms::largest_cap);
  if (const auto zone = entry.find("zone")) {
    if (!is_zone_name(zone->text())) zone->refuse(zone_rule);
    backend["zone"] = zone->text();
  }
  if (const auto pool = entry.find("pool")) backend["pool"] = pool->parse(checked_name);
  for (const std::string_view field : {"netns", "ready_check", "on_drain"}) {
    if (const auto text = entry.find(field)) backend[field] = text->text();
  }
  if (const auto ports = entry.find("target_ports")) {
    std::vector<std::string> texts;
    for (const TomlValue& one : ports->list()) {
      std::ignore = one.parse(parse_target_port);
      texts.push_back(one.text());
    }
    backend["target_ports"] = target_ports_json(texts);
  }
  return backend;
}

}  // namespace

boost::json::array parse_backend_list(const TomlValue& document) {
  absl::flat_hash_set<std::string> seen;
  boost::json::array backends;
  for (const TomlValue& value : document.table({"backend", "service"}).at("backend").list()) {
    const TomlTable entry = value.table({"address", "weight", "state", "zone", "max_connections", "pool", "netns",
                                         "target_ports", "ready_check", "on_drain"});
    const std::string address = to_string(entry.at("address").parse(backend_name));
    if (!seen.insert(address).second) entry.at("address").refuse(fmt::format("{} is listed twice", address));
    if (seen.size() > max_backends) entry.refuse(fmt::format("a fleet has {} backends at most", max_backends));
    backends.push_back(parse_backend(entry, address));
  }
  return backends;
}

std::optional<boost::json::array> parse_service_list(const TomlValue& document) {
  const std::optional<TomlValue> list = document.table({"backend", "service"}).find("service");
  if (!list) return std::nullopt;
  absl::flat_hash_set<std::string> names;
  std::map<std::pair<std::string, ServicePort>, std::string> owners;
  boost::json::array services;
  for (const TomlValue& value : list->list()) {
    const TomlTable entry = value.table({"name", "ipv4", "ipv6", "ports", "pool", "split"});
    const std::string name = entry.at("name").parse(checked_name);
    if (!names.insert(name).second) entry.at("name").refuse(fmt::format("{} is listed twice", name));
    if (names.size() > max_services) entry.refuse(fmt::format("a fleet has {} services at most", max_services));
    services.push_back(parse_service(entry, owners));
  }
  return services;
}

boost::json::object target_ports_json(const std::vector<std::string>& texts) {
  boost::json::object ports;
  for (const std::string& text : texts) {
    const auto [port, target] = parse_target_port(text);
    if (!ports.emplace(std::to_string(port), target).second) throw Error("port {} is given two targets", port);
  }
  return ports;
}

boost::json::object split_json(const std::string& text) {
  boost::json::object split;
  for (const auto& [pool, parts] : parse_split(text)) split[pool] = parts;
  return split;
}

}  // namespace hover
