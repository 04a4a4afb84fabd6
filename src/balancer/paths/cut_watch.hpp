#pragma once

#include <vector>

#include "balancer/floods/budget.hpp"
#include "packet/balancer/paths/path_table.hpp"

namespace hover {

// Finds a cut on a busy way sooner than the polls of a large fleet would. After every few dozen packets to a gate it
// asks for a knock, which the gate's programs return. So an idle way costs nothing, and no way costs the gate's process
// anything. journal/finding-a-cut.md has the figures.
class CutWatch {
 public:
  struct Findings {
    std::vector<BackendId> to_knock;
    std::vector<BackendId> overdue;  // Their knocks have not come back.
  };

  explicit CutWatch(PathTable& table) : table_(table) {}

  // The gate has answered a poll directly, and its samples have been renewed. A round trip may take `patience`.
  void watch(BackendId id, Duration patience, Instant now);
  // A poll is on its way, or the gate has gone.
  void drop(BackendId id);
  void note_returned(BackendId id);

  [[nodiscard]] Findings tick(Duration elapsed, Instant now);

 private:
  struct Way {
    Instant due_at = Instant::max();  // Of the next knock, or of the last one's return.
    Instant knocked_at;
    Duration patience{};
    uint32_t samples_left = 0;  // At the last knock or answer.
    bool awaits_knock = false;
  };

  PathTable& table_;
  std::vector<Way> ways_;  // By id.
  Budget knocks_{6'000};
};

}  // namespace hover
