#include "os/routing.hpp"

#include <linux/fib_rules.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <array>

#include "os/fd.hpp"

namespace hover {
namespace {

uint8_t family_of(const Address& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }
uint8_t prefix_length(const Address& address) { return address.size() * 8; }

}  // namespace

unsigned device_index(const std::string& device) {
  const unsigned index = if_nametoindex(device.c_str());
  if (index == 0) throw Error("there is no network device {}; `ip link` lists them", device);
  return index;
}

DeviceRouting::DeviceRouting(const std::string& device)
    : device_(device), index_(device_index(device)), netlink_(NETLINK_ROUTE) {}

void DeviceRouting::bring_up(uint32_t mtu, uint32_t queue_length) {
  // A TUN has queues of its own. The default discipline would add 768 unused rings of that length: 25 MB at 4,096.
  // With none at all, TCP would hear of each drop, and it abandons a handshake whose SYN-ACK cannot be sent again.
  const tcmsg root{.tcm_ifindex = static_cast<int>(index_), .tcm_parent = TC_H_ROOT};
  mnl_attr_put_strz(netlink_.begin(RTM_NEWQDISC, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, root), TCA_KIND, "pfifo");
  finish("set the queueing discipline of");

  const ifinfomsg link{.ifi_index = static_cast<int>(index_), .ifi_flags = IFF_UP, .ifi_change = IFF_UP};
  nlmsghdr* request = netlink_.begin(RTM_NEWLINK, NLM_F_ACK, link);
  mnl_attr_put_u32(request, IFLA_MTU, mtu);
  mnl_attr_put_u32(request, IFLA_TXQLEN, queue_length);
  finish("bring up");
}

void DeviceRouting::add_address(const Address& address) {
  const ifaddrmsg header{family_of(address), prefix_length(address), IFA_F_NODAD, RT_SCOPE_UNIVERSE, index_};
  nlmsghdr* request = netlink_.begin(RTM_NEWADDR, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, header);
  mnl_attr_put(request, IFA_LOCAL, address.size(), address.data());
  // A deprecated address is never picked as the source of this host's own connections.
  const ifa_cacheinfo lifetimes{.ifa_prefered = 0, .ifa_valid = UINT32_MAX};
  mnl_attr_put(request, IFA_CACHEINFO, sizeof lifetimes, &lifetimes);
  finish("add an address to");
  if (address.is_ipv4()) return;

  // Linux makes an IPv6 address's route later, in one queue for all namespaces, which can be many seconds behind.
  const rtmsg route{.rtm_family = AF_INET6,
                    .rtm_dst_len = prefix_length(address),
                    .rtm_table = RT_TABLE_LOCAL,
                    .rtm_protocol = RTPROT_STATIC,
                    .rtm_scope = RT_SCOPE_HOST,
                    .rtm_type = RTN_LOCAL};
  request = netlink_.begin(RTM_NEWROUTE, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, route);
  mnl_attr_put(request, RTA_DST, address.size(), address.data());
  mnl_attr_put_u32(request, RTA_OIF, index_);
  finish("add a local route on");
}

void DeviceRouting::add_link(const Address& own, const Address& peer) {
  const ifaddrmsg header{family_of(own), prefix_length(own), 0, RT_SCOPE_LINK, index_};
  nlmsghdr* request = netlink_.begin(RTM_NEWADDR, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, header);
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

void DeviceRouting::capture_from(const Address& source, uint32_t table) {
  const rtmsg route{.rtm_family = family_of(source), .rtm_protocol = RTPROT_STATIC, .rtm_type = RTN_UNICAST};
  nlmsghdr* request = netlink_.begin(RTM_NEWROUTE, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, route);
  mnl_attr_put_u32(request, RTA_TABLE, table);
  mnl_attr_put_u32(request, RTA_OIF, index_);
  // Without a gateway, Linux makes a neighbour entry for each IPv6 phone, in one locked table that a flood can fill.
  constexpr std::array<uint8_t, 16> link_local{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};
  if (!source.is_ipv4()) mnl_attr_put(request, RTA_GATEWAY, link_local.size(), link_local.data());
  finish("add a route through");

  const fib_rule_hdr rule{.family = family_of(source), .src_len = prefix_length(source), .action = FR_ACT_TO_TBL};
  request = netlink_.begin(RTM_NEWRULE, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, rule);
  mnl_attr_put(request, FRA_SRC, source.size(), source.data());
  mnl_attr_put_u32(request, FRA_TABLE, table);
  mnl_attr_put_u32(request, FRA_PRIORITY, table);
  // By default systemd-networkd removes every rule that is neither its own nor the kernel's.
  mnl_attr_put_u8(request, FRA_PROTOCOL, RTPROT_KERNEL);
  finish("add a routing rule for");
}

void DeviceRouting::finish(std::string_view what) {
  const int error = netlink_.finish();
  if (error != 0 && error != EEXIST) fail(fmt::format("{} {}", what, device_), error);
}

}  // namespace hover
