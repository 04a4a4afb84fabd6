#pragma once

#include "fleet/fleet_config.hpp"
#include "os/bpf.hpp"
#include "os/files.hpp"
#include "os/traffic_control.hpp"
#include "packet/shortcut.hpp"

namespace hover {

// The gate's BPF programs, loaded but not yet attached, and the loans that they read.
//
// They stay attached when their process ends, and go on passing the connections that were lent to them. The next
// process replaces them, with loans of its own, so two versions never share a layout.
class KernelShortcut {
 public:
  struct Devices {
    unsigned interface;  // Balancers' packets arrive here, and replies leave here.
    unsigned tun;
  };

  KernelShortcut(const FleetConfig& fleet, Ipv4 self, Devices devices);

  [[nodiscard]] Mapping map_loans() const;
  [[nodiscard]] int program_fd(Side side) const;
  void attach() const;
  [[nodiscard]] ShortcutCounts counts() const;

  // Removes an earlier process's programs from every device.
  static void detach();

 private:
  Devices devices_;
  size_t loans_size_;
  BpfObject object_;
};

// The programs send by one device, whatever the routes say. Throws Error unless the routes choose it too.
void require_way_out(const FleetConfig& fleet, const std::string& interface);

}  // namespace hover
