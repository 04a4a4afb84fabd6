#pragma once

#include <deque>
#include <map>

#include "fleet/channel/channel.hpp"
#include "fleet/fleet_config.hpp"

namespace hover {

// Gets a quorum's word that a drain or a rebalance still stands. It asks a controller, and nodes that have lately
// polled this gate, each in turn and at a fixed rate however long the silence lasts.
class PermitSeeker {
 public:
  enum class Way : uint8_t { any, direct };

  // `secret` must be random, and never leave this process.
  PermitSeeker(Ipv4 self, const FleetConfig& config, Channel& channel, uint64_t secret);

  void hear_from(Ipv4 neighbour, Instant now) { heard_at_[neighbour] = now; }
  void set_controllers(const std::vector<Ipv4>& controllers) { controllers_ = controllers; }
  void set_drain_date(const Date& date) { drain_date_ = date; }

  // Call it at each tick for as long as the word is wanted.
  void seek(uint64_t drain, Duration deadline, Instant now, Way way = Way::any);
  // The same for this gate's part in a rebalance, which only the controller that runs it can give.
  void seek_shedding(Ipv4 controller, Instant now);
  // The link to `node` has only just come up, so it has not heard the question.
  void repeat(Ipv4 node);
  void take(const DrainStands& word, std::span<const VerifyingKey> keys, Instant now);

  [[nodiscard]] bool has_word(uint64_t drain, Instant now) const { return drain == vouched_ && now < good_until_; }
  [[nodiscard]] Instant good_until() const { return good_until_; }
  [[nodiscard]] const Shedding& shedding() const { return shedding_; }

 private:
  struct Asked {
    DrainQuestion question;
    Instant at;
  };

  [[nodiscard]] AskDrain pose(uint64_t drain, Duration deadline, Instant now);
  [[nodiscard]] std::vector<Ipv4> neighbours(Instant now);

  Ipv4 self_;
  std::vector<Ipv4> controllers_;
  std::vector<Ipv4> balancers_;
  Channel& channel_;
  uint64_t secret_;
  std::map<Ipv4, Instant> heard_at_;
  std::deque<Asked> unanswered_;  // Oldest first.
  Date drain_date_;
  uint64_t asked_ = 0;
  size_t turn_;
  Instant ask_at_;
  uint64_t vouched_ = 0;
  Shedding shedding_;
  Instant good_until_;
};

}  // namespace hover
