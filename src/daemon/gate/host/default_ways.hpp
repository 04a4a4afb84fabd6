#pragma once

#include "daemon/gate/host/gate_programs.hpp"
#include "os/net/route_watch.hpp"

namespace hover {

// Keeps the programs' DefaultWay of each family true to the host's routes. Without this, each reply is looked up.
class DefaultWays {
 public:
  explicit DefaultWays(const GatePrograms& programs) : programs_(programs) {}

  // Call it ten times a second. Throws Error if the routes cannot be listed.
  void renew(uint64_t now_ms);

 private:
  const GatePrograms& programs_;
  RouteWatch changes_;
  bool is_stale_ = true;
  uint64_t list_at_ms_ = 0;
  std::array<bool, 2> is_simple_{};
};

}  // namespace hover
