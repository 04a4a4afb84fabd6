#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "balancer/floods/budget.hpp"
#include "fleet/channel/channel.hpp"

namespace hover {

// Knows which gates hold the lists of boots that are over, and shows them the segments that may be from those boots'
// clients. The heir has the proof and sends the reset, so nothing is held here, and no answer is awaited.
class DeathNotices {
 public:
  DeathNotices(Channel& channel, const FlowKey& key) : channel_(channel), key_(key) {}

  void take(Ipv4 heir, const DeathNotice& death_notice, Instant now);
  [[nodiscard]] bool has_heirs(BackendId gate) const { return heirs_.contains(gate); }
  // It goes to the heirs of its part of the list, each at its next turn, with all the others for that heir.
  void refer(BackendId gate, const Orphan& orphan);
  // For a segment that nothing ties to one boot. It is shown to none if there are too many heirs.
  void refer_to_all(const Orphan& orphan);
  // Asks every heir whether a list has the 5-tuple, unless there are too many.
  void ask_heirs(const Lookup& question);
  void tick(Duration elapsed, Instant now);

 private:
  // With 64 balancers, that is each of 33 M clients every five seconds.
  static constexpr double referrals_per_second = 100'000;
  static constexpr double guesses_per_second = 2'000;  // Of a boot for such a segment.
  // A datagram costs many times what a segment in it does. With this many, each of 1,200 heirs has five turns a second.
  static constexpr size_t turns_per_tick = 64;

  struct Heard {
    Instant at;
    std::optional<ListPart> part;  // None if it holds several.
  };

  Channel& channel_;
  const FlowKey& key_;
  absl::flat_hash_map<BackendId, absl::btree_map<Ipv4, Heard>> heirs_;
  absl::flat_hash_map<Ipv4, std::vector<Orphan>> unsent_;
  std::deque<Ipv4> turns_;  // The heirs in `unsent_`, the longest waiting first.
  Budget referrals_{referrals_per_second};
  Budget guesses_{guesses_per_second};
  Budget questions_{guesses_per_second};
  Instant forget_at_;
};

}  // namespace hover
