#pragma once

#include <optional>

#include "balancer/paths/hold_down.hpp"
#include "balancer/paths/response.hpp"

namespace hover {

// A balancer's counts of the marked packets that it has sent to one gate. They wrap.
using SentCounts = std::array<uint8_t, path_counters>;

// Compares what was sent to one gate with what the gate says has arrived.
//
// The gate reads its counts at some time between a poll and the answer. So only what was sent after one answer and
// before the next poll is expected between the two readings, and a packet in flight is never taken for lost.
class PathLedger {
 public:
  void note_poll(uint32_t serial, const SentCounts& sent);

  // The deliveries since the last answer, unless the two cannot be compared. Answers must come in their polls' order.
  [[nodiscard]] std::optional<Deliveries> settle(uint32_t serial, const ArrivalCounts& arrived, const SentCounts& sent);
  // How many of the packets that came before the last answer had been taken for lost before it.
  [[nodiscard]] uint32_t latecomers() const { return latecomers_; }

 private:
  ArrivalCounts arrived_;
  SentCounts at_answer_{};
  SentCounts at_poll_{};
  SentCounts at_poll_before_{};
  uint32_t latecomers_ = 0;
  std::optional<uint32_t> poll_;  // The first since that answer.
};

// The faults that a balancer acts on. One counts once two trials in a row have shown it, and is held for a while after
// the last.
class FaultMemory {
 public:
  void note_trial(const PathFaults& found, Instant now);

  [[nodiscard]] const PathFaults& held() const { return held_; }
  [[nodiscard]] const PathFaults& last() const { return last_; }
  // Whether the last trial showed a fault that is not held yet.
  [[nodiscard]] bool is_unsure() const;

 private:
  PathFaults last_;
  PathFaults held_;
  HoldDown hold_;
};

}  // namespace hover
