#pragma once

#include <functional>
#include <optional>

#include "bpf/balancer/layout.hpp"
#include "bpf/balancer/pulse.hpp"
#include "daemon/node.hpp"
#include "os/host_facts.hpp"
#include "os/xdp.hpp"

namespace hover {

// The value of --interface that asks for no XDP.
inline constexpr std::string_view no_interface = "none";

// The device that the operator named, or else the one that has the balancer's address now. Empty if none has.
[[nodiscard]] std::string balancers_device(const NodeOptions& options);

// Such a device hands packets to its peer without a card's work.
[[nodiscard]] inline bool is_virtual_link(const DeviceFacts& device) { return device.kind == "veth"; }

// Keeps the balancer's XDP program on its network device, where the device will have it.
//
// A program stays attached when its process ends, and goes on forwarding by the tables that it has. The next process
// fills tables of its own and takes over once it has caught up, so a restart or an upgrade leaves no gap, and two
// versions never share a layout. Another application's program is left alone.
class Attachment {
 public:
  // With no program, all that it does is to remove the last process's. Needs CAP_SYS_ADMIN to recognise that one.
  // Throws Error if the operator named a device that does not exist.
  Attachment(const NodeOptions& options, std::optional<int> program_fd, Pulse& pulse);

  // Puts the program in its place, unless it is there or has lately been refused there. Takes it away if its counts
  // show that it cannot work there.
  void tend(const std::function<XdpCounts()>& read_counts);

  // Tells the program of next hops that the host reaches by another device. Polls go that way, so packets must too.
  // Each call looks at some of them.
  void compare_ways(const Tables& tables);

  [[nodiscard]] std::string device_name() const { return balancers_device(options_); }

  // Whether the last process's program is still at work.
  [[nodiscard]] bool has_predecessor() const { return predecessor_ != 0; }
  [[nodiscard]] bool attached() const { return attached_; }

  // Some cards reset as they get their first program. True from then until the link is back.
  [[nodiscard]] bool resetting() const { return resetting_; }

 private:
  // The program's counts on both sides of a look at the device's.
  struct Counts {
    XdpCounts before;
    XdpCounts after;
  };

  void attach(const DeviceFacts& device, AttachedXdp held) const;
  void check_work(const DeviceFacts& device, const Counts& counts);
  void put_off(const DeviceFacts& device, Duration least);
  void remove_ours(const DeviceFacts& device) const;

  const NodeOptions& options_;
  std::optional<int> program_fd_;
  Pulse& pulse_;
  uint32_t own_id_;
  uint32_t predecessor_ = 0;
  unsigned refused_by_ = 0;  // A device's index. One that is made anew has another.
  Instant retry_at_;
  Duration patience_{};
  std::string complaint_;
  uint32_t next_compared_ = 0;
  XdpCounts checked_;
  uint64_t checked_drops_ = 0;
  Instant trusted_until_;
  bool resetting_ = false;
  bool attached_ = false;
};

}  // namespace hover
