#include "os/net/links.hpp"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_link.h>
#include <linux/rtnetlink.h>
#include <net/if_arp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "os/fd.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/netlink.hpp"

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
  const auto number_in = [](const nlattr* attribute) { return attribute != nullptr ? mnl_attr_get_u32(attribute) : 0; };
  link.master = number_in(find(IFLA_MASTER));
  if (find(IFLA_LINK_NETNSID) == nullptr) link.below = number_in(find(IFLA_LINK));
  link.xdp_program = number_in(find_nested(find(IFLA_XDP), IFLA_XDP_PROG_ID));
  if (const nlattr* mac = find(IFLA_ADDRESS); mac != nullptr && link.is_ethernet)
    std::memcpy(&link.mac, mnl_attr_get_payload(mac), ETH_ALEN);

  if (const nlattr* kind = find_nested(find(IFLA_LINKINFO), IFLA_INFO_KIND)) link.kind = mnl_attr_get_str(kind);
  const auto detail = [&](uint16_t type) {
    return find_nested(find_nested(find(IFLA_LINKINFO), IFLA_INFO_DATA), type);
  };
  if (link.kind == "tun") link.tun_queues = number_in(detail(IFLA_TUN_NUM_QUEUES));
  if (link.kind == "vlan" && link.below != 0 && mnl_attr_get_u16(detail(IFLA_VLAN_PROTOCOL)) == htons(ETH_P_8021Q))
    link.vlan = mnl_attr_get_u16(detail(IFLA_VLAN_ID));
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

const Link* find_link(std::span<const Link> links, unsigned index) {
  const auto found = std::ranges::find(links, index, &Link::index);
  return found != links.end() ? &*found : nullptr;
}

const Link* find_link(std::span<const Link> links, std::string_view name) {
  const auto found = std::ranges::find(links, name, &Link::name);
  return found != links.end() ? &*found : nullptr;
}

void set_sysctl(const std::string& path, long value) {
  if (!(std::ofstream("/proc/sys/" + path) << value << std::flush)) fail("set /proc/sys/" + path);
}

void ensure_sysctl(const std::string& path, long value) {
  if (sysctl_value(path) != value) set_sysctl(path, value);
}

std::string device_setting(std::string_view family, std::string_view device, std::string_view name) {
  return fmt::format("net/{}/conf/{}/{}", family, device, name);
}

uint64_t namespace_id() {
  const Fd probe(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  checked(getsockopt(probe.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size), "name the network namespace");
  return cookie;
}

}  // namespace hover
