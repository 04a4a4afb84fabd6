#include "balancer/floods/range_table.hpp"

#include <bit>
#include <ranges>

#include "packet/balancer/floods/source_ranges.hpp"

namespace hover {
namespace {

constexpr uint64_t most_directory_bits = 16;
static_assert(2 * (SourceRanges::head_size + (1 << most_directory_bits)) + SourceRanges::ipv6_size * max_prefixes <=
              SourceRanges::max_words);

// A join of two histories can hold more than there is `room` for. The newest are then kept.
std::vector<Prefix> in_force(const Records& records, PrefixList list, uint64_t unix_s, size_t room, RangeTable& table) {
  std::vector<Prefix> prefixes;
  const std::vector<Row> rows = bundles_in(records, list);
  for (const Row& row : std::views::reverse(rows)) {
    const auto bundle = record_in<BundleRecord>(row);
    if (!bundle.is_in_force(unix_s)) continue;
    table.next_expiry_s = std::min(table.next_expiry_s, bundle.until_s.value);
    std::ranges::copy(bundle.prefixes(), std::back_inserter(prefixes));
  }
  prefixes.resize(std::min(prefixes.size(), room));
  return prefixes;
}

void add_ipv4(std::vector<uint64_t>& words, uint32_t head, std::span<const Prefix> prefixes) {
  const uint64_t bits = std::min<uint64_t>(std::bit_width(prefixes.size() * 8), most_directory_bits);
  const uint64_t directory = words[head] = words.size();
  const uint64_t ignored = words[head + 1] = 32 - bits;
  words.resize(directory + (uint64_t{1} << bits));
  for (const Prefix& prefix : prefixes) {
    const uint64_t first = prefix.high >> 32;
    const uint64_t last = (prefix.high | prefix.free_high()) >> 32;
    for (uint64_t entry = first >> ignored; entry <= last >> ignored; ++entry) {
      uint64_t& run = words[directory + entry];
      run = run == 0 ? SourceRanges::run(words.size(), 1) : run + 1;
    }
    words.push_back(first << 32 | last);
  }
}

void add_set(std::vector<uint64_t>& words, SourceRanges::Set set, std::vector<Prefix> prefixes) {
  std::ranges::sort(prefixes);
  size_t outermost = 0;
  for (const Prefix& prefix : prefixes) {
    if (outermost == 0 || !prefixes[outermost - 1].contains(prefix)) prefixes[outermost++] = prefix;
  }
  prefixes.resize(outermost);

  const auto head = static_cast<uint32_t>(set);
  const auto ipv6 = std::ranges::find(prefixes, true, &Prefix::is_ipv6);
  add_ipv4(words, head, {prefixes.begin(), ipv6});
  words[head + 2] = SourceRanges::run(words.size(), prefixes.end() - ipv6);
  for (const Prefix& prefix : std::span(ipv6, prefixes.end()))
    words.insert(words.end(),
                 {prefix.high, prefix.low, prefix.high | prefix.free_high(), prefix.low | prefix.free_low()});
}

}  // namespace

RangeTable build_ranges(const Records& records, uint64_t unix_s) {
  RangeTable table;
  std::vector<Prefix> exempt = in_force(records, PrefixList::exempt, unix_s, max_prefixes, table);
  std::vector<Prefix> blocked = in_force(records, PrefixList::blocked, unix_s, max_prefixes - exempt.size(), table);
  if (blocked.empty() && exempt.empty()) return table;
  table.blocked = blocked.size();
  table.words.resize(2 * SourceRanges::head_size);
  add_set(table.words, SourceRanges::Set::blocked, std::move(blocked));
  add_set(table.words, SourceRanges::Set::exempt, std::move(exempt));
  return table;
}

}  // namespace hover
