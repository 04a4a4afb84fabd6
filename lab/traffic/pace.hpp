#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "lab/check/records.hpp"
#include "lab/scenario/scenario.hpp"
#include "os/fd.hpp"

namespace hover::lab {

// Counts the packets that the clients' two namespaces have sent, as their kernel does.
class PacketMeter {
 public:
  PacketMeter();

  [[nodiscard]] int64_t sent() const;
  // Those that found the queue to their router full.
  [[nodiscard]] int64_t dropped() const;

 private:
  std::array<Fd, 2> counters_;
  std::array<Fd, 2> devices_;
};

// Steers the rate of messages so that all packets together, with ACKs, handshakes and keepalives, reach a target.
class Pace {
 public:
  Pace(double packets_per_s, Between<int> message_bytes, Micros now, int64_t packets_sent);

  // Call it about ten times a second.
  void adjust(Micros now, int64_t packets_sent);
  [[nodiscard]] double messages_per_s() const { return messages_per_s_; }

 private:
  double target_;
  double packets_per_message_;
  double messages_per_s_;
  double packets_owed_ = 0;
  Micros adjusted_at_;
  int64_t packets_sent_;
};

// Steers the final check, whose questions come no faster than the slowest machine answers them.
class CheckPace {
 public:
  // An answer that has waited this much longer than its round trip has stood in a queue.
  static constexpr Micros late = 400 * one_millisecond;

  explicit CheckPace(double shortest_round_s) : shortest_round_s_(shortest_round_s), round_s_(4 * shortest_round_s) {}

  // Call it about ten times a second, with the answers since the last call.
  void adjust(int64_t answers, int64_t late_answers);
  // The time in which all clients would be asked.
  [[nodiscard]] double round_s() const { return std::min(round_s_, longest_round_s); }

 private:
  static constexpr double longest_round_s = 100;  // The clients give up after 120.

  double shortest_round_s_;
  double round_s_;
};

}  // namespace hover::lab
