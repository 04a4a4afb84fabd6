#include "lab/check/wait_histogram.hpp"

#include <algorithm>
#include <bit>

namespace hover::lab {

void WaitHistogram::add(Micros added, uint64_t messages) {
  constexpr int precision_bits = 6;
  const auto value = static_cast<uint64_t>(std::max<Micros>(added, 0));
  const size_t shift = std::bit_width(value >> (precision_bits + 1));
  const size_t index = (shift << precision_bits) + (value >> shift);
  if (index >= bins_.size()) bins_.resize(index + 1);
  bins_[index].added = std::max(bins_[index].added, added);
  bins_[index].messages += messages;
}

std::vector<WaitBin> WaitHistogram::bins() const {
  std::vector<WaitBin> used;
  std::ranges::copy_if(bins_, std::back_inserter(used), [](const WaitBin& bin) { return bin.messages > 0; });
  return used;
}

uint64_t WaitHistogram::total() const {
  uint64_t messages = 0;
  for (const WaitBin& bin : bins_) messages += bin.messages;
  return messages;
}

Micros WaitHistogram::quantile(uint64_t per_mille) const {
  const uint64_t all = total();
  uint64_t seen = 0;
  for (const WaitBin& bin : bins_) {
    seen += bin.messages;
    if (seen * 1000 >= all * per_mille) return bin.added;
  }
  return 0;
}

WaitSummary WaitHistogram::summary() const {
  const auto ms = [&](uint64_t per_mille) { return static_cast<double>(quantile(per_mille)) / one_millisecond; };
  return {total(), ms(500), ms(990), ms(999), ms(1000)};
}

}  // namespace hover::lab
