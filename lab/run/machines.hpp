#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "lab/fleet/facts.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "lab/fleet/plan.hpp"

namespace hover::lab {

// The points of a run that every machine must reach before any goes on.
enum class Stage : std::uint8_t { none, met, backends_up, serving, open, checked, settled, listed };

// Keeps the machines of one lab in step. None tells another what to do, since each reads the scenario for itself. Ten
// times a second each reports its stage to the first machine, whose answer gives the time and the stage that all have
// reached. On one machine, nothing is sent.
class Machines {
 public:
  // Returns once all have met and the clocks agree. `space` is this machine's operator.
  Machines(Plan plan, const Folder& folder, const NetNamespace& space, FactLog& facts);

  // Returns a moment soon after the last machine got there, the same on all.
  LabTime reach(Stage stage);

  // On the first machine, those that it has gone on without. If one held only a balancer, that counts as its crash.
  [[nodiscard]] std::vector<int> lost();
  // The most by which this machine's lab clock was seen to differ from the first machine's.
  [[nodiscard]] Duration clock_error();

 private:
  struct Beacon;
  struct Peer {
    Stage stage = Stage::none;
    LabTime heard{};
    bool silent = false;
  };

  void lead();
  void review_peers();
  void follow();
  void adjust_clock(const Beacon& answer);
  [[nodiscard]] bool is_lost(int machine) const;

  Plan plan_;
  LabClock clock_;
  FactLog& facts_;
  Fd socket_;

  std::mutex mutex_;
  Stage own_ = Stage::none;
  Stage common_ = Stage::none;
  LabTime common_at_{};
  std::vector<Peer> peers_;  // This and the next two are kept by the first machine.
  std::vector<int> lost_;
  Instant waiting_since_ = steady_now();

  int samples_ = 0;
  Duration best_round_trip_ = Duration::max();
  Duration best_offset_{};
  Duration clock_error_{};
};

}  // namespace hover::lab
