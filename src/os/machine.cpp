#include "os/machine.hpp"

#include <ifaddrs.h>
#include <net/ethernet.h>
#include <net/if_arp.h>
#include <netpacket/packet.h>

#include <algorithm>
#include <memory>

#include "fleet/channel/crypto.hpp"
#include "os/files.hpp"

namespace hover {
namespace {

// Devices that programs make, such as a container's, come later than the machine's own.
Bytes first_ethernet_address() {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  const sockaddr_ll* first = nullptr;
  for (const ifaddrs* one = list; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr == nullptr || one->ifa_addr->sa_family != AF_PACKET) continue;
    if (std::string_view(one->ifa_name).starts_with("hover")) continue;
    const auto* link = reinterpret_cast<const sockaddr_ll*>(one->ifa_addr);
    if (link->sll_hatype == ARPHRD_ETHER && (first == nullptr || link->sll_ifindex < first->sll_ifindex)) first = link;
  }
  return first != nullptr ? Bytes(first->sll_addr, first->sll_addr + ETH_ALEN) : Bytes{};
}

}  // namespace

uint64_t machine_id() {
  Bytes marks = first_ethernet_address();
  for (const char* path : {"/sys/class/dmi/id/product_uuid", "/sys/class/dmi/id/board_asset_tag"}) {
    const Bytes id = read_file(path, 4096).value_or(Bytes{});
    marks.insert(marks.end(), id.begin(), std::ranges::find(id, '\n'));
  }
  return marks.empty() ? boot_id() : load<uint64_t>(digest(marks).data());
}

}  // namespace hover
