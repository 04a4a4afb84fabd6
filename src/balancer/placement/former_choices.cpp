#include "balancer/placement/former_choices.hpp"

namespace hover {
namespace {

constexpr size_t longest_history = 4;

void remember(auto& history, auto replaced) {
  if (history.size() == longest_history) history.pop_front();
  history.push_back(std::move(replaced));
}

}  // namespace

void FormerChoices::note_split(uint32_t entrance, const Split& next) {
  const Split& former = tables_.splits[entrance];
  if (!former.is_set()) return;
  uint32_t ranges = 0;
  for (uint32_t from = 0; from < Split::whole;) {
    const Split::Way before = former.way_for(from);
    const Split::Way after = next.way_for(from);
    const uint32_t end = std::min(before.end, after.end);
    if (before.door.pool != after.door.pool && before.door.pool != empty_pool) ranges |= Moves::ranges_of(from, end);
    from = end;
  }
  if (ranges != 0) remember(splits_[entrance], Replaced<Split>{tables_.moves.note_split(entrance, ranges), former});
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
    Replaced<std::vector<BackendId>> table{tables_.moves.note_size(pool), std::vector<BackendId>(size)};
    for (uint32_t slot = 0; slot < size; ++slot) table.thing[slot] = tables_.in_slot(live.buffer, first + slot);
    remember(slots_[pool], std::move(table));
  }
}

void FormerChoices::tick() {
  const auto is_over = [&](const auto& entry) { return !tables_.moves.is_recent(entry.second.back().mark); };
  absl::erase_if(splits_, is_over);
  absl::erase_if(slots_, is_over);
}

std::vector<DoorIndex> FormerChoices::doors_for(const Arrival& syn) const {
  std::vector<DoorIndex> doors{syn.to.door};
  const auto found = splits_.find(syn.to.entrance);
  if (found == splits_.end()) return doors;
  for (const auto& [mark, split] : found->second) {
    if (tables_.moves.is_recent(mark)) doors.push_back(split.draw(syn.hash));
  }
  return doors;
}

std::vector<BackendId> FormerChoices::in_resized_tables(const Arrival& syn, DoorIndex door) const {
  std::vector<BackendId> gates;
  const auto found = slots_.find(door.pool);
  if (found == slots_.end()) return gates;
  for (const auto& [mark, slots] : found->second) {
    for (uint32_t attempt = 0; attempt < table_attempts && tables_.moves.is_recent(mark); ++attempt) {
      const uint32_t slot = scale(bits_for_attempt(tables_, syn.hash, attempt), slots.size());
      const auto first = std::ssize(gates);
      gates.push_back(slots[slot]);
      // The moves that came before the new size are marked by the slots of this one.
      for (const uint32_t moves_ago : {0, 1}) {
        const Moves::Former former = tables_.moves.of_slot(Moves::slot_for(door.pool, slot), moves_ago);
        if (former.is_recent) gates.push_back(former.gate);
      }
      const auto was_shut = [&](BackendId gate) { return may_have_been_shut(tables_, door, gate); };
      if (std::none_of(gates.begin() + first, gates.end(), was_shut)) break;
    }
  }
  return gates;
}

bool FormerChoices::follows_loss(const Arrival& syn) const {
  const Verdict placed = place_syn(tables_, syn);
  const auto is_lost = [&](BackendId gate) { return was_just_lost(tables_, gate); };
  const auto has_lost_gate = [&](DoorIndex door) {
    return hover::follows_loss<table_attempts>(tables_, syn.hash, door, placed) ||
           std::ranges::any_of(in_resized_tables(syn, door), is_lost);
  };
  return may_be_peers(tables_.recent_syns.find(syn.hash, syn.packet.seq), syn) &&
         std::ranges::any_of(doors_for(syn), has_lost_gate);
}

bool FormerChoices::has_just_lost_gate() const {
  for (uint32_t id = 0; id < max_backends && tables_.moves.any(); ++id) {
    const Route route = tables_.route(backend_id(id));
    if ((route.silent || !route.next_hop) && was_just_lost(tables_, backend_id(id))) return true;
  }
  return false;
}

FormerChoices::Gates FormerChoices::gates_for(const TableView& view, const Arrival& syn) const {
  std::vector<BackendId> gates;
  bool are_all = !tables_.moves.is_new();
  for (const DoorIndex door : doors_for(syn)) {
    are_all &=
        for_each_recent_choice<table_attempts>(view, syn.hash, door, [&](BackendId gate) { gates.push_back(gate); });
    std::ranges::copy_if(in_resized_tables(syn, door), std::back_inserter(gates),
                         [&](BackendId gate) { return may_have_answered(view, syn.hash, gate); });
  }
  return {std::move(gates), are_all};
}

}  // namespace hover
