#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

namespace hover {

// Gives keys small numbers, which they keep for as long as they are asked for between each two sweeps. Numbers are
// given out in rotation, so a packet thread that has just read an old one does not find it in new use.
template <typename Key>
class Numbering {
 public:
  Numbering(uint32_t first, uint32_t end) : first_(first), is_taken_(end - first) {}

  // Nothing if every number is taken.
  [[nodiscard]] std::optional<uint32_t> take(const Key& key) {
    auto found = entries_.find(key);
    if (found == entries_.end()) {
      if (entries_.size() == is_taken_.size()) return std::nullopt;
      while (is_taken_[next_]) next_ = (next_ + 1) % is_taken_.size();
      is_taken_[next_] = true;
      found = entries_.emplace(key, Entry{next_}).first;
      next_ = (next_ + 1) % is_taken_.size();
    }
    found->second.is_wanted = true;
    return first_ + found->second.place;
  }

  [[nodiscard]] std::optional<uint32_t> find(const Key& key) const {
    const auto found = entries_.find(key);
    return found != entries_.end() ? std::optional(first_ + found->second.place) : std::nullopt;
  }

  void release(const Key& key) {
    if (const auto entry = entries_.extract(key)) is_taken_[entry.mapped().place] = false;
  }

  void sweep() {
    absl::erase_if(entries_, [&](auto& entry) {
      is_taken_[entry.second.place] = entry.second.is_wanted;
      return !std::exchange(entry.second.is_wanted, false);
    });
  }

 private:
  struct Entry {
    uint32_t place = 0;
    bool is_wanted = false;
  };

  uint32_t first_;
  std::vector<bool> is_taken_;
  absl::flat_hash_map<Key, Entry> entries_;
  uint32_t next_ = 0;
};

}  // namespace hover
