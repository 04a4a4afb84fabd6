#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "gate/drain/closing_queue.hpp"

namespace hover {

// How fast connections are to be closed, by a quorum's word that is good until `until`.
struct Pace {
  double per_s = 0;
  uint32_t keep = 0;  // So many are left open.
  Instant until;
};

// Closes open connections at an even pace, longest silent first. Paced drains and rebalances each have one.
//
// At each tick, call follow() and then tick(). While it is at work, give it each socket dump that has the sockets'
// silences.
class Thinning {
 public:
  // `seed` keeps gates that close less than one a tick from all doing so in the same tick.
  Thinning(const GateView& gate, Claims& claims, Host& host, uint64_t seed);

  // Without a pace it stops, and closes nothing after it has returned.
  void follow(const std::optional<Pace>& pace);
  // It leaves alone the connections at the `spared` doors, which are given by door_key().
  void tick(Duration elapsed, const absl::flat_hash_set<uint64_t>& spared = {});
  void finish_socket_dump(const SocketDump& socket_dump);

  [[nodiscard]] bool is_at_work() const { return pace_.has_value(); }
  [[nodiscard]] bool needs_socket_dump() const { return surplus() != 0 && queue_.waiting() == 0; }
  // Whether more than one would fall due in that time.
  [[nodiscard]] bool would_bunch_in(Duration time) const { return pace_ && pace_->per_s * (time / 1.0s) > 1; }
  // The open connections that it has yet to hand over for closing.
  [[nodiscard]] size_t left() const;
  [[nodiscard]] uint64_t closed() const { return queue_.closed(); }

 private:
  [[nodiscard]] size_t surplus() const { return pace_ ? std::max<size_t>(left(), pace_->keep) - pace_->keep : 0; }

  const Claims& claims_;
  ClosingQueue queue_;
  std::optional<Pace> pace_;
  double owed_;  // Less than one, between ticks.
};

}  // namespace hover
