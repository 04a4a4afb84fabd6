#pragma once

#include <deque>

#include "balancer/health/health.hpp"

namespace hover {

// What balancers tell each other of changes in the gates' health. Each that sees a change tells all the others, unless
// five have done so by then. So none is appointed to watch a gate, and none is missed when it fails.
class HealthGossip {
 public:
  void see(BackendId id, const Condition& condition);
  void forget(BackendId id) { gates_[index_of(id)] = {}; }

  // Returns whether this balancer has seen otherwise, and so should poll the gate.
  [[nodiscard]] bool hear(const Hints::Hint& hint);

  // Whether two peers have given the gate up since it last answered this balancer, and none has said otherwise.
  [[nodiscard]] bool is_lost(BackendId id) const { return gates_[index_of(id)].is_lost(); }

  // For every peer.
  [[nodiscard]] Hints take_to_tell();

 private:
  struct Gate {
    std::optional<uint16_t> seen;
    uint16_t said = 0;
    uint8_t sayers = 0;
    bool untold = false;

    [[nodiscard]] bool is_lost() const;
    void turn_to(uint16_t state);
  };

  std::vector<Gate> gates_{max_backends};
  std::deque<BackendId> untold_;
};

}  // namespace hover
