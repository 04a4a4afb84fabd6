#pragma once

#include <optional>
#include <set>

#include "fleet/base/time.hpp"
#include "os/net/netlink.hpp"
#include "packet/address.hpp"

namespace hover {

// Reads the rules of nftables, to tell whether a splice may play its SYN twice. See journal/second-syn.md.
// Not thread-safe.
class FirewallWatch {
 public:
  // Whether a rule could count the second SYN towards a limit. True also if the rules cannot be read.
  // It is quick while they stay the same. The more there are, the later it sees a change.
  [[nodiscard]] bool may_limit_syns(const Service& service, Instant now);

 private:
  // Returns false if the rules changed while they were read. Throws Error.
  bool read_rules(Instant now);

  std::optional<Netlink> netlink_;
  Instant retry_at_;
  Instant list_at_;
  std::optional<uint32_t> generation_;  // The kernel's count of changes, when the rules were last read.
  std::set<uint16_t> limited_ports_;
};

}  // namespace hover
