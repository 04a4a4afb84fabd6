#pragma once

#include <map>
#include <optional>

#include "fleet/base/time.hpp"
#include "fleet/set/backend_set.hpp"
#include "packet/balancer/tables.hpp"

namespace hover {

// Keeps each backend near its weighted share of its pool's new connections when the hash alone does not, as when a few
// thousand 5-tuples are used again and again (journal/shares-and-reuse.md).
//
// It counts the handshakes that gates have finished, so fake SYNs have no effect on it. While those counts differ by
// no more than chance explains, it does nothing. Otherwise it has the gates that are ahead pass on some of their SYNs.
class ShareKeeper {
 public:
  explicit ShareKeeper(Tables& tables) : tables_(tables) {}

  // These are a gate's own running counts, from its answer to a poll. One of 0.6.0 counts no SYNs.
  void note_opened(BackendId gate, uint32_t opened, std::optional<uint32_t> answered, Instant now);

  // The connections that all gates have opened since this balancer first heard them.
  [[nodiscard]] uint64_t opened() const { return opened_; }

  // `round` is the longest time between two polls of a gate.
  void tick(std::span<const Backend> backends, Duration round, Instant now);

  // By id: the backends whose shares are meant to be uneven. Their pools are left alone.
  void set_levelled(std::vector<bool> levelled) { levelled_ = std::move(levelled); }

 private:
  struct Account {
    uint32_t opened = 0;
    std::optional<uint32_t> answered;
    Instant heard_at = Instant::min();
    double begun = 0;  // Handshakes of the last minute or so, while it has counted its SYNs.
    double finished = 0;
    double unbooked = 0;  // Handshakes that have been reported, and not yet put down to a period.
    Instant unbooked_since;
    uint32_t weight = 0;
    uint32_t pool = 0;
    uint32_t steady_periods = 0;  // For which it has been open at every door, with that weight and pool.
    double latest = 0;            // Its handshakes in the last period.
    double landed = 0;            // These two fade together.
    double due = 0;
    double variance = 0;  // Of `landed`, if the hash is fair.
    double surplus = 0;   // The part of its SYNs that it is to pass on.

    [[nodiscard]] double lead() const { return landed - due; }
    [[nodiscard]] bool is_steady() const;
    [[nodiscard]] bool is_failing() const;
  };

  struct Pool {
    std::vector<Account*> steady;  // Only within a tick.
    uint32_t uneven_periods = 0;
    Instant corrects_until = Instant::min();
  };

  void close_period(std::span<const Backend> backends, Instant end);
  static void judge(Pool& pool, Instant now);
  // Returns the most that any backend was due in the period.
  static double book(std::span<Account* const> pool, std::span<Account* const> steady);
  [[nodiscard]] static bool is_uneven(std::span<Account* const> pool);
  static void correct(std::span<Account* const> pool, double most_due);

  Tables& tables_;
  std::vector<Account> accounts_;  // By id.
  std::vector<bool> levelled_;
  uint64_t opened_ = 0;
  Instant booked_until_;
  Instant closed_at_;
  std::map<uint32_t, Pool> pools_;  // By number.
};

}  // namespace hover
