#pragma once

#include <cstdint>
#include <fstream>
#include <mutex>
#include <vector>

#include "lab/fleet/lab_clock.hpp"
#include "lab/fleet/layout.hpp"

namespace hover::lab {

enum class FactKind : std::uint8_t {
  begin,      // the scenario's time 0
  finish,     // its duration is over; the final check follows
  killed,     // noted before the signal
  stopping,   // noted before SIGTERM
  stopped,    // the graceful stop is over
  started,    // noted before the process starts. Nodes that run from the outset have one too, before begin
  lost_disk,  // emptied or rolled back, while the node was down
  paused,
  resumed,
  cut,     // what `node` sends to `peers` is lost; unless `one_way`, the reverse too
  healed,  // ends the cut with the same node and peers
  losing,  // part of what `node` sends to `peers`, or to anyone if there are none, is lost; `value` is a LossKind
  mended,  // ends the loss with the same node, peers and value
  lagged,  // `value` is the delay in milliseconds
  unlagged,
  rehashed,
  requested,     // `change` was first sent, for the backend `node` at `address`; `value` is its spread in seconds
  acknowledged,  // and now acknowledged; `value` is the counter of the backend set that holds it
  restored,      // after the final check: the lab has started and woken every controller
  listed,        // after the final check: the control plane lists `node` at `address`, in the state that `change`
                 // leads to (add: active; drain: draining or drained; remove: leaving), with `weight`
  rebalancing,   // a rebalance was first asked for; `value` is its rate
  rebalanced,    // the operator has stopped asking for it
  evicted,       // after the final check: the control plane has `node` at `address` as evicted
};

enum class LossKind : std::uint8_t {
  selective,  // Another port or a smaller packet gets through.
  random,
  total,
};

enum class ChangeKind : std::uint8_t { none, add, drain, undrain, remove, weight };

// As the API names it.
[[nodiscard]] std::string_view name_of(ChangeKind change);

// Something that the lab did, or that the operator sent or got back. Each machine notes those of its own nodes.
struct Fact {
  LabTime time{};
  FactKind kind = FactKind::begin;
  Node node{};
  std::uint32_t address = 0;
  ChangeKind change = ChangeKind::none;
  std::uint32_t weight = 0;
  std::uint64_t value = 0;
  bool one_way = false;
  bool forced = false;
  std::vector<Node> peers{};  // hosts
};

// Appends this machine's facts to its file among the records. Safe to share between threads.
class FactLog {
 public:
  FactLog(const Folder& folder, int machine);

  // Stamps the fact with the present time, unless it has one.
  void note(Fact fact);
  [[nodiscard]] LabTime now() const { return clock_.now(); }

 private:
  LabClock clock_;
  std::mutex mutex_;
  std::ofstream file_;
};

[[nodiscard]] bool is_facts_file(std::string_view name);
// The facts of all machines, in order of time.
[[nodiscard]] std::vector<Fact> read_facts(const Folder& folder);

}  // namespace hover::lab
