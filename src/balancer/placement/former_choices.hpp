#pragma once

#include "balancer/placement/steering.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {

// Keeps for the packet path the changes that Moves cannot mark slot by slot: of a split, and of a table's size.
// packet/balancer/placement/former.hpp reads them.
class FormerChoices {
 public:
  explicit FormerChoices(Tables& tables) : tables_(tables) {}

  // Call these two just before the change is installed.
  void note_split(uint32_t entrance, const Split& next);
  void note_tables(const BuiltTable& next, const Numbering<std::string>& pools);

  // Whether any gate has just fallen silent or left the set.
  [[nodiscard]] bool has_just_lost_gate() const;

 private:
  Tables& tables_;
  uint32_t next_retired_ = 0;  // The buffer of retired tables is a ring.
};

}  // namespace hover
