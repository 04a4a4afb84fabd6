#pragma once

#include <vector>

#include "lab/check/records.hpp"
#include "lab/check/report.hpp"

namespace hover::lab {

// Counts waits in bins that are at most 1.6% wide. A quantile is the longest wait in its bin, so it never flatters.
class WaitHistogram {
 public:
  void add(Micros added, uint64_t messages = 1);

  // The bins that hold something, shortest first.
  [[nodiscard]] std::vector<WaitBin> bins() const;
  [[nodiscard]] Micros quantile(uint64_t per_mille) const;
  [[nodiscard]] WaitSummary summary() const;

 private:
  [[nodiscard]] uint64_t total() const;

  std::vector<WaitBin> bins_;
};

}  // namespace hover::lab
