#include "os/host_facts.hpp"

#include <arpa/inet.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <fstream>

#include "os/fd.hpp"
#include "os/netlink.hpp"

namespace hover {
namespace {

int read_route_attribute(const nlattr* attribute, void* facts) {
  RouteFacts& route = *static_cast<RouteFacts*>(facts);
  if (mnl_attr_get_type(attribute) == RTA_PREFSRC && mnl_attr_get_payload_len(attribute) == 4)
    route.source = {ntohl(mnl_attr_get_u32(attribute))};
  std::array<char, IF_NAMESIZE> name{};
  if (mnl_attr_get_type(attribute) == RTA_OIF && if_indextoname(mnl_attr_get_u32(attribute), name.data())) {
    route.device = name.data();
  }
  return MNL_CB_OK;
}

std::optional<RouteFacts> read_route(Netlink& netlink) {
  RouteFacts route;
  const int error = netlink.finish([&](const nlmsghdr& answer) {
    route.local = static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&answer))->rtm_type == RTN_LOCAL;
    mnl_attr_parse(&answer, sizeof(rtmsg), read_route_attribute, &route);
  });
  if (error != 0) return std::nullopt;
  return route;
}

std::optional<RouteFacts> ask_route(Ipv4 destination, Ipv4 source, unsigned flags) {
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request = netlink.begin(
      RTM_GETROUTE, NLM_F_ACK, rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_src_len = 32, .rtm_flags = flags});
  mnl_attr_put_u32(request, RTA_DST, htonl(destination.value));
  mnl_attr_put_u32(request, RTA_SRC, htonl(source.value));
  return read_route(netlink);
}

int read_device_attribute(const nlattr* attribute, void* facts) {
  DeviceFacts& device = *static_cast<DeviceFacts*>(facts);
  if (mnl_attr_get_type(attribute) == IFLA_ADDRESS && mnl_attr_get_payload_len(attribute) == 6) {
    std::memcpy(&device.mac, mnl_attr_get_payload(attribute), 6);
  }
  if (mnl_attr_get_type(attribute) == IFLA_STATS64) {
    const auto* stats = static_cast<const uint8_t*>(mnl_attr_get_payload(attribute));
    device.dropped_sends = load<uint64_t>(stats + offsetof(rtnl_link_stats64, tx_dropped));
  }
  if (mnl_attr_get_type(attribute) != IFLA_LINKINFO) return MNL_CB_OK;
  const auto read_kind = [](const nlattr* inner, void* kind) -> int {
    if (mnl_attr_get_type(inner) == IFLA_INFO_KIND) *static_cast<std::string*>(kind) = mnl_attr_get_str(inner);
    return MNL_CB_OK;
  };
  return mnl_attr_parse_nested(attribute, read_kind, &device.kind);
}

}  // namespace

std::optional<RouteFacts> route_to(Ipv4 destination, Ipv4 source) { return ask_route(destination, source, 0); }

std::optional<RouteFacts> route_to_address(const Address& destination, const Address& source) {
  if (destination.is_ipv4()) return route_to({load32(destination.data())}, {load32(source.data())});
  Netlink netlink(NETLINK_ROUTE);
  nlmsghdr* request =
      netlink.begin(RTM_GETROUTE, NLM_F_ACK, rtmsg{.rtm_family = AF_INET6, .rtm_dst_len = 128, .rtm_src_len = 128});
  mnl_attr_put(request, RTA_DST, destination.size(), destination.data());
  if (source) mnl_attr_put(request, RTA_SRC, source.size(), source.data());
  return read_route(netlink);
}

std::optional<RouteFacts> route_to_ipv6_phones(const Address& source) {
  constexpr std::array<uint8_t, 16> example{0x20, 0x01, 0x0d, 0xb8, 0xff, 0xff};
  return route_to_address(Address::from_ipv6(example.data()), source);
}

std::optional<std::string> device_with(Ipv4 address) {
  // The matching entry names the device; the route itself would go through the loopback.
  const std::optional<RouteFacts> entry = ask_route(address, {}, RTM_F_FIB_MATCH);
  if (!entry || !entry->local) return std::nullopt;
  return entry->device;
}

uint32_t device_mtu(const std::string& device) {
  const Fd probe(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  checked(ioctl(probe.get(), SIOCGIFMTU, &request), "read the MTU of " + device);
  return request.ifr_mtu;
}

std::optional<DeviceFacts> describe_device(const std::string& device) {
  if (device.empty() || device.size() >= IF_NAMESIZE) return std::nullopt;
  Netlink netlink(NETLINK_ROUTE);
  mnl_attr_put_strz(netlink.begin(RTM_GETLINK, NLM_F_ACK, ifinfomsg{}), IFLA_IFNAME, device.c_str());
  DeviceFacts facts;
  const int error = netlink.finish([&](const nlmsghdr& answer) {
    constexpr unsigned has_carrier = 1 << 16;  // IFF_LOWER_UP, whose header clashes with <net/if.h>.
    const auto* link = static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&answer));
    facts.index = link->ifi_index;
    facts.running = (link->ifi_flags & has_carrier) != 0;
    mnl_attr_parse(&answer, sizeof(ifinfomsg), read_device_attribute, &facts);
  });
  if (error != 0) return std::nullopt;
  return facts;
}

std::optional<long> sysctl_value(const std::string& path) {
  long value = 0;
  if (!(std::ifstream("/proc/sys/" + path) >> value)) return std::nullopt;
  return value;
}

unsigned usable_cores() {
  std::array<cpu_set_t, 8> cores{};  // Linux has 8,192 at most.
  checked(sched_getaffinity(0, sizeof cores, cores.data()), "count the cores");
  return CPU_COUNT_S(sizeof cores, cores.data());
}

}  // namespace hover
