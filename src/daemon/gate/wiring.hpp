#pragma once

#include "daemon/gate/gate_programs.hpp"
#include "daemon/node.hpp"
#include "os/route_watch.hpp"
#include "os/tun.hpp"

namespace hover {

// The programs that are in a gate's places on this host, by id. It changes nothing.
[[nodiscard]] std::vector<uint32_t> attached_gate_programs();

// What a gate sets up on its host: its own device, the service's addresses, the rule that routes replies into that
// device, and the filters. All of it outlives the process.
class Wiring {
 public:
  Wiring(const NodeOptions& options, const GatePrograms& programs) : options_(options), programs_(programs) {}

  // Sets up whatever is missing, if the host or the service has changed since the last success. An earlier gate's
  // filters are replaced with no gap. Throws Error if it cannot.
  void mend();

  // Hands hover_gate_own an IP packet. It may be lost.
  void write(ByteView packet) const;

 private:
  void open_device();
  void attach_filters();
  void route_service();

  const NodeOptions& options_;
  const GatePrograms& programs_;
  RouteWatch changes_;
  std::optional<TunQueue> device_;
  bool whole_ = false;
  Address ipv4_;
  Address ipv6_;
  uint32_t mtu_ = 0;
};

}  // namespace hover
