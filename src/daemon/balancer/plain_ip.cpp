#include "daemon/balancer/plain_ip.hpp"

#include "os/host_facts.hpp"
#include "os/routing.hpp"
#include "os/udp.hpp"

namespace hover {
namespace {

constexpr const char* service_device = "hover-in";
constexpr uint32_t service_queue_length = 4096;
// Larger than any network's, so that this host never tells a phone that its packet is too big.
constexpr uint32_t service_mtu = 9216;
static_assert(service_mtu <= PacketBuffers::capacity);

}  // namespace

void require_forwarding(const Service& service) {
  const auto require = [](const std::string& family) {
    if (sysctl_value("net/" + family + "/conf/all/forwarding").value_or(0) != 0) return;
    throw Error("IP forwarding is off, so no packet would reach the balancer. Run: sysctl net.{}.conf.all.forwarding=1",
                family);
  };
  if (service.ipv4) require("ipv4");
  if (service.ipv6) require("ipv6");
}

std::vector<TunQueue> open_service_device(const Service& service, unsigned queues) {
  require_forwarding(service);
  std::vector<TunQueue> opened;
  while (opened.size() < queues) opened.emplace_back(service_device, TunQueue::Lifetime::persistent);
  DeviceRouting routing(service_device);
  routing.bring_up(service_mtu, service_queue_length);
  for (const Address& address : {service.ipv4, service.ipv6}) {
    if (address) routing.capture_to(address);
  }
  return opened;
}

}  // namespace hover
