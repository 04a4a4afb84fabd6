#include "os/net/routing.hpp"

#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <algorithm>
#include <array>

#include "os/fd.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/links.hpp"

namespace hover {
namespace {

uint8_t family_of(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }
uint8_t prefix_length(const Address& address) { return address.size() * 8; }

constexpr uint16_t add_flags = NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL;

bool is_ip(uint8_t family) { return family == AF_INET || family == AF_INET6; }

}  // namespace

unsigned device_index(const std::string& device) {
  const unsigned index = if_nametoindex(device.c_str());
  if (index == 0 && errno != ENODEV) fail("find " + device);
  if (index == 0) throw Error("there is no network device {}; `ip link` lists them", device);
  return index;
}

std::vector<Address> host_addresses(std::optional<unsigned> device) {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{}); };
  return list_whole<Address>("list the host's addresses", ask, [&](const nlmsghdr& answer, auto& addresses) {
    const auto& header = header_of<ifaddrmsg>(answer);
    const nlattr* own_end = find_attribute<ifaddrmsg>(answer, IFA_LOCAL);  // If so, the other may be the peer's.
    const nlattr* address = own_end != nullptr ? own_end : find_attribute<ifaddrmsg>(answer, IFA_ADDRESS);
    if (header.ifa_index == device.value_or(header.ifa_index) && header.ifa_scope != RT_SCOPE_LINK &&
        is_ip(header.ifa_family) && address != nullptr)
      addresses.push_back(address_in(address));
  });
}

std::set<unsigned> devices_to_routers() {
  const auto ask = [](Netlink& netlink) { netlink.begin(RTM_GETROUTE, NLM_F_DUMP, rtmsg{}); };
  const auto devices = list_whole<unsigned>("list the host's routes", ask, [&](const nlmsghdr& answer, auto& found) {
    const auto find = [&](uint16_t type) { return find_attribute<rtmsg>(answer, type); };
    if (find(RTA_OIF) != nullptr && (find(RTA_GATEWAY) != nullptr || find(RTA_VIA) != nullptr))
      found.push_back(mnl_attr_get_u32(find(RTA_OIF)));
  });
  return {devices.begin(), devices.end()};
}

DeviceRouting::DeviceRouting(const std::string& device)
    : device_(device), index_(device_index(device)), netlink_(NETLINK_ROUTE) {}

void DeviceRouting::bring_up(uint32_t mtu, uint32_t queue_length) {
  // A TUN has queues of its own. The default discipline would add 768 unused rings of that length: 25 MB at 4,096.
  // With none at all, TCP would hear of each drop, and it abandons a handshake whose SYN-ACK cannot be sent again.
  const tcmsg root{.tcm_ifindex = static_cast<int>(index_), .tcm_parent = TC_H_ROOT};
  mnl_attr_put_strz(netlink_.begin(RTM_NEWQDISC, add_flags, root), TCA_KIND, "pfifo");
  finish("set the queueing discipline of");

  const ifinfomsg link{.ifi_index = static_cast<int>(index_), .ifi_flags = IFF_UP, .ifi_change = IFF_UP};
  nlmsghdr* request = netlink_.begin(RTM_NEWLINK, NLM_F_ACK, link);
  mnl_attr_put_u32(request, IFLA_MTU, mtu);
  mnl_attr_put_u32(request, IFLA_TXQLEN, queue_length);
  finish("bring up");
}

// The kernel announces a change of group even if it changes nothing, and a gate mends its host at each announcement.
void DeviceRouting::join_group(uint32_t group) {
  if (std::ranges::any_of(list_links(), [&](const Link& link) { return link.index == index_ && link.group == group; }))
    return;
  const ifinfomsg link{.ifi_index = static_cast<int>(index_)};
  mnl_attr_put_u32(netlink_.begin(RTM_NEWLINK, NLM_F_ACK, link), IFLA_GROUP, group);
  finish("set the group of");
}

