// The host's network devices.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace hover {

struct Link {
  unsigned index = 0;
  std::string name;
  bool is_ethernet = false;
  unsigned tun_queues = 0;  // That processes hold open, if it is a TUN device.
  uint32_t mtu = 0;
  bool has_carrier = false;
  uint32_t group = 0;
  std::string kind;          // Such as "veth" or "vlan". Empty for a card.
  uint64_t mac = 0;          // As its six bytes lie in memory.
  unsigned master = 0;       // The bond or bridge that it is a port of.
  unsigned below = 0;        // The device that it is made on, if that is in this namespace.
  uint16_t vlan = 0;         // The 802.1Q tag that its frames have there.
  uint32_t xdp_program = 0;  // By id.
};

[[nodiscard]] std::vector<Link> list_links();

// Null if there is no such device among `links`.
[[nodiscard]] const Link* find_link(std::span<const Link> links, unsigned index);
[[nodiscard]] const Link* find_link(std::span<const Link> links, std::string_view name);

// Sets /proc/sys/`path`. Throws Error if it cannot.
void set_sysctl(const std::string& path, long value);
// The same, but only if it is not so already. A container's may be read-only, and right.
void ensure_sysctl(const std::string& path, long value);
// The path of one of a device's settings. `family` is "ipv4" or "ipv6".
[[nodiscard]] std::string device_setting(std::string_view family, std::string_view device, std::string_view name);

// Names this network namespace. No other of this boot has the same.
[[nodiscard]] uint64_t namespace_id();

}  // namespace hover
