#pragma once

#include "daemon/balancer/engines/reply_sender.hpp"
#include "fleet/base/time.hpp"
#include "os/net/tcp_sockets.hpp"

namespace hover {

// Watches the host's BGP sessions by their sockets. BIRD's own socket would say more, but is for root.
//
// After a cut that lost only a router's ACKs, the next announcement would wait for TCP's backoff. So while a session
// repeats itself, this sends the router a bare segment that is out of its window, to which TCP answers with an ACK
// (journal/bugs/one_way_cut_delays_routes.md).
class BgpWatch {
 public:
  explicit BgpWatch(Ipv4 address) : sender_(address, {}) {}

  void tick(Instant now);
  [[nodiscard]] bool has_session() const { return !sessions_.empty(); }

 private:
  ReplySender sender_;
  Instant look_at_;
  Instant search_at_;
  std::vector<TcpSockets::Connection> sessions_;
};

}  // namespace hover
