#include "daemon/balancer/routers/beacon.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>

#include <array>

#include "daemon/balancer/host/plain_ip.hpp"
#include "fleet/base/build_packet.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/routing.hpp"
#include "packet/balancer/paths/bfd.hpp"

namespace hover {
namespace {

constexpr const char* beacon_device = "hover-bfd";
constexpr Ipv4 beacons_end = {Beacon::birds_end.value + 1};
constexpr uint32_t beacon_mtu = 576;  // Too small for IPv6, which therefore stays off the link.
constexpr uint32_t beacon_queue_length = 16;
constexpr size_t datagram_at = 20, control_at = datagram_at + 8;

Address as_address(Ipv4 host) { return Address::from_ipv4(encode(host.value).data()); }

bool is_hello(ByteView packet) {
  return packet.size() == control_at + bfd::control_size && packet[0] == 0x45 && packet[9] == protocol::udp &&
         load16(&packet[datagram_at + 2]) == bfd::one_hop_port;
}

void take_down(const char* device) {
  Netlink netlink(NETLINK_ROUTE);
  netlink.begin(RTM_NEWLINK, NLM_F_ACK,
                ifinfomsg{.ifi_index = static_cast<int>(device_index(device)), .ifi_change = IFF_UP});
  if (const int error = netlink.finish(); error != 0) fail(fmt::format("take down {}", device), error);
}

}  // namespace

Beacon::Beacon() : link_(beacon_device, TunQueue::Lifetime::process) { mend(); }

void Beacon::mend() const {
  reopen_if_removed(link_, beacon_device, TunQueue::Lifetime::process);
  if (const auto route = route_to(beacons_end); route && route->device == beacon_device) return;
  DeviceRouting routing(beacon_device);
  take_down(beacon_device);
  // Linux announces an address before a socket can bind to it, and BIRD tries only once. It waits for the link, though.
  routing.add_link(as_address(birds_end), as_address(beacons_end));
  routing.bring_up(beacon_mtu, beacon_queue_length);
}

void Beacon::answer(std::optional<bool> ready, uint32_t least_patience_us) const {
  std::array<uint8_t, beacon_mtu> buffer{};
  for (uint32_t i = 0; i < beacon_queue_length; ++i) {
    const auto packet = link_.read(buffer);
    if (packet.empty()) return;
    if (!ready || !is_hello(packet) || !bfd::answer(&packet[control_at], *ready, least_patience_us)) continue;
    store16(&packet[datagram_at], bfd::answering_port);
    store16(&packet[datagram_at + 6], 0);
    std::ignore = link_.write(build_ip(as_address(beacons_end), as_address(birds_end), protocol::udp,
                                       packet.subspan(datagram_at), bfd::neighbours_ttl));  // BIRD asks again.
  }
}

}  // namespace hover
