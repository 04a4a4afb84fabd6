#pragma once

#include <deque>

#include "fleet/channel.hpp"
#include "simulation/verdict.hpp"

namespace hover::sim {

// Holds one process of a balancer to its budgets, from what it sends. Any method may throw Violation.
class LoadChecker {
 public:
  LoadChecker(Ipv4 balancer, Tally& tally) : balancer_(balancer), tally_(tally) {}

  void has_members(size_t members, Instant now);
  // Port 0 stands for any flow.
  void began_lookup(uint16_t phone_port);
  void sends(const Datagram& datagram, Instant now);

 private:
  struct Members {
    size_t count;
    Instant until;
  };
  // The phone's port, the lookup's serial less its edition, and the gate.
  using Question = std::tuple<uint16_t, uint64_t, Ipv4>;

  void count_poll(Instant now);
  void count_question(Ipv4 gate, const Lookup& lookup);

  Ipv4 balancer_;
  Tally& tally_;
  std::deque<Members> members_;
  std::deque<Instant> polls_;
  std::map<Question, int> asks_;
};

}  // namespace hover::sim
