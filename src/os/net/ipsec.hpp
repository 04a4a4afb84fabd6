// The host's IPsec policies. XDP and TC programs run outside them, and so must leave to the kernel what they cover.
#pragma once

#include <cstdint>
#include <vector>

#include "packet/address.hpp"
#include "packet/shared.hpp"

namespace hover {

// Those that could encrypt or refuse UDP between `self` and one port, in IPv4. Source ports, marks and policies that
// only exempt are not weighed, so it may cover too much, and never too little.
class IpsecPolicies {
 public:
  // Empty on a kernel without IPsec. Throws Error.
  [[nodiscard]] static IpsecPolicies read(Ipv4 self, uint16_t port);

  [[nodiscard]] bool covers_any_sent() const { return !sent_.empty(); }
  [[nodiscard]] bool covers_sent_to(Ipv4 host) const { return covers(sent_, host); }
  [[nodiscard]] bool covers_sent_to(const TrustedHosts& hosts) const { return covers(sent_, hosts); }
  [[nodiscard]] bool covers_received_from(const TrustedHosts& hosts) const { return covers(received_, hosts); }

 private:
  struct Network {
    Ipv4 address;
    uint8_t length = 0;

    [[nodiscard]] bool contains(Ipv4 other) const {
      return length == 0 || (address.value ^ other.value) >> (32 - length) == 0;
    }
  };

  [[nodiscard]] static bool covers(const std::vector<Network>& networks, Ipv4 host);
  [[nodiscard]] static bool covers(const std::vector<Network>& networks, const TrustedHosts& hosts);

  std::vector<Network> sent_;
  std::vector<Network> received_;
};

}  // namespace hover
