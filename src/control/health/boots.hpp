#pragma once

#include "fleet/messages/messages.hpp"

namespace hover {

// Judges from a gate's poll answers whether an earlier boot of its backend is over.
//
// Boots have no order, and a gate that was started in the wrong namespace or on a clone names a new one too. So another
// boot counts only while it is the only one to answer, and only if the server listens where it runs.
class BootWatch {
 public:
  // A gate `is_spare` if no service names its pool, so that it has no port to look for a server at.
  void hear(const GateStatus& status, Instant now, bool is_spare = false) {
    if (std::exchange(life_, status.life) != status.life) answers_ = 0;
    ++answers_;
    has_server_ = status.listening || is_spare;
    heard_at_ = now;
  }

  [[nodiscard]] bool is_over(uint64_t life, Instant now) const {
    return life != life_ && has_server_ && answers_ >= least_answers && now - heard_at_ < freshness;
  }

 private:
  static constexpr uint64_t least_answers = 3;
  static constexpr Duration freshness = 4s;  // Longer than a round of the largest fleet.

  uint64_t life_ = 0;
  uint64_t answers_ = 0;  // In a row, from that boot.
  bool has_server_ = false;
  Instant heard_at_;
};

}  // namespace hover
