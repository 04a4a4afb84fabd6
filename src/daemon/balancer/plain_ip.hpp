// What a balancer sets up on its host when the routers send it plain IP.
#pragma once

#include "fleet/fleet_config.hpp"
#include "os/tun.hpp"

namespace hover {

// Routes the service's addresses into a TUN device, and returns that many queues of it. The device outlives the
// process: without its routes the host would send late packets back to the router, or answer them with ICMP errors.
[[nodiscard]] std::vector<TunQueue> open_service_device(const Service& service, unsigned queues);

// Throws an Error with the fix unless the kernel will pass packets from the network on to that device.
void require_forwarding(const Service& service);

}  // namespace hover
