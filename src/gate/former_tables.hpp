#pragma once

#include <span>

#include "packet/gate/tables.hpp"

namespace hover {

// The tables that a 0.4.0 gate has left with its programs, which run on until this release's replace them.
class FormerTables {
 public:
  explicit FormerTables(std::span<uint8_t> bytes);

  // A layout with the same rows.
  [[nodiscard]] GateLayout layout() const { return layout_; }

  // Fills zeroed tables of that layout. The former programs answer no SYN from here on.
  void hand_over(const GateView& gate, uint64_t clock_ms);

  // Call it once those programs have been replaced. It takes note of the handshakes that they have ended meanwhile.
  void catch_up(const GateView& gate, uint64_t clock_ms) const;

 private:
  struct Fixed;
  struct Cells;
  struct Graves;

  Fixed* fixed_;
  GateLayout layout_;
  const Cells* cells_;
  const Graves* graves_;
};

}  // namespace hover
