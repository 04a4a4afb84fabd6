#pragma once

#include <vector>

#include "lab/check/records.hpp"
#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// What clients can foresee from the scenario alone, so that no machine has to tell another what has happened. It errs
// towards "maybe", and the checker judges from the facts. Times count from the scenario's time 0.
class Outlook {
 public:
  explicit Outlook(const Scenario& scenario);

  // Whether a crash or a drain's deadline may have ended, by `now`, a connection opened at `opened`. A client that has
  // had no answer yet does not know its backend, and passes 0. Other clients never stop waiting.
  [[nodiscard]] bool may_have_lost(uint32_t backend_address, Micros opened, Micros now) const;

  // Whether a message may have felt a balancer's failure, so that its wait is worth a record of its own.
  [[nodiscard]] bool near_balancer_failure(Micros due, Micros answered) const;

 private:
  // Connections opened before `opened_by` may be gone from `gone_from` on.
  struct Ruin {
    int backend;
    Micros opened_by;
    Micros gone_from;
  };

  void foresee(const Event& event, size_t position, Micros deadline);

  std::vector<Ruin> ruins_;
  std::vector<Micros> balancer_failures_;
};

}  // namespace hover::lab
