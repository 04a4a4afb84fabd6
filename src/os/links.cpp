#include "os/links.hpp"

#include <linux/if_link.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>
#include <sys/socket.h>

#include <fstream>

#include "os/fd.hpp"
#include "os/netlink.hpp"

namespace hover {
namespace {

Link link_in(const nlmsghdr& answer) {
  const auto& header = header_of<ifinfomsg>(answer);
  const auto find = [&](uint16_t type) { return find_attribute<ifinfomsg>(answer, type); };
  Link link{static_cast<unsigned>(header.ifi_index), mnl_attr_get_str(find(IFLA_IFNAME)),
            header.ifi_type == ARPHRD_ETHER};
  link.mtu = mnl_attr_get_u32(find(IFLA_MTU));
  link.group = mnl_attr_get_u32(find(IFLA_GROUP));
  link.has_carrier = mnl_attr_get_u8(find(IFLA_CARRIER)) != 0;
  const nlattr* kind = find_nested(find(IFLA_LINKINFO), IFLA_INFO_KIND);
  const nlattr* queues = find_nested(find_nested(find(IFLA_LINKINFO), IFLA_INFO_DATA), IFLA_TUN_NUM_QUEUES);
  if (kind != nullptr && queues != nullptr && std::string_view(mnl_attr_get_str(kind)) == "tun") {
    link.tun_queues = mnl_attr_get_u32(queues);
  }
  return link;
}

}  // namespace

std::vector<Link> list_links() {
  return list_whole<Link>(
      "list the network devices",
      [](Netlink& netlink) {
        mnl_attr_put_u32(netlink.begin(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}), IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS);
      },
      [](const nlmsghdr& answer, std::vector<Link>& links) { links.push_back(link_in(answer)); });
}

void set_sysctl(const std::string& path, long value) {
  if (!(std::ofstream("/proc/sys/" + path) << value << std::flush)) fail("set /proc/sys/" + path);
}

uint64_t namespace_id() {
  const Fd probe(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  checked(getsockopt(probe.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size), "name the network namespace");
  return cookie;
}

}  // namespace hover
