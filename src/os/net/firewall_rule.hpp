#pragma once

#include <optional>
#include <string>

#include "os/net/netlink.hpp"

namespace hover {

// What a rule of nftables could do to the second SYN of a splice. The host has answered the first by then, so conntrack
// takes the second for a packet of an established connection.
struct FirewallRule {
  static constexpr uint16_t every_port = 0;

  // From the kernel's listing.
  [[nodiscard]] static FirewallRule read(const nlmsghdr& message);

  // For a rule that begins by looking conntrack's state up in a set or a verdict map. It asks the kernel what that says
  // of established connections. Until then the rule is taken to match only some of their packets.
  void resolve_state_set(Netlink& netlink);

  struct SetName {
    uint8_t family = 0;
    std::string table;
    std::string set;
  };

  std::optional<SetName> state_set;
  std::string chain;                     // With its family and table.
  std::string next_chain;                // The one that it jumps or goes to, if any.
  std::optional<uint16_t> limited_port;  // The TCP port whose packets it may count towards a limit.
  bool always_matches = false;           // It has no condition, or only that the connection is established.
  bool accepts = false;
  bool leaves_chain = false;  // By `return` or `goto`.
  bool has_verdict_map = false;
  bool stops_tracking = false;
};

}  // namespace hover
