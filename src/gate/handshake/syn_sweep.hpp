#pragma once

#include <absl/container/flat_hash_set.h>

#include "packet/gate/tables.hpp"

namespace hover {

// Clears the SYN cache of what has expired, and counts the handshakes that are left, as SynRow::sweep() does.
//
// The cache has megabytes, and in calm times nearly all of it is empty. So a quick sweep reads only the rows that held
// a handshake at the last sweep, or have been given one since.
class SynSweep {
 public:
  explicit SynSweep(const GateView& gate) : gate_(gate) {}

  void note_answered(const Flow& flow);

  [[nodiscard]] uint32_t sweep_all(uint64_t clock_ms);
  // For up to half a minute it may miss a handshake of which there was no notice.
  [[nodiscard]] uint32_t sweep_quickly(uint64_t clock_ms);

 private:
  void note(SynRow& row);

  GateView gate_;
  absl::flat_hash_set<SynRow*> used_;
  uint64_t sweep_all_at_ms_ = 0;
};

}  // namespace hover
