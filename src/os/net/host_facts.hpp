// What this host's kernel says about itself. Nothing here changes anything or sends a packet.
// A question that the kernel could not answer throws Error, and is never taken for a no.
#pragma once

#include <optional>
#include <string>

#include "os/fd.hpp"
#include "packet/address.hpp"

namespace hover {

struct RouteFacts {
  std::string device;
  Ipv4 source;          // What the kernel would send from.
  Address ipv6_source;  // The same, by a route of IPv6.
  bool local = false;   // The destination is this host.
  uint32_t mtu = 0;     // If the route has one of its own.
};

// Stands for the clients when asking the kernel for a route: 203.0.113.1, which is reserved for examples.
inline constexpr Ipv4 any_client = {0xcb007101};

// How the kernel would reach `destination`, from `source` if that is given. Nothing if it has no route.
[[nodiscard]] std::optional<RouteFacts> route_to(Ipv4 destination, Ipv4 source = {});

[[nodiscard]] std::optional<RouteFacts> route_to_address(const Address& destination, const Address& source = {});
[[nodiscard]] std::optional<RouteFacts> route_to_ipv6_clients(const Address& source = {});

// The device that has this address.
[[nodiscard]] std::optional<std::string> device_with(Ipv4 address);
[[nodiscard]] uint32_t device_mtu(const std::string& device);

struct DeviceFacts {
  unsigned index = 0;
  std::string kind;      // Such as "veth" or "vlan". Empty for a card.
  bool running = false;  // It is up, and has a carrier.
  uint64_t mac = 0;      // As its six bytes lie in memory.
  uint64_t dropped_sends = 0;
};

// Nothing if there is no such device.
[[nodiscard]] std::optional<DeviceFacts> describe_device(const std::string& device);

// The number in /proc/sys/`path`, or nothing if this kernel has no such setting.
[[nodiscard]] std::optional<long> sysctl_value(const std::string& path);

// A setting that is read often. Opening its file costs far more than reading it, so that is kept open.
class SysctlSwitch {
 public:
  explicit SysctlSwitch(const std::string& path);

  // False if it cannot be read.
  [[nodiscard]] bool is_off() const;

 private:
  Fd file_;
};

// How many cores this process may run on.
[[nodiscard]] unsigned usable_cores();

}  // namespace hover
