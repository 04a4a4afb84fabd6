#pragma once

#include <optional>

#include "fleet/fleet_config.hpp"
#include "fleet/ports.hpp"
#include "os/raw_ip.hpp"

namespace hover {

// How a gate's packets get back to the phones: in UDP to one of the fleet's routers, or as they are if it names none.
class WayOut {
 public:
  WayOut(const FleetConfig& fleet, const UdpSocket& socket) : routers_(fleet.routers), tunnel_(socket) {
    if (routers_.empty() && fleet.service.ipv4) ipv4_.emplace(AF_INET);
    if (routers_.empty() && fleet.service.ipv6) ipv6_.emplace(AF_INET6);
  }

  // `packet` is from one of the service's addresses, and is borrowed until flush().
  void add(ByteView packet, uint32_t flow_bits) {
    if (auto& direct = packet[0] >> 4 == 4 ? ipv4_ : ipv6_) return direct->add(packet);
    tunnel_.add(routers_[scale(flow_bits, routers_.size())], data_port, packet);
  }

  // Returns how many packets the kernel has refused.
  [[nodiscard]] uint64_t flush() {
    const auto finish = [](auto& sender) {
      sender.flush();
      return sender.take_failures();
    };
    return finish(tunnel_) + (ipv4_ ? finish(*ipv4_) : 0) + (ipv6_ ? finish(*ipv6_) : 0);
  }

 private:
  const std::vector<Ipv4>& routers_;
  SendBatch tunnel_;
  std::optional<RawIpSender> ipv4_;
  std::optional<RawIpSender> ipv6_;
};

}  // namespace hover
