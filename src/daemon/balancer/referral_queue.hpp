#pragma once

#include <deque>
#include <mutex>

#include "balancer/balancer.hpp"
#include "os/wait.hpp"

namespace hover {

// Carries referrals from the socket threads to the control thread. Reserved lookups have their own room and go first.
class ReferralQueue {
 public:
  // Empties `referrals`. Returns how many there was no room for.
  size_t push(std::vector<Referral>& referrals) {
    size_t refused = 0;
    {
      const std::scoped_lock lock(mutex_);
      for (Referral& referral : referrals) {
        Line& line = referral.errand == Errand::reserved_lookup ? reserved_ : others_;
        if (cost_of(referral) > line.room) {
          ++refused;
          continue;
        }
        line.room -= cost_of(referral);
        line.waiting.push_back(std::move(referral));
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
    for (Line* line : {&reserved_, &others_}) {
      for (; !line->waiting.empty() && referrals.size() < most; line->waiting.pop_front()) {
        line->room += cost_of(line->waiting.front());
        referrals.push_back(std::move(line->waiting.front()));
      }
    }
    if (referrals.size() == most) doorbell_.ring();
    return referrals;
  }

  // Readable when there may be something to pop.
  [[nodiscard]] int fd() const { return doorbell_.fd(); }

 private:
  struct Line {
    size_t room;  // In bytes.
    std::deque<Referral> waiting;
  };

  static size_t cost_of(const Referral& referral) { return sizeof referral + referral.bytes.size(); }

  std::mutex mutex_;
  Line reserved_{8 << 20};
  Line others_{1 << 20};
  Doorbell doorbell_;
};

}  // namespace hover
