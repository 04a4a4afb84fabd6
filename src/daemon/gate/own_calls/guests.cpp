#include "daemon/gate/own_calls/guests.hpp"

#include <algorithm>

#include "bpf/gate/own_calls/local_addresses.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/routing.hpp"
#include "os/net/traffic_control.hpp"

namespace hover {
namespace {

std::string setting_of(bool ipv4, std::string_view device, std::string_view name) {
  return fmt::format("net/{}/conf/{}/{}", ipv4 ? "ipv4" : "ipv6", device, name);
}

std::vector<Address> addresses_on(std::span<const Link> links) {
  std::vector<Address> addresses;
  for (const Link& link : links) std::ranges::copy(host_addresses(link.index), std::back_inserter(addresses));
  return addresses;
}

// Masquerading would give an IPv6 call the very address that it calls as its source, unless it must take the uplink's.
// That holds for the host's own calls too, so it is asked only of an uplink whose address they prefer anyway.
void keep_to_uplinks_sources(std::span<const Link> uplinks) {
  constexpr long by_gate = 2;  // To the kernel that is 1, which is left to the operator.
  for (const Link& uplink : uplinks) {
    const std::string setting = setting_of(false, uplink.name, "use_oif_addrs_only");
    const long wanted = has_preferred_ipv6_address(uplink.index) ? by_gate : 0;
    if (sysctl_value(setting) == by_gate - wanted) set_sysctl(setting, wanted);
  }
}

}  // namespace

bool may_lead_to_guests(const Link& link) {
  const bool is_virtual = link.kind == "bridge" || link.kind == "veth" || link.kind == "netkit" || link.kind == "tun";
  return is_virtual && link.is_ethernet && link.master == 0 && !link.name.starts_with("hover");
}

bool let_marks_pass(const Address& service, std::span<const Link> uplinks, std::span<const Link> to_guests) {
  const bool ipv4 = service.is_ipv4();
  const auto forwards = [&](const Link& link) { return sysctl_value(setting_of(ipv4, link.name, "forwarding")) == 1; };
  const bool has_guests = std::ranges::any_of(to_guests, forwards);
  if (!has_guests && !has_rules_of_its_own(ipv4, gate_routing_table)) return false;
  // IPv4's replies come by the loopback, where the host would take a forged one if it did not pass the local table too.
  // IPv6's must pass it in a firewall's reverse-path check.
  pass_local_table(ipv4, call_mark, ~(call_mark ^ reply_mark));
  if (!has_guests) return false;
  pass_captures(service, reply_mark, gate_routing_table);
  // A firewall may redirect a guest's call to a proxy on the host, after the call has been marked.
  std::vector<Address> proxies = addresses_on(uplinks);
  std::ranges::copy(addresses_on(to_guests), std::back_inserter(proxies));
  keep_local(ipv4, call_mark, proxies, gate_routing_table);
  if (!ipv4) keep_to_uplinks_sources(uplinks);
  if (const std::string by_loopback = setting_of(true, "lo", "forwarding"); ipv4 && sysctl_value(by_loopback) == 0)
    set_sysctl(by_loopback, 1);
  return true;
}

void GuestFilters::tend(std::span<const Link> to_guests) {
  const BpfObject& object = programs_.object();
  std::erase_if(attachments_, [&](const auto& attached) { return find_link(to_guests, attached.first) == nullptr; });
  for (const Link& link : to_guests) {
    const FilterPlace place{link.index, Side::ingress, side_filter_priority};
    if (link.kind == "bridge") {
      if (attached_filter(place) != object.program_id(GatePrograms::box))
        attach_filter(place, object.program_fd(GatePrograms::box));
    } else if (!attachments_.contains(link.index)) {
      attachments_[link.index] = run_before_filters(place, object.program_fd(GatePrograms::box));
    }
  }
  if (const std::filesystem::path pins = options_.pins(); !pins.empty()) pin_only(attachments_, pins / "guests");
}

}  // namespace hover
