#pragma once

#include <deque>

#include "fleet/channel/channel.hpp"
#include "simulation/verdict.hpp"

namespace hover::sim {

// Holds one process of a balancer to its budgets, from what it sends. Any method may throw Violation.
class LoadChecker {
 public:
  LoadChecker(Ipv4 balancer, size_t peers, Tally& tally) : balancer_(balancer), peers_(peers), tally_(tally) {}

  void has_members(size_t members, Instant now);
  // The lookup with this number asks with this serial from now on.
  void has_lookup(uint64_t number, uint64_t serial) { lookups_[serial] = number; }
  void sends(const Datagram& datagram, Instant now);

 private:
  struct Members {
    size_t count;
    Instant until;
  };

  void count_poll(bool relayed, Instant now);
  void count_question(Ipv4 gate, const Lookup& lookup);

  Ipv4 balancer_;
  size_t peers_;
  Tally& tally_;
  std::deque<Members> members_;
  std::deque<Instant> polls_;
  std::deque<Instant> relays_;
  std::map<uint64_t, uint64_t> lookups_;           // Their numbers, by serial.
  std::map<std::pair<uint64_t, Ipv4>, int> asks_;  // By lookup and gate.
};

}  // namespace hover::sim
