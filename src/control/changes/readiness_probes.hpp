// How a controller learns whether a pool's servers are ready for a door, before a change gives it to them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "control/changes/change.hpp"
#include "fleet/messages/checkup.hpp"

namespace hover {

// The open doors that the change splits to a pool which they do not name yet.
[[nodiscard]] absl::flat_hash_map<std::string, std::vector<ReadinessProbe>> new_doors_by_pool(const Change& change,
                                                                                              const Services& services);

// The questions that one gate's polls carry, and its last answers.
class ReadinessProbes {
 public:
  struct Result {
    ReadinessProbe door;
    bool is_ready = false;
  };

  // `next_serial` is that of the gate's next poll.
  void ask(const ReadinessProbe& door, uint32_t next_serial);
  [[nodiscard]] const std::vector<ReadinessProbe>& asked() const { return asked_; }

  // `unready` is as in GateFindings. A gate of 0.6.0 sets no bit, and so is trusted.
  void hear(uint32_t serial, uint32_t unready, Instant now);
  [[nodiscard]] std::vector<Result> heard_since(Instant time) const {
    return heard_at_ >= time ? results_ : std::vector<Result>();
  }

 private:
  std::vector<ReadinessProbe> asked_;
  uint32_t first_serial_ = 0;  // Of the first poll that carries them all.
  std::vector<Result> results_;
  Instant heard_at_;
};

}  // namespace hover
