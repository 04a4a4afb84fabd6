// The host's network devices.
#pragma once

#include <cstdint>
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
};

[[nodiscard]] std::vector<Link> list_links();

// Sets /proc/sys/`path`. Throws Error if it cannot.
void set_sysctl(const std::string& path, long value);

// Names this network namespace. No other of this boot has the same.
[[nodiscard]] uint64_t namespace_id();

}  // namespace hover
