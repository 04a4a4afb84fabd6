#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <optional>

#include "fleet/messages/checkup.hpp"
#include "gate/health/mute_watch.hpp"

namespace hover {

// Follows what becomes of the clients that come to one door, and shuts the door for a while if they are not served.
//
// That needs two things. A balancer must have found that it serves far fewer than its pool
// (balancer/health/laggards.hpp). And most of the clients that it took must have failed through this host's own doing,
// so a backend is not blamed for being sent few, or fakes, or monitors. Afterwards it gets SYNs on trial, which the
// same two things end. It stays shut for longer each time.
//
// Time is counted in calls of tick(), which should come every 100 ms.
class Outcomes {
 public:
  void note_answered();
  void note_opened(const Flow& flow);
  // The rest count only for connections that have just opened.
  void note_dropped(const Flow& flow);
  void note_hung_up(const Flow& flow);
  // The client left without a word, as a health check does, so it was neither served nor failed.
  void note_unused(const Flow& flow);
  // The server has accepted nobody for this many ticks, although clients wait.
  void note_queue_stands(uint32_t ticks);

  // A balancer says that this door is far behind its pool. If it `is_left_behind`, as in Laggards, unfinished
  // handshakes count against it whatever its past.
  void note_behind(bool is_left_behind = false);
  // Something has changed that may be the cure, so the trial begins now.
  void forgive();

  // `is_unanswered` says whether a connection is open, and its server has sent nothing.
  void tick(absl::FunctionRef<bool(const Flow&)> is_unanswered = [](const Flow& /*flow*/) { return true; });

  [[nodiscard]] uint32_t served() const { return served_; }  // It wraps.
  // Those that lasted unanswered at a one-way door, where a stall may be the reason. It wraps too.
  [[nodiscard]] uint32_t in_doubt() const { return in_doubt_; }
  // Whether the server answers most of the connections that last.
  [[nodiscard]] bool replies() const { return answered_share_ > 0.5; }
  [[nodiscard]] std::optional<Ill> ill() const { return shut_for_ != 0 ? std::optional(ill_) : std::nullopt; }

 private:
  static constexpr size_t ticks_until_served = 3;

  // The latest clients. Each counts for less as it ages, and as others come.
  struct Recent {
    double opened = 0;
    double dropped = 0;
    double hung_up = 0;
    double kept_waiting = 0;

    void fade(double kept);
    [[nodiscard]] double failed() const { return dropped + hung_up + kept_waiting; }
  };

  [[nodiscard]] bool forget(const Flow& flow);
  void shut(Ill ill);
  void start_afresh();

  std::array<absl::flat_hash_set<Flow>, ticks_until_served> young_;  // By the tick in which they opened.
  size_t newest_ = 0;
  uint32_t served_ = 0;
  uint32_t in_doubt_ = 0;
  Recent recent_;
  MuteWatch mute_;
  double brief_ = 0;    // Connections of the last half minute that were hung up on,
  double lasting_ = 0;  // and those that were not.
  double stands_ = 0;   // Recent ticks at which the queue stood.
  bool is_standing_ = false;
  double answered_share_ = 0;  // Of a sample of those that lasted.

  Ill ill_ = Ill::unanswered;
  uint32_t shut_for_ = 0;
  uint32_t last_spell_ = 0;  // How long it was last shut, unless it has served many since.
  uint32_t served_at_return_ = 0;
};

}  // namespace hover
