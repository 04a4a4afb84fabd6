#pragma once

#include <cstdint>

#include "lab/scenario/scenario.hpp"

namespace hover::lab {

// The SplitMix64 finaliser.
[[nodiscard]] constexpr uint64_t scramble(uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

// A seeded stream of numbers that is the same on every machine, which the standard distributions do not promise.
class Random {
 public:
  // Streams of one seed are independent of each other.
  constexpr Random(uint64_t seed, uint64_t stream) : state_(scramble(scramble(seed + golden_step) + stream)) {}

  constexpr uint64_t next() { return scramble(state_ += golden_step); }
  constexpr uint64_t below(uint64_t limit) { return next() % limit; }
  // From 0 up to, and not including, 1.
  constexpr double fraction() { return static_cast<double>(next() >> 11U) * 0x1p-53; }
  constexpr bool chance(double share) { return fraction() < share; }

 private:
  static constexpr uint64_t golden_step = 0x9e3779b97f4a7c15;
  uint64_t state_;
};

// A client's round trip in microseconds. The router adds it, and the client subtracts it from its waits.
[[nodiscard]] constexpr int64_t round_trip_us(Between<double> rtt_ms, uint64_t seed, uint64_t flow) {
  return static_cast<int64_t>(1000 * (rtt_ms.low + ((rtt_ms.high - rtt_ms.low) * Random(seed, flow).fraction())));
}

}  // namespace hover::lab
