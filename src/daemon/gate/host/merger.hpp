#pragma once

#include "daemon/gate/host/gate_programs.hpp"
#include "os/net/route_watch.hpp"

namespace hover {

// A card's driver merges a burst of segments into one (GRO), but not while they are in the fleet's tunnel. So the
// programs pass an upload's segments, once judged and unwrapped, through a veth pair whose far end does that.
//
// It is made when the first upload comes, and goes with this object. Nothing depends on it: within a second of the last
// mend() that succeeded, the programs deliver segments one by one again.
class Merger {
 public:
  static constexpr const char* entrance = "hover-merge";
  static constexpr const char* exit = "hover-merged";

  explicit Merger(const GatePrograms& programs);
  Merger(const Merger&) = delete;
  ~Merger();

  // Call it several times a second. Throws Error if it cannot set the pair up.
  void mend(uint64_t now_ms);

 private:
  void set_up() const;

  const GatePrograms& programs_;
  std::optional<RouteWatch> changes_;  // From the first upload on.
  bool whole_ = false;
  uint64_t look_at_ms_ = 0;
};

}  // namespace hover
