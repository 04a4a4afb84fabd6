#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "daemon/gate/host/direct_replies.hpp"
#include "daemon/gate/host/gate_programs.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "daemon/gate/host/service_routes.hpp"
#include "daemon/gate/own_calls/diverter.hpp"
#include "daemon/node.hpp"
#include "gate/families.hpp"
#include "os/net/firewall_exemptions.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/links.hpp"
#include "os/net/route_watch.hpp"
#include "os/net/routing.hpp"
#include "os/net/traffic_control.hpp"
#include "os/net/tun.hpp"

namespace hover {

// The programs that are in a gate's places on this host, by id. It changes nothing.
[[nodiscard]] std::vector<uint32_t> attached_gate_programs();

// What a gate sets up on its host: its own device, the services' addresses, the rules that route replies into that
// device, and the filters. All of it outlives the process.
class HostSetup {
 public:
  // What it follows of the programs' tables, and of the way that packets have taken.
  struct Plan {
    std::vector<Address> addresses;
    Address ipv4;  // One of them in each family, if there is any.
    Address ipv6;
    uint32_t mtu = 0;
    std::set<unsigned> ways_in;   // Devices by which balancers' datagrams have reached the process.
    std::set<unsigned> ways_out;  // Devices by which the programs have sent packets.
    std::array<unsigned, 2> probe_ways{};
    bool has_last_port = false;
    bool wraps_replies = false;  // For routers or relays.
    bool has_routed_guests = false;
    std::optional<Instant> missed_at;  // The kernel gives no notice of a program that hides the filters.

    friend bool operator==(const Plan&, const Plan&) = default;
  };

  struct Outcome {
    Families wired;
    std::string fault;  // Names its fix.
  };

  HostSetup(const NodeOptions& options, GatePrograms& programs);

  // These four are only for the thread that writes the tables.
  void note_way_in(unsigned device);
  void note_missed(Instant now);   // A client's packet has got past the filters.
  void note_blocked(Instant now);  // Probes go unanswered.
  [[nodiscard]] Plan plan() const;

  // Sets up whatever is missing, if the host or the plan has changed since all was well. An earlier gate's filters are
  // replaced with no gap. While the host is too short of something to say how it stands, the last verdict holds.
  Outcome mend(const Plan& plan);

  // Until the first mending has ended, an earlier gate's programs may be the ones at work. Any thread may ask.
  [[nodiscard]] bool has_mended() const { return has_mended_; }

  // The least of the devices that take the balancers' packets, as of the last mending. Any thread may ask.
  [[nodiscard]] uint32_t device_mtu() const { return device_mtu_; }

  // Whether a mending has given the host that address, with its rule. Any thread may ask.
  [[nodiscard]] bool has_address(const Address& address) const;

  // Hands hover_gate_own an IP packet. It may be lost. One thread may do this while another mends.
  void write(ByteView packet) const;

 private:
  Outcome set_up();
  [[nodiscard]] std::vector<Link> devices_in() const;
  [[nodiscard]] bool may_reply_directly() const;
  [[nodiscard]] uint32_t room() const;
  void check_carriers(HostFaults& faults) const;
  void open_device();
  void size_device() const;
  [[nodiscard]] bool shares_host_with_a_balancer() const;
  void hear_own_balancer(std::span<const Link> devices) const;
  void attach(const FilterPlace& place, const char* program) const;
  void attach_filters(std::span<const Link> devices) const;
  void overtake_filters(std::span<const Link> devices);
  void tend_other_devices(std::span<const Link> devices);
  [[nodiscard]] bool take_stray_replies() const;
  void route_services(std::span<const Link> devices, HostFaults& faults, std::vector<std::string>& lesser);

  const NodeOptions& options_;
  GatePrograms& programs_;
  RouteWatch changes_;
  SysctlSwitch syn_cookies_{"net/ipv4/tcp_syncookies"};
  Diverter diverter_;
  FirewallExemptions ufw_{"ufw-not-local"};  // That chain drops new connections to an address that is not local.
  mutable std::mutex device_mutex_;
  std::unique_ptr<TunQueue> device_;
  mutable std::mutex routed_mutex_;
  std::vector<Address> routed_;
  std::deque<unsigned> ways_in_;
  std::optional<Instant> missed_at_;
  bool has_missed_replies_ = false;
  std::map<std::pair<unsigned, Side>, Fd> overtakers_;  // By device.
  std::atomic<uint32_t> device_mtu_ = UINT32_MAX;
  std::atomic<bool> has_mended_ = false;
  Outcome outcome_;
  std::set<unsigned> likely_ways_out_ = devices_to_routers();  // These are guarded before their first reply.
  std::set<unsigned> ways_to_services_;
  Plan plan_;
  DirectReplies direct_replies_{programs_};
};

}  // namespace hover
