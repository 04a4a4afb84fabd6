#pragma once

#include "fleet/fleet_config.hpp"
#include "os/bpf.hpp"
#include "os/files.hpp"
#include "os/route_watch.hpp"
#include "os/traffic_control.hpp"
#include "packet/shortcut.hpp"

namespace hover {

// The gate's BPF programs, loaded but not yet attached, and the loans that they read.
//
// They stay attached when their process ends, and go on passing the connections that were lent to them. The next
// process replaces them, with loans of its own, so two versions never share a layout. It cannot read theirs: that
// would take CAP_SYS_ADMIN.
class KernelShortcut {
 public:
  struct Devices {
    unsigned interface;  // Balancers' packets arrive here, and replies leave here.
    unsigned tun;
  };

  KernelShortcut(const FleetConfig& fleet, Ipv4 self, Devices devices);

  [[nodiscard]] Mapping map_loans() const;
  [[nodiscard]] int program_fd(Side side) const;
  [[nodiscard]] ShortcutCounts counts() const;

  // The programs send by one device, so they are attached only while the host's routes choose it too. The gate's
  // threads use the same loans meanwhile. Call this often; it does nothing unless a route has changed.
  void follow_routes(const FleetConfig& fleet);

  // Removes this or an earlier process's programs from every device.
  static void detach();

 private:
  Devices devices_;
  size_t loans_size_;
  BpfObject object_;
  RouteWatch routes_;
  std::optional<bool> attached_;
};

}  // namespace hover
