#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "fleet/messages/checkup.hpp"
#include "gate/host.hpp"

namespace hover {

// Measures how fast this backend's servers accept connections, and how long a new one would wait in their queues.
// Balancers pace a dead backend's resets by that. It looks only at the ports to which clients have lately come.
class IntakeMeter {
 public:
  IntakeMeter(const GateView& gate, Host& host) : gate_(gate), host_(host) {}

  void note_opened(const Flow& flow);
  void tick(Instant now);

  // The rate is of all the ports together, and the queue is the longest.
  [[nodiscard]] Intake intake() const { return intake_; }

 private:
  // The time between two looks.
  struct Step {
    double seconds = 0;
    double accepted = 0;
    bool has_stood = false;  // The server was never without a connection to accept.
  };

  struct Port {
    std::vector<Address> addresses;
    uint32_t opened = 0;  // Since the last look.
    QueueView queue;
    std::deque<Step> steps;  // Of about the last second, the latest first.

    [[nodiscard]] double per_second() const;
  };

  void look(uint16_t number, Port& port, double seconds);

  GateView gate_;
  Host& host_;
  absl::btree_map<uint16_t, Port> ports_;
  std::optional<Instant> looked_at_;
  Intake intake_;
};

}  // namespace hover
