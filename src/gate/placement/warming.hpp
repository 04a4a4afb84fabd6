#pragma once

#include <optional>

#include "packet/gate/tables.hpp"

namespace hover {

// Times the backend's slow start, which begins each time that it begins to serve. The time is kept in the tables, so no
// restart of the gate or of a controller begins one or ends one.
class Warming {
 public:
  explicit Warming(GateTables& tables) : tables_(tables), was_serving_(tables.answers_until_ms.get() != 0) {}

  // No server listens. Even a new process is sure of that.
  void note_no_server() { was_serving_ = false; }
  // `starts_slowly` says that the fleet has a slow start.
  void follow(bool serves, bool starts_slowly, uint64_t clock_ms);
  // As in GateStatus.
  [[nodiscard]] std::optional<uint32_t> age_ms(uint64_t clock_ms) const;

 private:
  GateTables& tables_;
  bool was_serving_;
  std::optional<uint64_t> first_look_ms_;
};

}  // namespace hover
