#pragma once

#include "fleet/time.hpp"
#include "packet/tables.hpp"

namespace hover {

// Tops up the allowances that bound what a flood can make a balancer do.
class Allowances {
 public:
  explicit Allowances(Tables& tables);

  void tick(Duration elapsed);

 private:
  Tables& tables_;
  Duration since_turn_{};
};

}  // namespace hover
