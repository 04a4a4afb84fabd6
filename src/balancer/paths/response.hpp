// From what was lost on the way to one gate, to what a balancer does about it. These functions are pure.
#pragma once

#include <array>

#include "fleet/messages/path_messages.hpp"

namespace hover {

struct PathTally {
  uint32_t sent = 0;
  uint32_t lost = 0;

  void operator+=(const PathTally& other) {
    sent += other.sent;
    lost += other.lost;
  }
  [[nodiscard]] uint8_t loss_percent() const { return sent == 0 ? 0 : 100 * lost / sent; }
};

// By counter_for().
using Deliveries = std::array<PathTally, path_counters>;

struct PathFaults {
  // TCP repairs less than this within a timeout or two.
  static constexpr uint8_t least_loss_percent = 15;

  uint16_t dead_paths = 0;   // A bit for each. Never all of them.
  uint8_t loss_percent = 0;  // On the other paths. Zero if it is under the least.
  bool loses_large = false;

  explicit operator bool() const { return *this != PathFaults{}; }
  friend bool operator==(const PathFaults&, const PathFaults&) = default;
};

// Of the small packets on the paths that are not dead, however little it is.
[[nodiscard]] uint8_t scattered_loss_percent(const Deliveries& deliveries);
[[nodiscard]] PathFaults diagnose(const Deliveries& deliveries);
[[nodiscard]] PathFaults in_both(const PathFaults& one, const PathFaults& other);
[[nodiscard]] PathFaults in_either(const PathFaults& older, const PathFaults& newer);

struct Alternatives {
  bool has_relay = false;        // A peer reaches the gate, and is not known to lose packets to it.
  bool has_other_gates = false;  // Enough are reached well to take this one's new connections.
};

struct PathResponse {
  uint16_t avoided_paths = 0;
  bool detours = false;
  bool splits = false;  // Large segments. A detour would not do, since the way to the peer may lose them too.
  bool shuns = false;   // The gate gets no new connections.

  [[nodiscard]] Remedy strongest() const;
  friend bool operator==(const PathResponse&, const PathResponse&) = default;
};

// The least response that works.
[[nodiscard]] PathResponse choose_response(const PathFaults& faults, const Alternatives& alternatives);

// PathTable::Remedy::swaps that spread the avoided paths' flows over the others.
[[nodiscard]] uint64_t swaps_avoiding(uint16_t paths);

}  // namespace hover
