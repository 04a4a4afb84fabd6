#pragma once

#include <condition_variable>
#include <thread>

#include "daemon/balancer/engines/xdp_engine.hpp"
#include "daemon/balancer/host/attachment.hpp"
#include "daemon/balancer/host/exit_finder.hpp"
#include "daemon/balancer/host/floating_addresses.hpp"
#include "daemon/balancer/host/intermission.hpp"
#include "daemon/balancer/host/plain_ip.hpp"
#include "daemon/balancer/routers/bgp_watch.hpp"
#include "daemon/balancer/routers/hello_thread.hpp"
#include "daemon/balancer/routers/ready_device.hpp"

namespace hover {

// Looks over what the balancer set up on its host, four times a second, and mends it. It has a thread of its own: the
// kernel answers such questions under a lock that a change to any device can hold for seconds.
class HostRepair {
 public:
  // The pointers may be null.
  struct Parts {
    const NodeOptions& options;
    Pulse& pulse;
    Attachment& attachment;
    HelloThread& hellos;
    const XdpEngine* xdp;
    ServiceDevice* service_device;
    FloatingAddresses* floating;
    const Beacon* beacon;
    const Tables& tables;
  };

  struct Report {
    std::vector<Attachment::Uplink> uplinks;
    HostFault fault;          // What it could not mend, if anything.
    bool speaks_bgp = false;  // Its host has a session.
    bool has_predecessor = false;
    bool is_under_ipsec = false;  // As in ExitFinder.

    [[nodiscard]] size_t in_xdp() const { return std::ranges::count(uplinks, true, &Attachment::Uplink::in_xdp); }
  };

  // Makes the first round before it returns.
  HostRepair(const Parts& parts, const Service& service);

  // Tells it the balancer's state, and returns the last round's report.
  [[nodiscard]] Report exchange(const Service& service, bool ready);

 private:
  void run(const std::stop_token& stop);
  [[nodiscard]] Report make_round(const Service& service, bool ready, const Report& last);
  [[nodiscard]] HostFault look_over(const Service& service, bool ready);
  [[nodiscard]] HostFault tend_plain_ip(const Service& service, std::span<const Link> entrances);
  void tend_xdp(std::span<const Link> uplinks, std::span<const Link> links, bool ready);

  Parts parts_;
  ExitFinder exits_;
  Intermission intermission_;
  bool is_set_up_ = false;
  Instant take_over_by_;
  std::unique_ptr<BgpWatch> bgp_;  // These two are null unless the routers send plain IP.
  std::unique_ptr<ReadyDevice> ready_device_;
  std::mutex mutex_;
  std::condition_variable_any became_ready_;
  Service service_;
  bool has_been_ready_ = false;
  Report report_;
  std::jthread thread_;
};

}  // namespace hover
