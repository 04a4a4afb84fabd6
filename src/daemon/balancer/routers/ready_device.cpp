#include "daemon/balancer/routers/ready_device.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>

#include "daemon/balancer/host/plain_ip.hpp"
#include "daemon/balancer/routers/beacon.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/netlink.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

constexpr const char* ready_device = "hover-ready";
constexpr uint32_t route_metric = 4096;

// Each is link-local, so the host never takes it for a source. IPv6 wants another for each peer.
Address own_end_for(const Address& peer) {
  if (peer.is_ipv4()) return Address::of({Beacon::birds_end.value + 2});
  return {htobe64(0xfe80ULL << 48), remix(remix(peer.head) ^ peer.tail)};
}

void edit_peer(Netlink& netlink, uint16_t edit, unsigned device, const Address& peer) {
  const ifaddrmsg header{static_cast<uint8_t>(peer.is_ipv4() ? AF_INET : AF_INET6),
                         static_cast<uint8_t>(8 * peer.size()), IFA_F_NODAD, RT_SCOPE_LINK, device};
  nlmsghdr* request = netlink.begin(edit, NLM_F_ACK | (edit == RTM_NEWADDR ? NLM_F_CREATE | NLM_F_EXCL : 0), header);
  mnl_attr_put(request, IFA_LOCAL, peer.size(), own_end_for(peer).data());
  mnl_attr_put(request, IFA_ADDRESS, peer.size(), peer.data());
  mnl_attr_put_u32(request, IFA_RT_PRIORITY, route_metric);
  // A host that has IPv6 switched off says EACCES. It cannot forward that family, and is told so elsewhere.
  const int error = netlink.finish();
  if (error != 0 && error != EEXIST && error != EADDRNOTAVAIL && error != EACCES)
    fail(fmt::format("change the addresses of {}", ready_device), error);
}

void set_up(Netlink& netlink, unsigned device, bool up) {
  const ifinfomsg link{
      .ifi_index = static_cast<int>(device), .ifi_flags = up ? unsigned{IFF_UP} : 0U, .ifi_change = IFF_UP};
  netlink.begin(RTM_NEWLINK, NLM_F_ACK, link);
  if (const int error = netlink.finish(); error != 0) fail(fmt::format("set the state of {}", ready_device), error);
}

}  // namespace

ReadyDevice::ReadyDevice() : link_(ready_device, TunQueue::Lifetime::process) {}

// The peers go before the link, so that a network manager which brings every link up announces nothing.
void ReadyDevice::show(bool ready, std::span<const Address> addresses) {
  reopen_if_removed(link_, ready_device, TunQueue::Lifetime::process);
  const DeviceFacts device = describe_device(ready_device).value_or(DeviceFacts{});
  std::set<Key> wanted;
  for (const Address& address : ready ? addresses : std::span<const Address>())
    wanted.emplace(address.head, address.tail);
  if (device.index == 0 || (wanted == shown_ && (device.running || !ready))) return;
  Netlink netlink(NETLINK_ROUTE);
  if (ready) set_up(netlink, device.index, true);
  for (const Key& key : shown_) {
    if (!wanted.contains(key)) edit_peer(netlink, RTM_DELADDR, device.index, {key.first, key.second});
  }
  for (const Key& key : wanted) {
    if (!shown_.contains(key) || !device.running)
      edit_peer(netlink, RTM_NEWADDR, device.index, {key.first, key.second});
  }
  shown_ = std::move(wanted);
  if (!ready) set_up(netlink, device.index, false);
}

}  // namespace hover