void DeviceRouting::cover_family(bool ipv4, uint8_t length, uint32_t table) {
  const rtmsg route{.rtm_family = static_cast<uint8_t>(ipv4 ? AF_INET : AF_INET6),
                    .rtm_dst_len = length,
                    .rtm_protocol = RTPROT_STATIC,
                    .rtm_type = RTN_UNICAST};
  for (uint32_t part = 0; part < 1U << length; ++part) {
    const std::array<uint8_t, 16> prefix{static_cast<uint8_t>(part << (8 - length))};
    nlmsghdr* request = netlink_.begin(RTM_NEWROUTE, add_flags, route);
    mnl_attr_put(request, RTA_DST, ipv4 ? 4 : 16, prefix.data());
    mnl_attr_put_u32(request, RTA_TABLE, table);
    mnl_attr_put_u32(request, RTA_OIF, index_);
    // Without a gateway, Linux makes a neighbour entry for each IPv6 client, in one locked table that a flood can fill.
    constexpr std::array<uint8_t, 16> link_local{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
    if (!ipv4) mnl_attr_put(request, RTA_GATEWAY, link_local.size(), link_local.data());
    finish("add a route through");
  }
}

// Linux makes an IPv6 address's route later, in one queue for all namespaces, which can be many seconds behind.
void DeviceRouting::add_address(const Address& address) {
  edit_address(Edit::add, address);
  if (!address.is_ipv4()) add_local_route(address, RT_TABLE_LOCAL);
}

// Linux gives a new address a local route, which would draw RSTs for the host's open calls to it. So until that is
// removed, an earlier one hides it.
void DeviceRouting::add_source_address(const Address& address) {
  const bool is_new = std::ranges::count(host_addresses(index_), address) == 0;
  if (is_new && !route_to_address(address).value_or(RouteFacts{}).local) {
    begin_route(Edit::add, address, RTN_THROW, RT_TABLE_LOCAL);
    finish("hide an address of");
  }
  if (is_new) edit_address(Edit::add, address);
  remove_local_route(address, RT_TABLE_LOCAL);
  begin_route(Edit::remove, address, RTN_THROW, RT_TABLE_LOCAL);
  finish("stop hiding an address of", Edit::remove);
}

void DeviceRouting::remove_address(const Address& address) { edit_address(Edit::remove, address); }

void DeviceRouting::edit_address(Edit edit, const Address& address) {
  const bool adds = edit == Edit::add;
  const ifaddrmsg header{family_of(address), prefix_length(address), IFA_F_NODAD, RT_SCOPE_UNIVERSE, index_};
  nlmsghdr* request = netlink_.begin(adds ? RTM_NEWADDR : RTM_DELADDR, adds ? add_flags : NLM_F_ACK, header);
  mnl_attr_put(request, IFA_LOCAL, address.size(), address.data());
  // A deprecated address is never picked as the source of this host's own connections.
  const ifa_cacheinfo lifetimes{.ifa_prefered = 0, .ifa_valid = UINT32_MAX};
  mnl_attr_put(request, IFA_CACHEINFO, sizeof lifetimes, &lifetimes);
  // A route to it in the main table would hide the way to the address's other hosts.
  if (!address.is_ipv4()) mnl_attr_put_u32(request, IFA_FLAGS, IFA_F_NODAD | IFA_F_NOPREFIXROUTE);
  finish(adds ? "add an address to" : "remove an address from", edit);
}

nlmsghdr* DeviceRouting::begin_route(Edit edit, const Address& destination, uint8_t type, uint32_t table) {
  const bool adds = edit == Edit::add;
  const rtmsg header{.rtm_family = family_of(destination),
                     .rtm_dst_len = prefix_length(destination),
                     .rtm_protocol = static_cast<uint8_t>(adds ? RTPROT_STATIC : RTPROT_UNSPEC),
                     .rtm_scope = static_cast<uint8_t>(type == RTN_LOCAL ? RT_SCOPE_HOST : RT_SCOPE_UNIVERSE),
                     .rtm_type = type};
  nlmsghdr* request = netlink_.begin(adds ? RTM_NEWROUTE : RTM_DELROUTE, adds ? add_flags : NLM_F_ACK, header);
  mnl_attr_put(request, RTA_DST, destination.size(), destination.data());
  mnl_attr_put_u32(request, RTA_TABLE, table);
  if (type == RTN_LOCAL) mnl_attr_put_u32(request, RTA_OIF, index_);
  return request;
}

void DeviceRouting::add_local_route(const Address& address, uint32_t table) {
  begin_route(Edit::add, address, RTN_LOCAL, table);
  finish("add a local route on");
}

void DeviceRouting::remove_local_route(const Address& address, uint32_t table) {
  constexpr int most_routes = 8;
  for (int removed = 0; removed < most_routes; ++removed) {
    begin_route(Edit::remove, address, RTN_LOCAL, table);
    if (!finish("remove a local route from", Edit::remove)) break;
  }
}

void DeviceRouting::add_link(const Address& own, const Address& peer) {
  const ifaddrmsg header{family_of(own), prefix_length(own), 0, RT_SCOPE_LINK, index_};
  nlmsghdr* request = netlink_.begin(RTM_NEWADDR, add_flags, header);
  mnl_attr_put(request, IFA_LOCAL, own.size(), own.data());
  mnl_attr_put(request, IFA_ADDRESS, peer.size(), peer.data());
  finish("add an address to");
}

void DeviceRouting::capture_to(const Address& destination) {
  const rtmsg route{.rtm_family = family_of(destination),
                    .rtm_dst_len = prefix_length(destination),
                    .rtm_table = RT_TABLE_MAIN,
                    .rtm_protocol = RTPROT_STATIC,
                    .rtm_type = RTN_UNICAST};
  nlmsghdr* request = netlink_.begin(RTM_NEWROUTE, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE, route);
  mnl_attr_put(request, RTA_DST, destination.size(), destination.data());
  mnl_attr_put_u32(request, RTA_OIF, index_);
  finish("route the service into");
}

bool DeviceRouting::finish(std::string_view what, Edit edit) {
  const int error = netlink_.finish();
  const bool is_so = edit == Edit::add ? error == EEXIST : error == ENOENT || error == ESRCH || error == EADDRNOTAVAIL;
  if (error != 0 && !is_so) fail(fmt::format("{} {}", what, device_), error);
  return error == 0;
}

}  // namespace hover
