#pragma once

#include <map>

#include "control/view.hpp"

namespace hover {

struct RebalanceRequest {
  static constexpr uint32_t max_rate = 1'000'000;

  std::string id;     // The same in every request of one rebalance.
  uint32_t rate = 0;  // Connections a second, over all backends.
};

struct RebalanceProgress {
  enum class State : uint8_t {
    waiting,  // For another rebalance to end.
    running,
    even,
    futile,  // Closing connections does not even out the load.
  };

  State state = State::running;
  uint64_t closed = 0;
  uint64_t excess = 0;  // Connections that have yet to move.
  double fullest = 1;   // The most that a backend holds, over its share.
};

// Decides which gates close how many connections, so that each backend ends up near its share of its pool.
//
// A rebalance is stored nowhere. It runs only while its request is repeated, and each gate needs a quorum's fresh word
// for its part. So it stops by itself if the command, this controller or the quorum is lost (journal/paced-closing.md).
class Rebalancer {
 public:
  static constexpr Duration lease = 2s;

  // Starts the rebalance, or keeps it going for another `lease`.
  RebalanceProgress renew(const RebalanceRequest& request, std::span<const BackendView> backends, Instant now);

  [[nodiscard]] std::optional<Shedding> part_of(Ipv4 gate, Instant now) const;

 private:
  struct Tally {
    uint32_t at_start = 0;    // Its connections.
    uint32_t rebalanced = 0;  // As in its last status.
  };
  struct Part {
    uint64_t excess = 0;
    Shedding shedding;
  };
  struct Run {
    std::string id;
    Instant until = Instant::min();
    RebalanceProgress progress;
    std::map<Ipv4, Tally> tallies;
    std::map<Ipv4, Part> parts;
    Instant uneven_at;
    uint64_t least_excess = UINT64_MAX;
    Instant improved_at;
  };

  // Returns how many connections the backends share.
  uint64_t count(std::span<const BackendView* const> pool);
  // Adds the pool to the progress, and gives its gates their parts unless it is even.
  void plan(std::span<const BackendView* const> pool, uint64_t total);
  void share_out(uint32_t rate);
  [[nodiscard]] RebalanceProgress::State judge(uint64_t total, uint32_t rate, Instant now);

  Run run_;
};

}  // namespace hover
