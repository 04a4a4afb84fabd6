#pragma once

#include "balancer/floods/budget.hpp"
#include "balancer/lookups/inquiry.hpp"

namespace hover {

// Puts lookups to the programs of gates whose processes are silent. See packet/tcp/socket_knock.hpp.
class SocketKnocks {
 public:
  struct Answer {
    BackendId gate;
    uint64_t serial;
  };

  SocketKnocks(const Tables& tables, const Poller& poller) : tables_(tables), poller_(poller) {}

  // Asks each such gate that is a candidate. If `is_overdue`, it asks the others too, since their programs may have
  // opened the connection after their last poll.
  void ask(const Inquiry& inquiry, const Address& service, bool is_reserved, bool is_overdue);
  // Nothing unless the datagram is a gate's yes.
  [[nodiscard]] std::optional<Answer> read(Ipv4 source, ByteView datagram) const;

  void tick(Duration elapsed);
  [[nodiscard]] std::vector<Datagram> take_outgoing() { return std::exchange(outgoing_, {}); }

 private:
  static constexpr double per_second = 5'000;

  struct Silent {
    std::vector<BackendId> without_claims;
    std::vector<BackendId> with_claims;
  };

  [[nodiscard]] bool has_only_programs(BackendId gate) const;
  const Silent& list_silent();

  const Tables& tables_;
  const Poller& poller_;
  std::array<Budget, 2> budgets_{Budget(per_second), Budget(per_second)};  // Best effort, reserved.
  std::optional<Silent> silent_;                                           // As of this tick.
  std::vector<Datagram> outgoing_;
};

}  // namespace hover
