#pragma once

#include <map>

#include "control/changes/change.hpp"
#include "fleet/base/time.hpp"
#include "fleet/channel/channel.hpp"

namespace hover {

// What the fleet says of one 5-tuple. A node that did not answer has no value.
struct FlowReport {
  Flow flow;
  std::map<Ipv4, std::optional<Explanation>> balancers;
  std::map<Ipv4, std::optional<LookupAnswer>> gates;
};

// Asks every balancer about some 5-tuples, and then every gate that any of them names.
class Explainer {
 public:
  explicit Explainer(Channel& channel) : channel_(channel) {}

  void start(Ticket ticket, const std::vector<Flow>& flows, const std::vector<Ipv4>& balancers, Instant now);
  void handle(Ipv4 from, const Explanation& explanation);
  void handle(Ipv4 from, const LookupAnswer& answer);

  // Asks the silent again, and returns the inquiries that are complete or out of time.
  [[nodiscard]] std::vector<std::pair<Ticket, std::vector<FlowReport>>> take_finished(Instant now);

 private:
  struct Inquiry {
    Ticket ticket = 0;
    uint64_t first_serial = 0;  // Its reports have consecutive serials.
    std::vector<FlowReport> reports;
    Instant ask_at;
    Instant deadline;
  };

  [[nodiscard]] FlowReport* find(uint64_t serial);
  void ask(const Inquiry& inquiry);

  Channel& channel_;
  uint64_t next_serial_ = 1;
  std::vector<Inquiry> inquiries_;
  size_t asked_ = 0;  // Since the last refill.
  Instant refill_at_;
};

}  // namespace hover
