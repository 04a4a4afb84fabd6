#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "lab/check/evidence.hpp"
#include "lab/check/spans.hpp"

namespace hover::lab {

// The time that the promises give a change to spread, or the fleet to notice a fault.
inline constexpr Micros settling_time = 3 * one_second;

// One drain of one backend. A `remove` is a drain too.
struct Drain {
  Micros requested = end_of_time;  // The first time.
  Micros acknowledged = end_of_time;
  Micros deadline = end_of_time;
  Micros paced_from = end_of_time;  // When it may begin to close, if it was given a spread.
  Micros removed = end_of_time;
  Micros forced = end_of_time;
  Micros end_requested = end_of_time;  // By an undrain or a rejoin.
  Micros end_acknowledged = end_of_time;
};

// A backend's place in the set.
struct BackendStanding {
  ChangeKind state = ChangeKind::remove;  // add if active, drain if draining, remove if leaving or absent.
  uint32_t weight = 0;

  bool operator==(const BackendStanding&) const = default;
};

// A time when a backend was active with one weight.
struct Stint {
  Span span;
  uint32_t weight = 0;
};

// What happened to one backend host.
struct BackendHistory {
  Spans out;
  Spans lossy;         // Its links to all balancers lost packets at random. Its clients may wait.
  Spans suspect;       // Its links to all balancers, or to the routers, lost some packets. It is due no share.
  Spans crashed;       // Killed or stopped by an event, so that its connections are not expected to last.
  Spans down;          // That, or restarted by a deploy.
  Spans uncontrolled;  // The control plane could not reach its gate in time.
  Spans unconfirmed;   // It had no path to a quorum, and so could not learn that a drain still stands.
  Spans changing;      // From each request until settling_time after its acknowledgement.
  std::vector<Drain> drains;
  std::vector<Stint> stints;
  BackendStanding acknowledged;           // After all acknowledged changes.
  std::vector<BackendStanding> possible;  // What it becomes if a change that was never acknowledged took effect.
  BackendStanding listed;                 // At the end of the run.
  bool is_evicted = false;                // Likewise.
};

// What happened to one balancer.
struct BalancerHistory {
  Spans reachable;
  std::vector<Micros> failures;     // It was killed, stopped, paused or cut off from the router.
  std::vector<Micros> withdrawals;  // The routers dropped it.
  Spans disabled;                   // An event kept it from forwarding.
};

// An acknowledged commit of the backend set.
struct Commit {
  Micros at = 0;
  uint64_t counter = 0;
};

// One rebalance, for as long as the operator kept asking for it.
struct Rebalance {
  Span span;
  int64_t rate = 0;
};

// The facts of a run, arranged as the states that the report's rules speak of. Nodes are keyed by address.
struct History {
  History(const RunEvidence& evidence, Micros drain_deadline);

  // An empty history for an address that no backend had.
  [[nodiscard]] const BackendHistory& backend(uint32_t address) const;
  [[nodiscard]] bool was_reachable(uint32_t balancer, Micros time) const;

  Micros began = 0;
  Micros finished = 0;
  Micros restored = 0;  // The control plane, after the final check.
  absl::btree_map<uint32_t, BackendHistory> backends;
  absl::btree_map<uint32_t, BalancerHistory> balancers;
  std::vector<Commit> commits;  // Since `began`.
  std::vector<Rebalance> rebalances;
};

}  // namespace hover::lab
