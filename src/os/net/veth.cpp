#include "os/net/veth.hpp"

#include <linux/ethtool.h>
#include <linux/if_ether.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <linux/veth.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include "os/fd.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/links.hpp"
#include "os/net/netlink.hpp"

namespace hover {
namespace {

bool is_veth(const std::string& name) { return describe_device(name).value_or(DeviceFacts()).kind == "veth"; }

void describe_end(nlmsghdr* request, const std::string& name, uint32_t queues) {
  mnl_attr_put_strz(request, IFLA_IFNAME, name.c_str());
  mnl_attr_put_u32(request, IFLA_NUM_TX_QUEUES, queues);
  mnl_attr_put_u32(request, IFLA_NUM_RX_QUEUES, queues);
}

void add_pair(const std::string& one, const std::string& other, uint32_t queues) {
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request = netlink.begin(RTM_NEWLINK, NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL, ifinfomsg{});
  describe_end(request, one, queues);
  nlattr* info = mnl_attr_nest_start(request, IFLA_LINKINFO);
  mnl_attr_put_strz(request, IFLA_INFO_KIND, "veth");
  nlattr* data = mnl_attr_nest_start(request, IFLA_INFO_DATA);
  nlattr* peer = mnl_attr_nest_start(request, VETH_INFO_PEER);
  mnl_nlmsg_put_extra_header(request, sizeof(ifinfomsg));
  describe_end(request, other, queues);
  for (nlattr* nest : {peer, data, info}) mnl_attr_nest_end(request, nest);
  if (const int error = netlink.finish()) fail(fmt::format("make the veth pair {} and {}", one, other), error);
}

void set_offload(const std::string& device, uint32_t command, bool on) {
  const Fd any(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  ethtool_value value{command, on ? 1U : 0U};
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&value);
  checked(ioctl(any.get(), SIOCETHTOOL, &request), fmt::format("set the offloads of {}", device));
}

void bring_up(const std::string& device) {
  const std::string no_ipv6 = fmt::format("net/ipv6/conf/{}/disable_ipv6", device);
  if (sysctl_value(no_ipv6) == 0) set_sysctl(no_ipv6, 1);
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request = netlink.begin(RTM_NEWLINK, NLM_F_ACK, ifinfomsg{.ifi_flags = IFF_UP, .ifi_change = IFF_UP});
  mnl_attr_put_strz(request, IFLA_IFNAME, device.c_str());
  mnl_attr_put_u32(request, IFLA_MTU, ETH_MAX_MTU);
  if (const int error = netlink.finish()) fail(fmt::format("bring up {}", device), error);
}

}  // namespace

void make_merging_veth_pair(const std::string& entrance, const std::string& exit, uint32_t queues) {
  if (!is_veth(entrance) || !is_veth(exit)) add_pair(entrance, exit, queues);
  set_offload(entrance, ETHTOOL_STSO, false);  // Otherwise the far end expects large segments, and merges none.
  set_offload(exit, ETHTOOL_SGRO, true);
  bring_up(exit);
  bring_up(entrance);
  // Asking also makes Linux act on the carrier at once. Until it does, the device drops what it is sent.
  if (!describe_device(entrance).value_or(DeviceFacts()).running) throw Error("{} has no carrier", entrance);
}

void remove_veth_pair(const std::string& end) noexcept try {
  if (!is_veth(end)) return;
  Netlink netlink(NETLINK_ROUTE);
  mnl_attr_put_strz(netlink.begin(RTM_DELLINK, NLM_F_ACK, ifinfomsg{}), IFLA_IFNAME, end.c_str());
  std::ignore = netlink.finish();
} catch (const Error&) {  // NOLINT(bugprone-empty-catch): one that stays does no harm
}

}  // namespace hover
