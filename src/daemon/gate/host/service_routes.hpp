// The routes and rules by which a host serves an address that is not its own. They outlive the process.
//
// The gate's table has a local route for each address, and a default route into the gate's device. Rules lead there
// what comes in by the fleet's devices, what is sent from the address, and what is sent by the loopback. To all else,
// such as the host's own calls, the address is as foreign as to any client. See journal/own_calls/foreign-address.md.
#pragma once

#include <span>
#include <vector>

#include "os/net/links.hpp"
#include "os/net/rules.hpp"

namespace hover {

// Failures throw Error.
class ServiceRoutes {
 public:
  // `has_last_port` says that the host may hold a connection to port 65535.
  ServiceRoutes(std::span<const Link> fleet_devices, bool has_last_port);

  // Those that the host was serving when this was made.
  [[nodiscard]] std::vector<Address> earlier_addresses() const;

  void add(const Address& address);
  // Undoes what was there before, but for these addresses' parts that are still wanted. One that add() has failed for
  // keeps all.
  void remove_others(std::span<const Address> kept) const;

 private:
  void want(const Rule& rule);
  void pass_forwarded(const Address& address, Rule landing);

  std::span<const Link> fleet_devices_;
  bool has_last_port_;
  std::vector<Rule> listed_ = list_rules();
  std::vector<Rule> wanted_;
  std::vector<Address> added_;
};

}  // namespace hover
