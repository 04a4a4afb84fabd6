#pragma once

#include <optional>
#include <span>
#include <string>

#include "fleet/base/time.hpp"
#include "os/net/netlink.hpp"

namespace hover {

// Keeps rules at the head of one chain of iptables-nft's IPv4 `filter` table, which return from it for packets to
// certain addresses. A host that lacks the chain is left as it is. Not thread-safe.
class FirewallExemptions {
 public:
  explicit FirewallExemptions(std::string chain) : chain_(std::move(chain)) {}

  // IPv6 addresses are passed over. It takes one question while nothing has changed. Throws Error.
  void keep(std::span<const Address> addresses, Instant now);

 private:
  std::string chain_;
  std::optional<Netlink> netlink_;
  Instant retry_at_;
};

}  // namespace hover
