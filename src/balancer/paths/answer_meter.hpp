#pragma once

#include <algorithm>
#include <cmath>

#include "fleet/base/time.hpp"
#include "fleet/messages/path_messages.hpp"

namespace hover {

// Measures the loss on a balancer's way in. Gates number their answers to it, so one that never comes leaves a gap. A
// slow gate or a lost poll leaves none.
class AnswerMeter {
 public:
  // The newest answer of one gate.
  struct Place {
    uint32_t series = 0;
    uint8_t reading = 0;
  };

  void note(Place& newest, const ArrivalCounts& answer) {
    const auto ahead = static_cast<int8_t>(answer.reading - newest.reading);
    const bool is_comparable = answer.series == newest.series && std::abs(ahead) <= longest_gap;
    if (ahead > 0 || !is_comparable) newest = {answer.series, answer.reading};
    if (!is_comparable) return;
    sent_ += std::max<int>(ahead, 0);
    ++came_;
  }

  // This host has itself dropped answers, so the gaps that follow say nothing of its link.
  void excuse(Duration round) { excused_for_ = round + memory; }

  void tick(Duration elapsed) {
    excused_for_ -= std::min(excused_for_, elapsed);
    const double kept = excused_for_ > Duration{} ? 0 : std::exp(-1.0 * elapsed / memory);
    sent_ *= kept;
    came_ *= kept;
  }

  [[nodiscard]] double lost_share() const { return std::max(sent_ - came_, 0.0) / (sent_ + taken_on_trust); }

 private:
  static constexpr int longest_gap = 4;  // A longer one was a cut, which is over.
  static constexpr Duration memory = 1s;
  static constexpr double taken_on_trust = 10;  // So that a few gaps among a few answers are no high rate.

  double sent_ = 0;  // Both are moving sums.
  double came_ = 0;
  Duration excused_for_{};
};

}  // namespace hover
