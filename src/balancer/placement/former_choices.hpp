#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "balancer/placement/steering.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {

// The splits and the tables that SYNs were placed by in the last seconds, where Moves cannot mark a change slot by
// slot. It has the packet path refer those SYNs to the control thread, which then looks here.
class FormerChoices {
 public:
  explicit FormerChoices(Tables& tables) : tables_(tables) {}

  // Call these two just before the change is installed.
  void note_split(uint32_t entrance, const Split& next);
  void note_tables(const BuiltTable& next, const Numbering<std::string>& pools);

  void tick();

  // The gates that may have been sent a flow's SYN in the last seconds.
  struct Gates {
    std::vector<BackendId> known;  // One may be listed twice.
    bool are_all = true;           // Or else it may have gone by a standby list, or before this balancer started.
  };
  [[nodiscard]] Gates gates_for(const TableView& view, const Arrival& syn) const;
  // As hover::follows_loss(), and also if the SYN's door has lately drawn another pool, or its table had another size.
  [[nodiscard]] bool follows_loss(const Arrival& syn) const;
  // Whether any gate has just fallen silent or left the set.
  [[nodiscard]] bool has_just_lost_gate() const;

 private:
  template <typename Thing>
  struct Replaced {
    Moves::Mark mark = 0;
    Thing thing;
  };
  template <typename Thing>
  using Histories = absl::flat_hash_map<uint32_t, std::deque<Replaced<Thing>>>;

  [[nodiscard]] std::vector<DoorIndex> doors_for(const Arrival& syn) const;
  [[nodiscard]] std::vector<BackendId> in_resized_tables(const Arrival& syn, DoorIndex door) const;

  Tables& tables_;
  Histories<Split> splits_;                  // By entrance.
  Histories<std::vector<BackendId>> slots_;  // By pool.
};

}  // namespace hover
