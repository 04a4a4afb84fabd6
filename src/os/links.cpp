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

// The attribute of this type among those in `size` bytes, or null.
const nlattr* find_attribute(const void* attributes, size_t size, uint16_t type) {
  std::pair<uint16_t, const nlattr*> wanted{type, nullptr};
  const mnl_attr_cb_t match = [](const nlattr* attribute, void* data) {
    auto& [its_type, found] = *static_cast<decltype(wanted)*>(data);
    if (mnl_attr_get_type(attribute) == its_type) found = attribute;
    return MNL_CB_OK;
  };
  mnl_attr_parse_payload(attributes, size, match, &wanted);
  return wanted.second;
}

const nlattr* find_nested(const nlattr* nest, uint16_t type) {
  return nest == nullptr ? nullptr : find_attribute(mnl_attr_get_payload(nest), mnl_attr_get_payload_len(nest), type);
}

Link link_in(const nlmsghdr& answer) {
  const auto& header = *static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&answer));
  const auto find = [&](uint16_t type) {
    return find_attribute(&header + 1, mnl_nlmsg_get_payload_len(&answer) - sizeof header, type);
  };
  Link link{static_cast<unsigned>(header.ifi_index), mnl_attr_get_str(find(IFLA_IFNAME)),
            header.ifi_type == ARPHRD_ETHER};
  const nlattr* kind = find_nested(find(IFLA_LINKINFO), IFLA_INFO_KIND);
  const nlattr* queues = find_nested(find_nested(find(IFLA_LINKINFO), IFLA_INFO_DATA), IFLA_TUN_NUM_QUEUES);
  if (kind != nullptr && queues != nullptr && std::string_view(mnl_attr_get_str(kind)) == "tun") {
    link.tun_queues = mnl_attr_get_u32(queues);
  }
  return link;
}

}  // namespace

std::vector<Link> list_links() {
  Netlink netlink(NETLINK_ROUTE);
  mnl_attr_put_u32(netlink.begin(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}), IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS);
  std::vector<Link> links;
  const int error = netlink.finish([&](const nlmsghdr& answer) { links.push_back(link_in(answer)); });
  if (error != 0) fail("list the network devices", error);
  return links;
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
