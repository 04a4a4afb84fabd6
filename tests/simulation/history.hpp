#pragma once

#include <algorithm>
#include <vector>

#include "fleet/base/time.hpp"

namespace hover::sim {

// The values that the operator has given one setting. Each may be in force from its request until the next is
// acknowledged.
template <typename T>
class History {
 public:
  struct Entry {
    T value{};
    Instant requested;
    Instant replaced = Instant::max();
  };

  void request(T value, Instant now) { entries_.push_back({std::move(value), now}); }
  // These two answer the latest request.
  void acknowledge(Instant now) {
    for (Entry& entry : entries_) entry.replaced = std::min(entry.replaced, now);
    entries_.back().replaced = Instant::max();
  }
  void refuse() { entries_.pop_back(); }

  [[nodiscard]] const T& latest() const { return entries_.back().value; }
  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }

  // Of the values that may have been in force at some time from `since` on.
  [[nodiscard]] bool any_since(Instant since, auto test) const {
    return std::ranges::any_of(entries_, [&](const Entry& one) { return one.replaced >= since && test(one.value); });
  }
  [[nodiscard]] bool all_since(Instant since, auto test) const {
    return !any_since(since, [&](const T& value) { return !test(value); });
  }

 private:
  std::vector<Entry> entries_{1};
};

}  // namespace hover::sim
