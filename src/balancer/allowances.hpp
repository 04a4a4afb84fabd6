#pragma once

#include "fleet/time.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Tops up the allowances that bound what a flood can make a balancer do.
class Allowances {
 public:
  explicit Allowances(Tables& tables);

  void tick(Duration elapsed, Engine first = Engine::sockets);  // The engine that sees packets first.

 private:
  [[nodiscard]] uint32_t best_effort_rate(Duration elapsed);

  Tables& tables_;
  double excess_ = 0;  // Packets that nothing speaks for, beyond a small flood's.
  Duration since_turn_{};
};

}  // namespace hover
