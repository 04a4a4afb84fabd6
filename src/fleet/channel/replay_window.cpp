#include "fleet/channel/replay_window.hpp"

#include <algorithm>

namespace hover {

bool ReplayWindow::admit(uint64_t counter) {
  const uint64_t width = seen_.size() * least_width;
  const auto word_of = [&](uint64_t one) -> uint64_t& { return seen_[one / least_width % seen_.size()]; };
  const auto bit_of = [](uint64_t one) { return uint64_t{1} << one % least_width; };
  if (counter > newest_) {
    for (uint64_t back = std::min(counter - newest_, width); back-- > 0;)
      word_of(counter - back) &= ~bit_of(counter - back);
    newest_ = counter;
  }
  if (newest_ - counter >= width || (word_of(counter) & bit_of(counter)) != 0) return false;
  word_of(counter) |= bit_of(counter);
  return true;
}

}  // namespace hover
