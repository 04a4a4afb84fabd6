// Runs packet/balancer/floods/screen.hpp in XDP.
#pragma once

#include "bpf/balancer/tables_map.hpp"
#include "packet/balancer/floods/screen.hpp"
#include "packet/balancer/tables.hpp"

// NOLINTBEGIN(misc-definitions-in-headers)
extern "C" {
[[gnu::section(".maps")]] ReplaceableValue ranges_map;
[[gnu::section(".maps")]] MappedValue syn_counts_map;
}

// Returns a Drop. It is global, so that the verifier checks it once.
extern "C" [[gnu::noinline]] int hover_screen(uint64_t source_head, uint64_t source_tail, int opens) {
  using namespace hover;
  const auto* tables = only_value<Tables>(&tables_map);
  auto* counts = only_value<SynCounts>(&syn_counts_map);
  if (tables == nullptr || counts == nullptr) return static_cast<int>(Drop::none);
  void* ranges = only_value<void>(&ranges_map);
  Screen screen{SourceRanges(ranges != nullptr ? only_value<uint64_t>(ranges) : nullptr), counts,
                tables->syns_per_source.get()};
  if (opens != 0) screen.second = call<uint64_t>(BPF_FUNC_ktime_get_coarse_ns) / 1'000'000'000;
  return static_cast<int>(screen.judge(tables->key, {source_head, source_tail}, opens != 0));
}
// NOLINTEND(misc-definitions-in-headers)
