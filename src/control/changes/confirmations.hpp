#pragma once

#include "control/health/gate_watch.hpp"
#include "control/health/node_watch.hpp"

namespace hover {

// Holds back the answer to a committed change until what it promises is true at the gates: that those which it drains,
// or whose service it removes, refuse new connections, and that none still closes old ones by an order that it calls
// off.
class Confirmations {
 public:
  struct Answer {
    Ticket ticket = 0;
    Outcome outcome;
  };

  Confirmations(GateWatch& gates, const NodeWatch& balancers) : gates_(gates), balancers_(balancers) {}

  // `set` is the stored one, which holds the change. The answer names `served`, the version that this node gives out.
  void add(Ticket ticket, const std::optional<Change>& change, Outcome outcome, const BackendSet& set,
           const Version& served, Instant now);
  [[nodiscard]] std::vector<Answer> take_due(Instant now);

 private:
  struct Waiting {
    Answer answer;
    std::vector<Ipv4> closing;  // Gates that may still act on a word from before the change.
    Instant since;
    bool removes_service = false;
    Instant poll_at;
  };

  [[nodiscard]] bool is_due(Waiting& waiting, Instant now);
  [[nodiscard]] bool is_worth_waiting_for_refusals(const Waiting& waiting, Instant now) const;

  GateWatch& gates_;
  const NodeWatch& balancers_;
  std::vector<Waiting> waiting_;
};

}  // namespace hover
