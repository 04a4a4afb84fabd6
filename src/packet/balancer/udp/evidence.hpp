// What a balancer's packet path knows of a datagram's owner. None of it need be right, since the gate has the last
// word.
#pragma once

#include "packet/balancer/tcp/stream.hpp"
#include "packet/balancer/tcp/syn.hpp"

namespace hover {

// The gate that this flow's datagrams were last offered to.
template <typename View>
HOVER_INLINE Tracked find_tracked_flow(const View& view, FlowHash hash) {
  TrackingBucket& bucket = bucket_of(view, hash);
  const Tracked found = bucket.get(bucket.way_of(hash));
  return found.is_of(hash) && found.is_current() ? found : Tracked{};
}

// It pushes out no entry that a gate may claim.
inline void track_flow(const TableView& view, FlowHash hash, BackendId gate) {
  (void)track_if_room(view, hash, Tracked::make(hash, {}, gate));
}

// For the hash of a flow or of a QUIC ID.
template <typename View>
HOVER_INLINE bool may_have_claimant(const View& view, FlowHash hash) {
  return may_be_claimed(view, hash) || view.tables().is_unfiltered(hash);
}

// Whether that table may have placed the flow on another gate than the one that is chosen now.
HOVER_INLINE bool has_other_choice(const Tables& tables, const FlowHash& hash, const RecentTable& table,
                                   const Verdict& placed) {
  uint32_t others = 0;
  const bool is_whole = for_each_recent_choice(tables, hash, table, [&](BackendId gate) __attribute__((always_inline)) {
    others |= index_of(gate) ^ index_of(placed.label.backend);
  });
  return others != 0 || !is_whole;
}

// Whether a flow that is too new to be claimed may have begun elsewhere. `has_other(table)` is has_other_choice().
HOVER_INLINE bool may_have_begun_elsewhere(const Tables& tables, const Arrival& arrival, auto has_other) {
  uint32_t found = tables.moves.is_new() ? 1 : 0;
  for_each_recent_table(tables, arrival,
                        [&](const RecentTable& table) __attribute__((always_inline)) { found |= has_other(table); });
  return found != 0;
}

}  // namespace hover
