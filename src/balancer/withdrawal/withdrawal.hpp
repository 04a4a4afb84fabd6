// When a running balancer leaves ECMP. journal/one-withdrawal-rule.md has the reasons.
#pragma once

#include "balancer/paths/hold_down.hpp"
#include "balancer/peers.hpp"
#include "balancer/withdrawal/self_check.hpp"

namespace hover {

// How one balancer compares with the rest.
struct Standing {
  double delivered = 1;  // The share of its clients' packets that it delivers.
  size_t better = 0;     // Balancers that get traffic and deliver more: see Fitness::does_better_than().
  size_t balancers = 1;  // All that it knows of, with itself.
};

// A balancer leaves only for peers that deliver more, and only if they are enough: each must be left with at most three
// times the packets that this one delivers now. So a third of the fleet is always enough, and one balancer is enough
// to replace those that deliver nothing. The best balancers always stay.
[[nodiscard]] constexpr bool must_leave(const Standing& standing) {
  constexpr size_t greatest_load = 3;
  return standing.better != 0 && static_cast<double>(greatest_load * standing.better) >=
                                     standing.delivered * static_cast<double>(standing.balancers);
}

// Applies must_leave() over time. What peers say is a little old, and they may be about to find the same trouble. So a
// balancer leaves only once the rule has held for a while. It returns as soon as the rule does not hold, but a
// link that keeps turning lossy is taken to be so for a while longer.
//
// A link that delivers most of its packets is left only for peers whose links have room, and never in congestion. A
// peer that then starts to lose packets has none, so a move that has made things worse is undone.
//
// The clients of a lost gate get nothing through. So for them it also leaves to fewer peers, while those have room.
class Withdrawal {
 public:
  struct Measurements {
    Losses losses;  // review() fills in `loss_percent` and `is_sampled`.
    Handicap handicap;
    uint64_t regained = 0;      // How many times a lost gate has come back.
    Duration round{};           // Of polls.
    uint64_t packets = 0;       // All that have come, fakes too.
    bool is_congested = false;  // As in LinkLoad.
  };

  explicit Withdrawal(const Peers& peers) : peers_(peers) {}

  // Call it about ten times a second.
  void review(Measurements measured, Instant now);

  // The recent measurements of the gates cannot be trusted, so the wait begins again.
  void doubt_losses() { behind_for_ = {}; }

  [[nodiscard]] bool has_left() const { return has_left_; }
  // Whether it has left, or will if nothing changes.
  [[nodiscard]] bool is_behind() const { return has_left_ || behind_for_ > Duration{}; }

  // As in Fitness.
  [[nodiscard]] bool has_room() const;

  // What to ask controllers and gates about.
  [[nodiscard]] const Losses& losses() const { return losses_; }

  // What is wrong with it, for people. Empty if nothing is.
  [[nodiscard]] std::string complaint() const;

 private:
  void note_handicap(Handicap handicap, Instant now);
  void count_packets(uint64_t packets, Duration elapsed);
  [[nodiscard]] bool fits_into(size_t peers_with_room) const;
  [[nodiscard]] uint32_t packets_per_peer() const;

  const Peers& peers_;
  Losses losses_;
  Handicap handicap_;
  HoldDown lossy_link_;
  uint64_t regained_ = 0;
  uint64_t packets_ = 0;
  double packets_per_s_ = 0;
  Instant reviewed_at_;
  Duration behind_for_{};
  Duration steady_for_{};  // Since a lost gate last came back.
  Duration handicapped_for_{};
  Duration behind_by_handicap_for_{};
  bool is_congested_ = false;  // And that explains its handicap.
  bool has_left_ = false;
  bool has_left_for_this_loss_ = false;
};

}  // namespace hover
