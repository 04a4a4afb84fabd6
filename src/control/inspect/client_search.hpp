#pragma once

#include <deque>
#include <map>

#include "control/changes/change.hpp"
#include "fleet/channel/channel.hpp"

namespace hover {

// Finds a client's connections from its address. Balancers try each of its ports against their claims, and the gates
// that they name say which of those are real. One search runs at a time, at a fixed rate.
class ClientSearch {
 public:
  static constexpr size_t max_flows = 32;

  struct Result {
    Ticket ticket = 0;
    // Those that are held, then those whose gate did not answer. None if the balancers did not answer in time.
    std::optional<std::vector<Flow>> flows;
  };

  explicit ClientSearch(Channel& channel) : channel_(channel) {}

  // Each of `flows` stands for every port of its client.
  void start(Ticket ticket, const std::vector<Flow>& flows, const std::vector<Ipv4>& balancers, Instant now);
  void handle(const ClientFound& found);
  void handle(const LookupAnswer& answer);

  [[nodiscard]] std::optional<Result> tick(Instant now);

 private:
  struct Question {
    Flow flow;
    Ipv4 gate;  // None for a page of ports, which any balancer can answer.
    uint32_t tries = 0;
    Instant ask_at;
  };
  struct Search {
    Ticket ticket = 0;
    std::vector<Ipv4> balancers;
    Instant deadline;
    std::map<uint64_t, Question> open;  // By serial.
    std::vector<Flow> held;
  };

  [[nodiscard]] std::optional<Question> take_question(uint64_t serial);
  // Returns whether an answer may still come.
  bool ask(Search& search, Instant now);

  Channel& channel_;
  uint64_t last_serial_ = uint64_t{1} << 63;  // Apart from the explainer's.
  std::deque<Search> searches_;
  Instant ask_at_;
};

}  // namespace hover
