#include "daemon/balancer/beacon.hpp"

#include <array>

#include "balancer/bfd.hpp"
#include "os/routing.hpp"

namespace hover {
namespace {

constexpr const char* beacon_device = "hover-bfd";
constexpr std::array<uint8_t, 4> birds_end = {169, 254, 60, 80};
constexpr std::array<uint8_t, 4> beacons_end = {169, 254, 60, 81};
constexpr uint32_t beacon_mtu = 576;  // Too small for IPv6, which therefore stays off the link.
constexpr uint32_t beacon_queue_length = 16;

}  // namespace

Beacon::Beacon() : link_(beacon_device, TunQueue::Lifetime::process) {
  DeviceRouting routing(beacon_device);
  // Linux announces an address before a socket can bind to it, and BIRD tries only once. It waits for the link, though.
  routing.add_link(Address::from_ipv4(birds_end.data()), Address::from_ipv4(beacons_end.data()));
  routing.bring_up(beacon_mtu, beacon_queue_length);
}

void Beacon::answer(bool ready) const {
  std::array<uint8_t, beacon_mtu> buffer{};
  for (uint32_t i = 0; i < beacon_queue_length; ++i) {
    const auto packet = link_.read(buffer);
    if (packet.empty()) return;
    if (const auto reply = answer_bfd(packet, ready)) std::ignore = link_.write(*reply);  // BIRD asks again.
  }
}

}  // namespace hover
