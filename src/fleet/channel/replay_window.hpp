#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

namespace hover {

// Admits each counter once at most, and none that is `width` or more behind the greatest so far.
class ReplayWindow {
 public:
  static constexpr size_t least_width = 64;

  ReplayWindow() = default;
  // Every counter up to `newest` counts as seen. `width` is a multiple of `least_width`.
  ReplayWindow(size_t width, uint64_t newest) : newest_(newest), seen_(width / least_width, UINT64_MAX) {}

  [[nodiscard]] bool admit(uint64_t counter);
  [[nodiscard]] uint64_t newest() const { return newest_; }

 private:
  uint64_t newest_ = 0;
  absl::InlinedVector<uint64_t, 1> seen_{UINT64_MAX};  // A ring with one bit for each counter.
};

}  // namespace hover
