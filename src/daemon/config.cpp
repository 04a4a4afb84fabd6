#include "daemon/config.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "fleet/base/prefix.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/policy.hpp"
#include "fleet/set/service_settings.hpp"
#include "os/sockets/udp.hpp"
#include "packet/gate/handshake/handshake.hpp"

namespace hover {
namespace {

constexpr size_t max_controllers = 7;
static_assert(largest_mtu <= PacketBuffers::capacity);

// Nodes bind fixed ports, so no two may share an address. `taken` has those of the lists before.
std::vector<Ipv4> node_list(const TomlValue& value, size_t least, size_t most, std::set<Ipv4>& taken) {
  const std::vector<TomlValue> entries = value.list();
  if (entries.size() < least || entries.size() > most) {
    value.refuse(fmt::format("must list {} to {} addresses", least, most));
  }
  std::vector<Ipv4> nodes;
  for (const TomlValue& entry : entries) {
    const Ipv4 node = entry.parse(node_address);
    if (!taken.insert(node).second)
      entry.refuse(fmt::format("{} is listed twice; each node needs its own address", node));
    nodes.push_back(node);
  }
  return nodes;
}

Address address_in(const std::optional<TomlValue>& value, bool ipv4) {
  if (!value) return {};
  return value->parse([&](const std::string& text) { return service_address(text, ipv4); });
}

Service parse_service(const TomlTable& table) {
  Service service{.ipv4 = address_in(table.find("ipv4"), true), .ipv6 = address_in(table.find("ipv6"), false)};
  if (!service.ipv4 && !service.ipv6) table.refuse("needs an address: add ipv4, ipv6 or both");
  return service;
}

std::string format_nodes(const std::vector<Ipv4>& nodes) {
  if (nodes.empty()) return "[]";
  if (nodes.size() <= 4) return fmt::format("[\"{}\"]", fmt::join(nodes, "\", \""));
  return fmt::format("[\n  \"{}\",\n]", fmt::join(nodes, "\",\n  \""));
}

bool may_be_service(const Address& address) {
  return may_be_client(address) && !is_link_local(address) && (!address.is_ipv4() || address.data()[0] != 0);
}

}  // namespace

Ipv4 node_address(const std::string& text) {
  const std::optional<Ipv4> address = parse_ipv4(text);
  if (!address) throw Error("\"{:.64}\" is not an IPv4 address such as 10.1.0.7", text);
  const uint32_t network = address->value >> 24;
  if (network == 0 || (network >> 4) == 0xe || address->value == 0xffffffff) {
    throw Error("{} cannot be one host's address", text);
  }
  return *address;
}

Endpoint backend_name(const std::string& text) {
  const size_t slash = text.find('/');
  Endpoint named{node_address(text.substr(0, slash))};
  if (slash == std::string::npos) return named;
  named.name = text.substr(slash + 1);
  // A name is also a folder's, and digits alone are more likely a prefix's length.
  if (!is_zone_name(named.name) || named.name.find_first_not_of("0123456789.") == std::string::npos) {
    throw Error(
        "\"{:.80}\" is not an address such as 10.1.0.7, or an endpoint such as 10.1.0.7/mqtt. A name has up to {} "
        "letters, digits, dots, hyphens and underscores, and is no number",
        text, max_name);
  }
  return named;
}

Address service_address(const std::string& text, bool ipv4) {
  const std::optional<Address> address = parse_address(text);
  if (!address || !*address || address->is_ipv4() != ipv4) {
    throw Error("\"{:.64}\" is not an address such as {}", text, ipv4 ? "192.0.2.10" : "2001:db8::10");
  }
  if (!may_be_service(*address)) {
    throw Error("{} is a loopback, link-local, multicast or unspecified address, which no phone can reach", text);
  }
  return *address;
}

std::vector<ServicePort> parse_ports(const TomlValue& list) {
  const std::vector<TomlValue> values = list.list();
  if (values.empty() || values.size() > Service::max_ports)
    list.refuse(fmt::format("must list 1 to {} ports", Service::max_ports));
  std::vector<ServicePort> ports;
  for (const TomlValue& value : values) {
    const ServicePort port = value.is_text() ? value.parse(parse_service_port) : value.integer(1, UINT16_MAX);
    if (std::ranges::count(ports, port.on_the_wire(), &ServicePort::on_the_wire) != 0)
      value.refuse(fmt::format("{} is listed twice", port.on_the_wire()));
    ports.push_back(port);
  }
  return ports;
}

void set_ports(FleetConfig& config, std::span<const ServicePort> ports) {
  for (const ServicePort port : ports) {
    if (port.is_tcp()) *std::ranges::find(config.service.ports, 0) = port.number;
    if (!port.is_tcp()) config.udp_ports.push_back(port);
  }
}

FleetConfig parse_config(const TomlValue& document) {
  const TomlTable root = document.table({"service", "network", "quic", "sizes"});
  FleetConfig config;

  if (const auto section = root.find("service")) {
    const TomlTable service = section->table({"ipv4", "ipv6", "ports", "drain_deadline_s"});
    config.service = parse_service(service);
    set_ports(config, parse_ports(service.at("ports")));
    if (const auto value = service.find("drain_deadline_s")) {
      config.drain_deadline = std::chrono::seconds(value->integer(1, max_drain_deadline_s));
    }
  }

  const TomlTable network = root.at("network").table({"controllers", "balancers", "routers", "mtu"});
  std::set<Ipv4> taken;
  config.controllers = node_list(network.at("controllers"), 1, max_controllers, taken);
  config.balancers = node_list(network.at("balancers"), 1, FleetConfig::max_balancers, taken);
  if (const auto value = network.find("routers"))
    config.routers = node_list(*value, 0, FleetConfig::max_routers, taken);
  if (const auto value = network.find("mtu"))
    config.mtu = std::min<uint32_t>(value->integer(least_mtu, 65535), largest_mtu);

  if (const auto section = root.find("quic")) {
    const TomlTable quic = section->table({"server_id_at", "server_id_bytes"});
    config.quic_server_id.at = quic.at("server_id_at").integer(0, IdBytes::longest - 1);
    config.quic_server_id.bytes = quic.at("server_id_bytes").integer(1, IdBytes::longest - config.quic_server_id.at);
  }

  if (const auto section = root.find("sizes")) {
    const TomlTable sizes = section->table({"tracked_connections", "fleet_connections", "backend_connections"});
    if (const auto value = sizes.find("tracked_connections"))
      config.tracked_connections = value->integer(1000, 100'000'000);
    if (const auto value = sizes.find("fleet_connections"))
      config.fleet_connections = value->integer(1000, 1'000'000'000);
    if (const auto value = sizes.find("backend_connections"))
      config.backend_connections = value->integer(1000, FleetConfig::max_backend_connections);
  }
  return config;
}

FleetConfig load_config(const std::filesystem::path& path) { return parse_config(read_toml(path)); }

std::string format_config(const FleetConfig& config) {
  const Service& service = config.service;
  std::string text =
      "# One Windhover fleet. [service] and mtu are only its first settings: change them with `hover settings`.\n";
  if (service.ipv4 || service.ipv6) {
    text += "\n[service]\n";
    if (service.ipv4) text += fmt::format("ipv4 = \"{}\"\n", service.ipv4);
    if (service.ipv6) text += fmt::format("ipv6 = \"{}\"\n", service.ipv6);
    std::vector<std::string> ports;
    const ServiceSettings settings = settings_in(config).value();
    ports.reserve(settings.ports.size());
    for (const ServicePort port : settings.ports)
      ports.push_back(port.is_tcp() ? to_string(port) : fmt::format("\"{}\"", port));
    text += fmt::format("ports = [{}]\ndrain_deadline_s = {}\n", fmt::join(ports, ", "), config.drain_deadline / 1s);
  }
  text += fmt::format("\n[network]\nmtu = {}\ncontrollers = {}\nbalancers = {}\n", config.mtu,
                      format_nodes(config.controllers), format_nodes(config.balancers));
  if (!config.routers.empty()) text += fmt::format("routers = {}\n", format_nodes(config.routers));
  if (const IdField field = config.quic_server_id; field.bytes != 0)
    text += fmt::format("\n[quic]\nserver_id_at = {}\nserver_id_bytes = {}\n", field.at, field.bytes);
  return text + fmt::format("\n[sizes]\ntracked_connections = {}\nfleet_connections = {}\nbackend_connections = {}\n",
                            config.tracked_connections, config.fleet_connections, config.backend_connections);
}

}  // namespace hover
