#include "balancer/placement/former_choices.hpp"

namespace hover {

void FormerChoices::note_split(uint32_t entrance, const Split& next) {
  const Split& former = tables_.splits[entrance];
  if (!former.is_set()) return;
  for (uint32_t from = 0; from < Split::whole;) {
    const Split::Way before = former.way_for(from);
    const Split::Way after = next.way_for(from);
    const uint32_t end = std::min(before.end, after.end);
    if (before.door.pool != after.door.pool && before.door.pool != empty_pool)
      tables_.moves.note_split(entrance, {before.door, from, end});
    from = end;
  }
}

void FormerChoices::note_tables(const BuiltTable& next, const Numbering<std::string>& pools) {
  std::vector<size_t> sizes(pool_numbers);
  sizes[0] = next.slots.size();
  for (const auto& [name, table] : next.pools) {
    if (const auto pool = pools.find(name)) sizes[*pool] = table->slots.size();
  }
  const LiveTable live = LiveTable::unpack(tables_.live_table.get());
  for (uint32_t pool = 0; pool < pool_numbers; ++pool) {
    const auto [first, size] = tables_.slots_of(pool, live);
    if (size == 0 || size == sizes[pool]) continue;
    if (next_retired_ + size > Tables::all_slots) next_retired_ = 0;
    for (uint32_t slot = 0; slot < size; ++slot)
      tables_.maglev[Tables::retired_buffer][next_retired_ + slot].set(tables_.in_slot(live.buffer, first + slot));
    tables_.moves.note_table(pool, Stretch{next_retired_, size}.pack_short());
    next_retired_ += size;
  }
}

bool FormerChoices::has_just_lost_gate() const {
  for (uint32_t id = 0; id < max_backends && tables_.moves.any(); ++id) {
    const Route route = tables_.route(backend_id(id));
    if ((route.silent || !route.next_hop) && was_just_lost(tables_, backend_id(id))) return true;
  }
  return false;
}

}  // namespace hover
