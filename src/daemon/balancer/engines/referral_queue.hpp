#pragma once

#include <deque>
#include <mutex>

#include "balancer/balancer.hpp"
#include "os/wait.hpp"

namespace hover {

// Carries referrals from the socket threads to the control thread. Each kind has its own room and its share of
// the thread, and within a kind no flow can use up the room.
class ReferralQueue {
 public:
  // Empties `referrals`. Returns how many there was no room for, or have expired since the last call.
  size_t push(std::vector<Referral>& referrals) {
    size_t refused = 0;
    const Instant time = now();
    {
      const std::scoped_lock lock(mutex_);
      refused = std::exchange(expired_, 0);
      for (Referral& referral : referrals) {
        if (!line_for(referral).push(referral, time)) ++refused;
      }
    }
    referrals.clear();
    doorbell_.ring();
    return refused;
  }

  [[nodiscard]] std::vector<Referral> pop(size_t most) {
    doorbell_.clear();
    std::vector<Referral> referrals;
    const std::scoped_lock lock(mutex_);
    // The client has sent it again by now. A late copy could be read twice, and would keep a flood's harm alive.
    const Instant stale = now() - longest_wait;
    for (Line& line : lines_) {
      for (; line.began_before(stale); ++expired_) line.pop();
    }
    const auto has_work = [](const Line& line) { return !line.waiting.empty(); };
    while (referrals.size() < most && std::ranges::any_of(lines_, has_work)) {
      Line& line = lines_.at(turns.at(turn_++ % turns.size()));
      if (has_work(line)) referrals.push_back(line.pop());
    }
    if (referrals.size() == most) doorbell_.ring();
    return referrals;
  }

  // Readable when there may be something to pop.
  [[nodiscard]] int fd() const { return doorbell_.fd(); }

 private:
  static constexpr Duration longest_wait = 1s;
  static constexpr size_t packets_per_flow = 8;
  static constexpr size_t flow_slots = 4'096;
  static constexpr std::array<size_t, 13> turns = {0, 1, 3, 5, 0, 1, 3, 5, 0, 1, 2, 4, 5};

  struct Line {
    size_t room;  // In bytes.
    size_t used = 0;
    std::deque<std::pair<Instant, Referral>> waiting;
    std::vector<uint32_t> by_flow = std::vector<uint32_t>(flow_slots);

    [[nodiscard]] bool began_before(Instant time) const { return !waiting.empty() && waiting.front().first < time; }

    bool push(Referral& referral, Instant time) {
      uint32_t& own = by_flow[referral.arrival.hash.low() % flow_slots];
      if (!has_fair_room(used + cost_of(referral), room, own, packets_per_flow)) return false;
      ++own;
      used += cost_of(referral);
      waiting.emplace_back(time, std::move(referral));
      return true;
    }

    Referral pop() {
      Referral referral = std::move(waiting.front().second);
      waiting.pop_front();
      --by_flow[referral.arrival.hash.low() % flow_slots];
      used -= cost_of(referral);
      return referral;
    }
  };

  static size_t cost_of(const Referral& referral) { return sizeof referral + referral.bytes.size(); }

  Line& line_for(const Referral& referral) {
    const auto& [slow_task, arrival, bytes] = referral;
    if (slow_task == SlowTask::message) return lines_[3];
    if (slow_task == SlowTask::udp_search) return lines_[5];
    if (slow_task == SlowTask::handshake_lookup || slow_task == SlowTask::claimed_syn) return lines_[1];
    if (slow_task != SlowTask::reserved_lookup) return lines_[2];
    // A stamp that could not be followed is nearly always that of a backend which has left the set.
    return lines_.at(!arrival.bounced && Stamp::is_one(arrival.packet.timestamp_echo, arrival.hash) ? 4 : 0);
  }

  std::mutex mutex_;
  std::array<Line, 6> lines_{Line{8 << 20}, Line{2 << 20}, Line{1 << 20}, Line{2 << 20}, Line{4 << 20}, Line{8 << 20}};
  size_t turn_ = 0;
  size_t expired_ = 0;
  Doorbell doorbell_;
};

}  // namespace hover
