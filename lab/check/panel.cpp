#include "lab/check/panel.hpp"

#include "fleet/base/error.hpp"

namespace hover::lab {

void Panel::add_up(const std::vector<int64_t*>& counts) {
  std::vector<int64_t> own;
  own.reserve(counts.size());
  for (const int64_t* count : counts) own.push_back(*count);

  std::vector<int64_t> sums(counts.size());
  for (const std::string& message : to_first(pack(own))) {
    const std::vector<int64_t> part = unpack<int64_t>(message);
    if (part.size() != sums.size()) throw Error("the machines disagree on the run's events, so they cannot judge it");
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += part[i];
  }
  sums = agree_on(sums);
  for (size_t i = 0; i < counts.size(); ++i) *counts[i] = sums.at(i);
}

}  // namespace hover::lab
