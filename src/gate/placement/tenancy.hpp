#pragma once

#include <optional>

#include "fleet/set/pool_doors.hpp"
#include "gate/host.hpp"

namespace hover {

// Decides which services' addresses the host has, and at which doors it takes new connections, and keeps both in the
// gate's tables. An address comes before its doors open, and stays for as long as anyone may be connected there: by a
// socket, or by a handshake whose last ACK has yet to come. So a listener or a backend that changes pool breaks no
// connection (journal/one-gate-many-services.md).
//
// Call follow() at each tick, and give it every socket dump.
class Tenancy {
 public:
  // An address with no door stays until it has had no socket for this long, since one may be away, being moved.
  static constexpr Duration linger = 5min;

  Tenancy(const GateView& gate, Host& host);

  void follow(const SharedServices& services, const std::string& pool);
  void finish_socket_dump(const SocketDump& socket_dump, Instant now);
  // Whether a door waits for another address to give up its place.
  [[nodiscard]] bool needs_socket_dump() const { return lacking_places() != 0; }

  // Those that it should serve, even if the host has yet to get their addresses.
  [[nodiscard]] const std::vector<PoolDoor>& doors() const { return doors_; }

 private:
  struct Leftover {
    Address address;
    uint64_t shut_at_ms = 0;  // When its last door shut.
    std::optional<Instant> empty_since;
  };

  void list_known(const Services& services);
  void choose_addresses(const Services& services);
  void publish_addresses();
  void publish_doors();
  [[nodiscard]] size_t lacking_places() const;

  GateView gate_;
  ServiceTable& table_;
  Host& host_;
  SharedServices services_;
  std::string pool_;
  std::vector<PoolDoor> doors_;
  std::vector<Address> needed_;
  std::vector<Leftover> leftovers_;
  bool is_settled_ = true;  // Every door is open.
};

// The default service, but with the ports of every door that is open.
[[nodiscard]] Service open_ports(const GateView& gate);

}  // namespace hover
