#include "daemon/gate/host/service_routes.hpp"

#include <algorithm>

#include "daemon/gate/host/preflight.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/routing.hpp"

namespace hover {
namespace {

bool contains(const auto& range, const auto& value) { return std::ranges::find(range, value) != range.end(); }

}  // namespace

ServiceRoutes::ServiceRoutes(std::span<const Link> fleet_devices, bool has_last_port)
    : fleet_devices_(fleet_devices), has_last_port_(has_last_port) {}

std::vector<Address> ServiceRoutes::earlier_addresses() const {
  std::vector<Address> addresses;
  for (const Rule& rule : listed_) {
    if (rule.table == gate_routing_table && rule.source && !contains(addresses, rule.source))
      addresses.push_back(rule.source);
  }
  return addresses;
}

void ServiceRoutes::want(const Rule& rule) {
  if (contains(wanted_, rule)) return;
  if (!contains(listed_, rule)) add_rule(rule);
  wanted_.push_back(rule);
}

// The rule for replies must not take the programs' questions for a route, which are asked in the name of the gate's
// device, nor other backends' replies to this host's containers. They jump to a spare copy of a rule that is not for
// them.
void ServiceRoutes::pass_forwarded(const Address& address, Rule landing) {
  Rule jump{.ipv4 = landing.ipv4,
            .table = landing.table,
            .priority = std::max(landing.priority, 2U) - 1,
            .source = address,
            .in_device = gate_device,
            .jumps_to = ++landing.priority};
  landing.out_device = "lo";
  want(landing);
  want(jump);
  if (sysctl_value(device_setting("ipv6", "all", "forwarding")) != 1) return;
  for (const Link& link : fleet_devices_) {
    jump.in_device = link.name;
    want(jump);
  }
}

// The way out comes first, so that no packet from the service ever leaves by another.
void ServiceRoutes::add(const Address& address) {
  const bool ipv4 = address.is_ipv4();
  ensure_sysctl(ipv4 ? "net/ipv4/ip_nonlocal_bind" : "net/ipv6/ip_nonlocal_bind", 1);
  if (!ipv4) {
    ensure_sysctl(device_setting("ipv6", gate_device, "disable_ipv6"), 0);
    // The device has a carrier only while this process runs.
    ensure_sysctl(device_setting("ipv6", gate_device, "ignore_routes_with_linkdown"), 0);
  }
  DeviceRouting device(gate_device);
  device.cover_family(ipv4, 0, gate_routing_table);

  const Rule base{
      .ipv4 = ipv4, .table = gate_routing_table, .priority = leading_priority(ipv4, gate_routing_table, listed_)};
  Rule local = base;
  local.skipped_length = longest_covering_prefix;

  // A firewall's reverse-path check must miss this rule, and has no port. But IPv4 files a path's MTU under the route
  // that it finds without one, so it has the decoy instead. The two are never joined: Linux would then route a packet
  // that a firewall has changed without its ports.
  Rule replies = base;
  replies.source = address;
  replies.needs_port = !ipv4 && !has_last_port_;
  replies.in_device = replies.needs_port ? "" : "lo";
  replies.skipped_group = decoy_group;
  if (replies.needs_port) pass_forwarded(address, local);
  want(replies);

  for (const Link& link : fleet_devices_) {
    local.in_device = link.name;
    want(local);
  }
  local.in_device.clear();
  local.out_device = "lo";
  want(local);

  DeviceRouting("lo").add_local_route(address, gate_routing_table);
  if (ipv4) device.add_source_address(address);
  added_.push_back(address);
}

// A rule goes after its address, and an older rule only once its successor is there.
void ServiceRoutes::remove_others(std::span<const Address> kept) const {
  for (const Address& address : earlier_addresses()) {
    if (!contains(kept, address)) DeviceRouting("lo").remove_local_route(address, gate_routing_table);
  }
  for (const Address& address : host_addresses(device_index(gate_device))) {
    if (!contains(kept, address)) DeviceRouting(gate_device).remove_address(address);
  }
  for (const Rule& rule : listed_) {
    const auto has_failed = [&](const Address& address) {
      return !contains(added_, address) && (rule.source ? rule.source == address : rule.ipv4 == address.is_ipv4());
    };
    const bool is_unsure = !rule.in_device.empty() && !rule.source && fleet_devices_.empty() && !kept.empty();
    if (rule.table == gate_routing_table && !contains(wanted_, rule) && !is_unsure &&
        std::ranges::none_of(kept, has_failed))
      remove_rule(rule);
  }
}

}  // namespace hover
