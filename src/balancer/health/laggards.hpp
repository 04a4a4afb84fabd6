#pragma once

#include <map>
#include <span>
#include <vector>

#include "balancer/placement/directory.hpp"
#include "fleet/base/time.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Finds the backends that serve far fewer new clients than their pool does, for their share of the table. Polls tell
// their gates, which know why and decide what to do (gate/health/outcomes.hpp).
//
// It counts only clients that were served. Fake SYNs add none and take none away, and a carrier's outage lowers all the
// counts alike. Each door is judged alone, and all of a backend's are judged together, which takes fewer clients.
// The pools of a split are compared with each other in the same way.
class Laggards {
 public:
  explicit Laggards(const Tables& tables) : tables_(tables) {}

  // A gate's running counts by DoorIndex, from its answer to a poll. One of 0.5.0 has none.
  void note_served(BackendId gate, std::span<const uint32_t> totals);
  // Call it after that. The bits are as in GateStatus.
  void note_replies(BackendId gate, uint32_t doors) { accounts_[index_of(gate)].doors_that_reply = doors; }
  // `round` is the time in which every gate is polled once.
  void tick(Duration round, Instant now, std::span<const Directory::Entrance> entrances = {});

  // A bit for each DoorIndex.
  [[nodiscard]] uint32_t doors_behind(BackendId gate) const {
    return index_of(gate) < accounts_.size() ? accounts_[index_of(gate)].doors_behind : 0;
  }
  // The same, if hardly any other backend is behind and no delay explains it. Served clients are counted late, so a
  // backend whose share has just risen must stay behind for seconds.
  [[nodiscard]] uint32_t doors_left_behind(BackendId gate) const {
    return index_of(gate) < accounts_.size() ? accounts_[index_of(gate)].doors_left_behind : 0;
  }

 private:
  struct Tally {
    double served = 0;    // In this period.
    double unbooked = 0;  // Served in the last period.
    double due = 0;       // In the last period.
    double shortfall = 0;
    uint32_t open_periods = 0;  // In a row, in which it took SYNs and its gate was heard.

    [[nodiscard]] bool was_open() const { return open_periods >= 2; }
    [[nodiscard]] bool is_short() const;
    void close_period(double newly_due);
  };

  struct Account {
    std::vector<uint32_t> totals;  // As the gate last gave them.
    std::vector<Tally> doors;
    Tally whole;
    uint32_t slots = 0;
    uint32_t doors_behind = 0;
    uint32_t doors_left_behind = 0;
    uint32_t doors_that_reply = 0;
    uint32_t open_doors = 0;
    uint32_t periods_behind = 0;  // In a row.
    uint32_t steady_periods = 0;  // In a row, in which it was heard, had those doors open, and gained few slots.
    bool is_heard = false;
  };

  using Pools = std::map<uint32_t, std::vector<Account*>>;
  using Parts = std::map<std::pair<uint32_t, uint32_t>, Tally>;  // Of splits, by entrance and pool.

  void count_slots();
  void note_open_doors();
  static void close_period(std::span<Account* const> pool);
  static void name_laggards(std::span<Account* const> pool);
  void compare_pools(const Directory::Entrance& entrance, Pools& pools, Parts& former);

  const Tables& tables_;
  std::vector<Account> accounts_;
  Parts parts_;
  Instant closed_at_;
  uint64_t counted_table_ = 0;
  uint32_t periods_since_count_ = 0;
};

// A gate cannot tell whether some clients were served. Counting them makes a stalled backend put the others behind, and
// not counting them puts its own behind. So a backend is behind only if it is so both ways.
class SureLaggards {
 public:
  explicit SureLaggards(const Tables& tables) : without_(tables), with_(tables) {}

  void note_served(BackendId gate, std::vector<uint32_t> served, std::span<const uint32_t> maybe_served);
  void note_replies(BackendId gate, uint32_t doors) {
    for (Laggards* one : {&without_, &with_}) one->note_replies(gate, doors);
  }
  void tick(Duration round, Instant now, std::span<const Directory::Entrance> entrances);

  [[nodiscard]] uint32_t doors_behind(BackendId gate) const {
    return without_.doors_behind(gate) & with_.doors_behind(gate);
  }
  [[nodiscard]] uint32_t doors_left_behind(BackendId gate) const {
    return without_.doors_left_behind(gate) & with_.doors_left_behind(gate);
  }

 private:
  Laggards without_;
  Laggards with_;
};

}  // namespace hover
