#pragma once

#include "control/changes/change.hpp"

namespace hover {

// Names a field of the request for which format 1 has no place, if there is one. Asking for a default needs none.
[[nodiscard]] inline std::optional<std::string> field_needing_format_2(const Change& change) {
  if (change.settings.balance.value_or(Balance::weight) != Balance::weight) return "balance";
  if (change.settings.slow_start_s > 0U) return "slow_start_s";
  if (change.settings.evict_silent_after_s > 0U) return "evict_silent_after_s";
  if (change.settings.syns_per_source > 0U) return "syns_per_source";
  if (!change.prefixes.empty()) return "prefixes";
  if (change.spread_s > 0U) return "spread_s";
  if (change.services) return "service";
  if (change.pool && change.pool != default_name) return "pool";
  for (const Target& target : change.targets) {
    if (!target.zone.value_or("").empty()) return "zone";
    if (target.max_connections > 0U) return "max_connections";
    if (target.pool && target.pool != default_name) return "pool";
  }
  return std::nullopt;
}

}  // namespace hover
