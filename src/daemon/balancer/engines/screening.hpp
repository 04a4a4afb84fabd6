#pragma once

#include <atomic>

#include "balancer/floods/range_table.hpp"
#include "daemon/alarm.hpp"
#include "daemon/balancer/engines/xdp_engine.hpp"
#include "daemon/balancer/latest_worker.hpp"
#include "daemon/metrics.hpp"
#include "packet/balancer/floods/screen.hpp"

namespace hover {

// Keeps both engines' screens up with the set, and with the time, so that blocks expire without a controller.
class Screening {
 public:
  // A packet thread's screen, which is good for one batch.
  struct Loan {
    Screen screen;
    std::shared_ptr<const RangeTable> table;
  };

  // `xdp` may be null.
  Screening(Tables& tables, const XdpEngine* xdp) : tables_(tables), xdp_(xdp) {}

  // Call it on every tick, with the time by the controllers' clocks if that is known.
  void follow(const SharedSet& set, Duration since_1970);
  // Each table has a higher number than the last. These are of the one for the latest set, and of the one in force.
  [[nodiscard]] uint64_t offered() const { return offered_; }
  [[nodiscard]] uint64_t in_force() const { return in_force_; }

  // Any thread may call these.
  [[nodiscard]] Loan lend() const;
  void describe(Metrics& metrics) const;

 private:
  struct Job {
    Records records;
    uint64_t unix_s = 0;
    uint64_t serial = 0;
  };

  void install(const Job& job);

  Tables& tables_;
  const XdpEngine* xdp_;
  Mapping thread_counts_{sizeof(SynCounts)};
  Digest offered_lists_{};
  uint64_t offered_at_s_ = 0;
  uint64_t offered_ = 0;
  uint64_t in_force_ = 0;
  std::atomic<uint64_t> installed_ = 0;
  std::atomic<std::shared_ptr<const RangeTable>> table_{std::make_shared<RangeTable>()};
  Alarm alarm_{"XDP has the blocks again"};
  LatestWorker<Job> builder_{[this](const Job& job) { install(job); }};
};

}  // namespace hover
