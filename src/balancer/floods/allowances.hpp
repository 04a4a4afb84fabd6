#pragma once

#include <array>

#include "balancer/floods/service_meter.hpp"
#include "fleet/base/time.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Tops up the allowances that bound what a flood can make a balancer do. While some services are flooded, the others
// have a set of their own.
class Allowances {
 public:
  explicit Allowances(Tables& tables);

  void tick(Duration elapsed, Engine first = Engine::sockets);  // The engine that sees packets first.
  // Only threads take the SYNs that gates pass on. So a balancer that is starved of CPU calls this after each tick.
  void invite_no_bounces();

 private:
  [[nodiscard]] uint32_t best_effort_rate(bool of_spared, Duration elapsed);
  void choose_spared(Duration elapsed);

  Tables& tables_;
  ServiceMeter syns_;
  ServiceMeter strays_;
  std::array<double, 2> excess_{};  // Packets that nothing speaks for, beyond a small flood's, in each set.
  Duration since_turn_{};
};

}  // namespace hover
