#include "cli/doctor/gate_checks.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "daemon/gate/host/preflight.hpp"
#include "fleet/base/text.hpp"
#include "fleet/messages/checkup.hpp"
#include "os/fd.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/rules.hpp"
#include "os/net/traffic_control.hpp"

namespace hover {
namespace {

[[noreturn]] void report_missing(const std::string& what) {
  throw Error("{}. A running gate mends that, or logs why it cannot. Run: systemctl restart windhover-gate", what);
}

bool has_filter(unsigned device, Side side) { return attached_filter({device, side, gate_filter_priority}) != 0; }

// The devices that a gate has chosen, or was told, to take the balancers' packets from.
std::vector<Link> filtered_devices() {
  std::vector<Link> links = list_links();
  std::erase_if(links, [](const Link& link) {
    return link.name == gate_device ||
           (!has_filter(link.index, Side::ingress) && !has_filter(link.index, Side::egress));
  });
  return links;
}

void require_both_filters(const std::string& name, unsigned device) {
  if (!has_filter(device, Side::ingress)) report_missing(name + " has no ingress filter");
  if (!has_filter(device, Side::egress)) report_missing(name + " has no egress filter");
}

void require_capture(const Address& address) {
  const auto is_its = [&](const Rule& rule) {
    return rule.table == gate_routing_table && rule.source == address && rule.jumps_to == 0;
  };
  if (std::ranges::none_of(list_rules(), is_its))
    report_missing(fmt::format("no rule sends what comes from {} into {}", address, gate_device));
  if (!route_to_address(address, address).value_or(RouteFacts{}).local)
    report_missing(fmt::format("this host lacks the address {}", address));
}

}  // namespace

std::string check_gate_host(const FleetConfig& fleet, Ipv4 address) {
  std::vector<Link> devices = filtered_devices();
  if (devices.empty()) devices.emplace_back();  // With no name, the ones that a gate would choose.
  std::set<std::string> faults;
  for (const Link& device : devices) {
    for (std::string& fault : gate_host_faults(fleet, address, device.name)) faults.insert(std::move(fault));
  }
  if (!faults.empty()) throw Error("{}", fmt::join(faults, ". Also, "));
  return "it has what a gate needs";
}

std::string check_gate_host_setup(const std::vector<Address>& addresses) {
  const std::optional<DeviceFacts> own = describe_device(gate_device);
  if (!own) report_missing(fmt::format("there is no device {}", gate_device));
  require_both_filters(gate_device, own->index);
  std::vector<std::string> names;
  for (const Link& device : filtered_devices()) {
    require_both_filters(device.name, device.index);
    names.push_back(device.name);
  }
  if (names.empty()) report_missing("no device has the filter that takes the balancers' packets");
  for (const Address& address : addresses) require_capture(address);
  return fmt::format("on {} and {}, with the service's addresses and rules", fmt::join(names, ", "), gate_device);
}

// The gate's device then has no carrier.
std::string check_no_way_round_gate() {
  for (const char* family : {"ipv4", "ipv6"}) {
    for (const char* device : {"all", "default", gate_device}) {
      const auto setting = sysctl_value(fmt::format("net/{}/conf/{}/ignore_routes_with_linkdown", family, device));
      if (setting.value_or(0) == 0) continue;
      throw Error("the server's packets would go round it. Run: sysctl net.{}.conf.{}.ignore_routes_with_linkdown=0",
                  family, device);
    }
  }
  return "its route holds";
}

std::string check_conntrack_room() {
  const long count = sysctl_value("net/netfilter/nf_conntrack_count").value_or(0);
  const long most = sysctl_value("net/netfilter/nf_conntrack_max").value_or(0);
  if (count == 0 || most == 0) return "it limits nothing";
  if (count < most - most / 100) return fmt::format("{} of its {} entries are in use", count, most);
  throw Error(
      "its table is full, so the host may drop new connections, this command's too. Run: sysctl "
      "net.netfilter.nf_conntrack_max={}",
      2 * most);
}

std::string check_replies(const std::string& metrics) {
  std::vector<std::string> families;
  for (const int version : {4, 6}) {
    const std::string name = fmt::format(R"(hover_gate_reply_relays{{family="ipv{}"}} )", version);
    if (const size_t at = metrics.find(name); at != std::string::npos && metrics[at + name.size()] != '0')
      families.push_back(fmt::format("IPv{}", version));
  }
  if (!families.empty()) throw Error("{} {}", fmt::join(families, " and "), relayed_replies);
  return "none goes through a balancer";
}

}  // namespace hover
