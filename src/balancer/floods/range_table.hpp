// Builds the words that packet/balancer/floods/source_ranges.hpp searches.
#pragma once

#include "fleet/records/blocks.hpp"

namespace hover {

struct RangeTable {
  std::vector<uint64_t> words;  // Empty if no prefix is in force.
  size_t blocked = 0;           // How many prefixes are.
  uint64_t next_expiry_s = BundleRecord::for_ever;
};

// The prefixes that are in force at this time. A million take a few tenths of a second, so the daemon calls it on a
// thread of its own.
[[nodiscard]] RangeTable build_ranges(const Records& records, uint64_t unix_s);

}  // namespace hover
