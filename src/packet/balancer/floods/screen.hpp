// Drops a router's packet for its source alone, before it can spend any budget: because the source is blocked, or has
// sent too many SYNs. XDP and the threads both run it.
#pragma once

#include "packet/balancer/floods/source_ranges.hpp"
#include "packet/drop.hpp"
#include "packet/hash.hpp"
#include "packet/shared.hpp"

namespace hover {

// Counts each source's SYNs in the current second. A count belongs to one source, so a flood from other addresses adds
// nothing to it. Such a flood can only push a count out, and the smallest goes first.
class SynCounts {
 public:
  // Counts a SYN, unless its source has had `limit` already. Racing cores may lose a count.
  [[nodiscard]] HOVER_INLINE bool admit(FlowHash source, uint32_t limit, uint32_t second) {
    auto& row = rows_[bounded(source.low() % row_count, row_count)];
    const uint64_t name = uint64_t{source.high()} << second_bits | second % (1U << second_bits);
    uint64_t smallest = UINT64_MAX;  // A count, and then its way.
    for (uint32_t way = 0; way < ways; ++way) {
      const uint64_t cell = row[way].get();
      const uint64_t difference = cell >> count_bits ^ name;
      const uint64_t count = difference % (1U << second_bits) == 0 ? cell % (1U << count_bits) : 0;
      if (difference == 0) {
        if (count < limit) row[way].set(cell + 1);
        return count < limit;
      }
      const uint64_t candidate = count * ways + way;
      smallest = candidate < smallest ? candidate : smallest;
    }
    row[bounded(smallest % ways, ways)].set(name << count_bits | 1);
    return true;
  }

 private:
  static constexpr uint32_t row_count = 1U << 15;
  static constexpr uint32_t ways = 4;
  static constexpr uint32_t second_bits = 12;
  static constexpr uint32_t count_bits = 20;

  Shared<uint64_t> rows_[row_count][ways];  // | the source's hash: 32 | second: 12 | count: 20 |
};

// Each engine has a screen with counts of its own, since the threads decide again what XDP passes up.
struct Screen {
  // One IPv6 host can use every address of its /64, but so can a whole office. So a /64 counts as this many sources.
  static constexpr uint32_t sources_per_network = 64;

  SourceRanges ranges{nullptr};
  SynCounts* counts = nullptr;
  uint32_t syns_per_source = 0;  // Zero means no limit.
  uint32_t second = 0;

  [[nodiscard]] HOVER_INLINE Drop judge(const FlowKey& key, const Address& source, bool opens) const {
    if (ranges.holds(SourceRanges::Set::blocked, source)) return Drop::blocked;
    if (!opens || syns_per_source == 0 || ranges.holds(SourceRanges::Set::exempt, source)) return Drop::none;
    const FlowHash network{remix(source.head ^ key.first)};
    const bool is_admitted =
        counts->admit({remix(network.bits ^ source.tail ^ key.second)}, syns_per_source, second) &&
        (source.is_ipv4() || counts->admit(network, syns_per_source * sources_per_network, second));
    return is_admitted ? Drop::none : Drop::syn_limit;
  }
};

}  // namespace hover
