#include "os/net/host_facts.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstring>

#include "os/fd.hpp"
#include "os/files.hpp"
#include "os/net/netlink.hpp"

namespace hover {
namespace {

std::optional<RouteFacts> read_route(Netlink& netlink) {
  RouteFacts route;
  unsigned device = 0;
  const int error = netlink.finish([&](const nlmsghdr& answer) {
    route.local = static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&answer))->rtm_type == RTN_LOCAL;
    const nlattr* source = find_attribute<rtmsg>(answer, RTA_PREFSRC);
    const size_t size = source != nullptr ? mnl_attr_get_payload_len(source) : 0;
    if (size == 4) route.source = {ntohl(mnl_attr_get_u32(source))};
    if (size == 16) route.ipv6_source = Address::from_ipv6(static_cast<const uint8_t*>(mnl_attr_get_payload(source)));
    if (const nlattr* mtu = find_nested(find_attribute<rtmsg>(answer, RTA_METRICS), RTAX_MTU))
      route.mtu = mnl_attr_get_u32(mtu);
    if (const nlattr* index = find_attribute<rtmsg>(answer, RTA_OIF)) device = mnl_attr_get_u32(index);
  });
  if (is_shortage(error)) fail("ask for a route", error);
  if (error != 0) return std::nullopt;
  std::array<char, IF_NAMESIZE> name{};
  if (device != 0 && if_indextoname(device, name.data()) == nullptr && errno != ENXIO) fail("name a route's device");
  route.device = name.data();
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
  if (source) {
    mnl_attr_put(request, RTA_SRC, source.size(), source.data());
    mnl_attr_put_u16(request, RTA_SPORT, htons(1));  // A gate's rule asks for some port.
  }
  return read_route(netlink);
}

std::optional<RouteFacts> route_to_ipv6_clients(const Address& source) {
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
  if (error == ENODEV) return std::nullopt;
  if (error != 0) fail("ask about " + device, error);
  return facts;
}

SysctlSwitch::SysctlSwitch(const std::string& path)
    : file_(open(("/proc/sys/" + path).c_str(), O_RDONLY | O_CLOEXEC)) {}

bool SysctlSwitch::is_off() const {
  char digit = 0;
  return pread(file_.get(), &digit, 1, 0) == 1 && digit == '0';
}

std::optional<long> sysctl_value(const std::string& path) {
  const std::optional<Bytes> bytes = read_file("/proc/sys/" + path, 4096);
  if (!bytes) return std::nullopt;
  const auto* text = reinterpret_cast<const char*>(bytes->data());
  long value = 0;
  if (std::from_chars(text, text + bytes->size(), value).ec != std::errc()) throw Error("{} is not a number", path);
  return value;
}

unsigned usable_cores() {
  std::array<cpu_set_t, 8> cores{};  // Linux has 8,192 at most.
  checked(sched_getaffinity(0, sizeof cores, cores.data()), "count the cores");
  return CPU_COUNT_S(sizeof cores, cores.data());
}

}  // namespace hover
