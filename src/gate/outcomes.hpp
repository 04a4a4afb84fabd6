#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>

#include "fleet/checkup.hpp"

namespace hover {

// Follows what becomes of the phones that come to one door, and shuts the door for a while if they are not served.
//
// That needs two things. A balancer must have found that it serves far fewer than its pool (balancer/laggards.hpp),
// which fake SYNs cannot bring about. And most of the phones that it took must have failed here, so a backend that is
// sent few, or turns them away on purpose, is not blamed. Afterwards it gets SYNs on trial, and stays shut for longer
// each time that it fails again.
//
// Time is counted in calls of tick(), which should come every 100 ms.
class Outcomes {
 public:
  void note_answered();
  void note_opened(const Flow& flow);
  // These three count only for connections that have just opened.
  void note_queue_stands();
  void note_dropped(const Flow& flow);
  void note_hung_up(const Flow& flow);
  // A balancer says that this door is far behind its pool.
  void note_behind();
  // Something has changed that may be the cure, so the trial begins now.
  void forgive();

  void tick();

  [[nodiscard]] uint32_t served() const { return served_; }  // It wraps.
  [[nodiscard]] std::optional<Ill> ill() const { return shut_for_ != 0 ? std::optional(ill_) : std::nullopt; }

 private:
  static constexpr size_t ticks_until_served = 3;

  // The latest phones. Each counts for less as it ages, and as others come.
  struct Recent {
    double answered = 0;
    double opened = 0;
    double dropped = 0;
    double hung_up = 0;
    double kept_waiting = 0;

    void fade(double kept);
    [[nodiscard]] double failed_once_open() const { return dropped + hung_up + kept_waiting; }
  };

  [[nodiscard]] bool forget(const Flow& flow);
  void shut();

  std::array<absl::flat_hash_set<Flow>, ticks_until_served> young_;  // By the tick in which they opened.
  size_t newest_ = 0;
  uint32_t served_ = 0;
  Recent recent_;
  double stands_ = 0;  // Recent ticks at which the queue stood.

  Ill ill_ = Ill::unanswered;
  uint32_t shut_for_ = 0;
  uint32_t last_spell_ = 0;  // How long it was last shut, unless it has served many since.
  uint32_t served_at_return_ = 0;
};

}  // namespace hover
