#pragma once

#include <map>

#include "control/view.hpp"

namespace hover {

struct RebalanceRequest {
  static constexpr uint32_t max_rate = 1'000'000;

  std::string id;     // The same in every request of one rebalance.
  uint32_t rate = 0;  // Connections a second, over all backends.

  [[nodiscard]] uint64_t name() const;  // A hash of the id.
};

struct RebalanceProgress {
  enum class State : uint8_t {
    waiting,  // For another rebalance to end.
    running,
    even,
    futile,  // In some pool, closing connections does not even out the load.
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
  RebalanceProgress renew(const RebalanceRequest& request, std::span<const BackendView> backends,
                          const Services& services, Instant now);
  // Another controller has just renewed this rebalance.
  void hear_of(uint64_t name, Instant now) { elsewhere_ = {name, now + lease}; }

  [[nodiscard]] std::optional<Shedding> part_of(Ipv4 gate, Instant now) const;

 private:
  struct Lease {
    uint64_t name = 0;
    Instant until = Instant::min();
  };
  struct Tally {
    uint32_t at_start = 0;    // Its connections.
    uint32_t rebalanced = 0;  // As in its last status.
  };
  // The least excess that a pool has had with one roster, and when it had that.
  struct Best {
    std::vector<std::tuple<Ipv4, uint16_t, uint64_t>> roster;  // Each backend's address, weight and life.
    uint64_t excess = UINT64_MAX;
    uint64_t closed = 0;
    Instant at;
  };
  // One pool, as one renewal finds it.
  struct Count {
    std::vector<const BackendView*> backends;  // Those that take part.
    bool is_in_doubt = false;                  // Another may be about to, so no share is known.
    int64_t open = 0;
    int64_t gained = 0;  // Since the rebalance began.
  };
  using Counts = std::map<std::string_view, Count>;
  struct Part {
    uint64_t excess = 0;
    uint32_t keep = 0;
  };
  struct Pool {
    uint64_t closed = 0;
    Best best;
    bool is_futile = false;
    uint64_t total = 0;          // The connections that its backends share.
    uint64_t excess = 0;         // Of its parts.
    std::map<Ipv4, Part> parts;  // None while it is even, in doubt or futile.
  };
  struct Run {
    Lease lease;
    RebalanceProgress progress;
    std::map<Ipv4, Tally> tallies;
    std::map<std::string, Pool, std::less<>> pools;
    std::map<Ipv4, Shedding> sheddings;
    Instant unsettled_at;
  };

  [[nodiscard]] Counts count(std::span<const BackendView> backends);
  // Adds the pool to the progress, and gives its gates their parts if closing is to go on there.
  void plan(Pool& pool, const Count& count);
  static void note_best(Pool& pool, const Count& count, Instant now);
  // Returns whether any pool still has connections to close.
  bool share_out(uint32_t rate, Instant now);

  Run run_;
  Lease elsewhere_;
};

}  // namespace hover
