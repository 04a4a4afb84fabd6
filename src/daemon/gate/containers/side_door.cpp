#include "daemon/gate/containers/side_door.hpp"

#include <linux/fib_rules.h>
#include <linux/if_ether.h>
#include <linux/rtnetlink.h>
#include <linux/veth.h>
#include <net/if.h>

#include "bpf/gate/layout.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "daemon/gate/host/service_routes.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/routing.hpp"
#include "os/net/traffic_control.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

constexpr uint16_t door_filter_priority = 6086;
constexpr uint32_t door_table = gate_routing_table + 1;
constexpr uint16_t add_flags = NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL;

// What is so already is no error.
void finish(Netlink& netlink, std::string_view what, int if_so = EEXIST) {
  if (const int error = netlink.finish(); error != 0 && error != if_so) fail(what, error);
}

void add_pair(const std::string& nodes_end, const Netns& node, uint64_t mac) {
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request = netlink.begin(RTM_NEWLINK, add_flags, ifinfomsg{});
  mnl_attr_put_strz(request, IFLA_IFNAME, door_device);
  mnl_attr_put(request, IFLA_ADDRESS, ETH_ALEN, &mac);
  nlattr* info = mnl_attr_nest_start(request, IFLA_LINKINFO);
  mnl_attr_put_strz(request, IFLA_INFO_KIND, "veth");
  nlattr* data = mnl_attr_nest_start(request, IFLA_INFO_DATA);
  nlattr* peer = mnl_attr_nest_start(request, VETH_INFO_PEER);
  mnl_nlmsg_put_extra_header(request, sizeof(ifinfomsg));
  mnl_attr_put_strz(request, IFLA_IFNAME, nodes_end.c_str());
  mnl_attr_put(request, IFLA_ADDRESS, ETH_ALEN, &mac);
  mnl_attr_put_u32(request, IFLA_NET_NS_FD, node.fd());
  for (nlattr* nest : {peer, data, info}) mnl_attr_nest_end(request, nest);
  const int error = netlink.finish();
  if (error == EEXIST) {
    throw Error("{0} still leads to the namespace that it had. Stop what runs there, or run `ip link delete {0}`",
                nodes_end);
  }
  if (error != 0) fail("make a side door", error);
}

// With no ARP, a frame is addressed to the device that sends it, and the other end has the same address.
void bring_up(unsigned device, uint32_t flags, std::optional<uint32_t> mtu = {}) {
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request =
      netlink.begin(RTM_NEWLINK, NLM_F_ACK,
                    ifinfomsg{.ifi_index = static_cast<int>(device), .ifi_flags = flags, .ifi_change = flags});
  if (mtu) mnl_attr_put_u32(request, IFLA_MTU, *mtu);
  finish(netlink, "bring up a side door", 0);
}

void turn_ipv6(const std::string& device, bool on) {
  const std::string setting = fmt::format("net/ipv6/conf/{}/disable_ipv6", device);
  if (sysctl_value(setting) == (on ? 1 : 0)) set_sysctl(setting, on ? 0 : 1);
}

bool has_ipv6() { return sysctl_value("net/ipv6/conf/all/disable_ipv6").has_value(); }

// The programs ask for routes in the name of the gate's device, so this sends all that is theirs by the door.
void edit_rule(uint16_t type, uint8_t family) {
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request = netlink.begin(type, type == RTM_NEWRULE ? add_flags : NLM_F_ACK,
                                    fib_rule_hdr{.family = family, .action = FR_ACT_TO_TBL});
  mnl_attr_put_u32(request, FRA_TABLE, door_table);
  mnl_attr_put_u32(request, FRA_PRIORITY, 1);
  mnl_attr_put_strz(request, FRA_IIFNAME, gate_device);
  finish(netlink, "change a side door's routing rule", type == RTM_NEWRULE ? EEXIST : ENOENT);
}

// Without a gateway, Linux would make a neighbour entry for each client.
void route_through(unsigned door, uint8_t family) {
  constexpr std::array<uint8_t, 4> gateway{169, 254, 60, 80};
  constexpr std::array<uint8_t, 16> ipv6_gateway{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  const rtmsg route{.rtm_family = family,
                    .rtm_protocol = RTPROT_STATIC,
                    .rtm_type = RTN_UNICAST,
                    .rtm_flags = family == AF_INET ? RTNH_F_ONLINK : 0U};
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request = netlink.begin(RTM_NEWROUTE, add_flags, route);
  mnl_attr_put_u32(request, RTA_TABLE, door_table);
  mnl_attr_put_u32(request, RTA_OIF, door);
  const ByteView via = family == AF_INET ? ByteView(gateway) : ByteView(ipv6_gateway);
  mnl_attr_put(request, RTA_GATEWAY, via.size(), via.data());
  finish(netlink, "add a route through a side door");
  edit_rule(RTM_NEWRULE, family);
}

void remove_device(unsigned device) {
  Netlink netlink(NETLINK_ROUTE);
  netlink.begin(RTM_DELLINK, NLM_F_ACK, ifinfomsg{.ifi_index = static_cast<int>(device)});
  finish(netlink, "remove a device", ENODEV);
}

}  // namespace

std::string door_device_of(Ipv4 alias) { return fmt::format("hover-{:x}", alias.value); }

SideDoor open_side_door(Ipv4 alias, const Netns& inside, const Netns& node, uint32_t mtu, int filter) {
  SideDoor door{.name = alias.value};
  const std::string nodes_end = door_device_of(alias);
  const std::vector<Link> links = list_links();
  const Link* found = find_link(links, door_device);
  if (found != nullptr && found->mac != door.mac()) remove_device(found->index);  // A former endpoint's.
  if (found == nullptr || found->mac != door.mac()) add_pair(nodes_end, node, door.mac());
  {
    const Netns::Visit visit(node, inside);
    door.device = device_index(nodes_end);
    turn_ipv6(nodes_end, false);
    attach_filter({door.device, Side::ingress, door_filter_priority}, filter);
    bring_up(door.device, IFF_UP | IFF_NOARP, mtu);
  }
  const unsigned own_end = device_index(door_device);
  turn_ipv6(door_device, true);
  bring_up(own_end, IFF_UP | IFF_NOARP, mtu);
  bring_up(loopback_index, IFF_UP);  // The gate tries the server by it.
  route_through(own_end, AF_INET);
  if (has_ipv6()) route_through(own_end, AF_INET6);
  return door;
}

void clear_namespace() {
  if (if_nametoindex(gate_device) != 0) ServiceRoutes({}, false).remove_others({});
  for (const Link& link : list_links()) {
    if (link.name.starts_with("hover")) {
      remove_device(link.index);
    } else {
      detach_filter({link.index, Side::egress, guard_filter_priority});
    }
  }
  edit_rule(RTM_DELRULE, AF_INET);
  if (has_ipv6()) edit_rule(RTM_DELRULE, AF_INET6);
}

}  // namespace hover
