#include "balancer/health/laggards.hpp"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

namespace hover {
namespace {

constexpr Duration shortest_period = 500ms;
constexpr uint32_t periods_between_counts = 8;  // Two swaps of the table can leave its word as it was.

// A backend's shortfall grows by half of what it was due, and shrinks by what it served. For a sound backend, chance
// takes it this far in under one try of 100 million (journal/serving-health.md).
constexpr double least_share = 0.5;
constexpr double shortfall_to_lag = 12;
constexpr double most_shortfall = 16;
constexpr double shortfall_on_trial = 8;  // So a backend that comes back unmended is soon out again.

constexpr uint32_t periods_until_left_behind = 5;
constexpr uint32_t periods_until_steady = 10;
constexpr size_t backends_per_one_left_behind = 16;

std::map<uint32_t, double> lots_by_pool(const Split& split) {
  std::map<uint32_t, double> lots;
  uint32_t lot = 0;
  for (Split::Way way = split.way_for(lot); way.end > lot; way = split.way_for(lot)) {
    lots[way.door.pool] += way.end - lot;
    lot = way.end;
    if (lot >= Split::whole) break;
  }
  return lots;
}

}  // namespace

// Gates are polled at different times, so a burst may be in one's count a period before or after it is in another's.
// A surplus is therefore kept for a period, and a shortfall has a period in which to be made up.
bool Laggards::Tally::is_short() const { return shortfall - unbooked >= shortfall_to_lag; }

void Laggards::Tally::close_period(double newly_due) {
  shortfall = was_open() ? std::clamp(shortfall + least_share * due - unbooked, -unbooked, most_shortfall + served)
                         : std::clamp(shortfall, 0.0, shortfall_on_trial);
  due = newly_due;
  unbooked = std::exchange(served, 0);
}

void Laggards::note_served(BackendId gate, std::span<const uint32_t> totals) {
  if (index_of(gate) >= accounts_.size()) {
    accounts_.resize(index_of(gate) + 1);
    counted_table_ = 0;
  }
  Account& account = accounts_[index_of(gate)];
  const auto follows = [](uint32_t total, uint32_t before) { return static_cast<int32_t>(total - before) >= 0; };
  if (!std::ranges::equal(totals, account.totals, follows)) {  // Its process is new, or its doors are.
    account = {
        .totals = {totals.begin(), totals.end()}, .doors = std::vector<Tally>(totals.size()), .slots = account.slots};
  }
  for (size_t door = 0; door < totals.size(); ++door) {
    const uint32_t more = totals[door] - std::exchange(account.totals[door], totals[door]);
    account.doors[door].served += more;
    account.whole.served += more;
  }
  account.is_heard = true;
}

void Laggards::tick(Duration round, Instant now, std::span<const Directory::Entrance> entrances) {
  if (now - closed_at_ < std::max(round + round / 4, shortest_period)) return;
  closed_at_ = now;
  count_slots();
  note_open_doors();
  Pools pools;
  for (size_t id = 0; id < accounts_.size(); ++id) pools[tables_.pool_of[id].get()].push_back(&accounts_[id]);
  for (const auto& [number, pool] : pools) {
    close_period(pool);
    name_laggards(pool);
  }
  Parts former = std::exchange(parts_, {});
  for (const Directory::Entrance& entrance : entrances) {
    if (entrance.shares.size() > 1) compare_pools(entrance, pools, former);
  }
}

// By the table in use, and so by whatever weights it was built from.
void Laggards::count_slots() {
  const bool is_same = std::exchange(counted_table_, tables_.live_table.get()) == tables_.live_table.get();
  if (is_same && ++periods_since_count_ < periods_between_counts) return;
  periods_since_count_ = 0;
  std::vector<uint32_t> slots(max_backends);
  const LiveTable live = LiveTable::unpack(counted_table_);
  std::set<uint32_t> pools;
  for (size_t id = 0; id < accounts_.size(); ++id) pools.insert(tables_.pool_of[id].get());
  for (const uint32_t pool : pools) {
    const auto [first, size] = tables_.slots_of(pool, live);
    for (uint32_t slot = first; slot < first + size; ++slot) ++slots[index_of(tables_.in_slot(live.buffer, slot))];
  }
  for (size_t id = 0; id < accounts_.size(); ++id) {
    const uint32_t before = std::exchange(accounts_[id].slots, slots[id]);
    if (slots[id] > before + before / 4) accounts_[id].steady_periods = 0;
  }
}

void Laggards::note_open_doors() {
  const auto note = [](Tally& tally, bool is_open) { tally.open_periods = is_open ? tally.open_periods + 1 : 0; };
  for (size_t id = 0; id < accounts_.size(); ++id) {
    Account& account = accounts_[id];
    const uint32_t open = std::exchange(account.is_heard, false) ? tables_.open_doors[id].get() : 0;
    note(account.whole, open != 0);
    const bool is_steady = std::exchange(account.open_doors, open) == open && open != 0;
    account.steady_periods = is_steady ? account.steady_periods + 1 : 0;
    for (uint32_t door = 0; door < account.doors.size(); ++door)
      note(account.doors[door], (open & DoorIndex{door}.bit()) != 0);
  }
}

void Laggards::close_period(std::span<Account* const> pool) {
  std::array<double, DoorIndex::count> all_served{};
  std::array<double, DoorIndex::count> all_slots{};
  for (const Account* account : pool) {
    for (size_t door = 0; door < account->doors.size(); ++door) {
      if (!account->doors[door].was_open()) continue;
      all_served.at(door) += account->doors[door].served;
      all_slots.at(door) += account->slots;
    }
  }
  for (Account* account : pool) {
    double all_due = 0;
    for (size_t door = 0; door < account->doors.size(); ++door) {
      const bool has_share = account->doors[door].was_open() && account->slots != 0;
      const double due = has_share ? all_served.at(door) * account->slots / all_slots.at(door) : 0;
      account->doors[door].close_period(due);
      all_due += due;
    }
    account->whole.close_period(all_due);
  }
}

// Nobody is named unless half of the pool keeps up. Otherwise it is those few that are unusual, or the pool is
// overloaded, and each backend that left would push another over.
void Laggards::name_laggards(std::span<Account* const> pool) {
  size_t in_table = 0;
  size_t keeping_up = 0;
  size_t lagging = 0;
  for (Account* account : pool) {
    account->doors_behind = 0;
    for (uint32_t door = 0; door < account->doors.size(); ++door) {
      if (account->whole.is_short() || account->doors[door].is_short()) account->doors_behind |= DoorIndex{door}.bit();
    }
    if (account->slots == 0) continue;
    ++in_table;
    const auto has_left = [](const Tally& door) {
      return door.open_periods == 0 && door.shortfall >= shortfall_on_trial;
    };
    if (account->doors_behind != 0 || std::ranges::any_of(account->doors, has_left)) {
      ++lagging;
    } else if (account->whole.open_periods != 0) {
      ++keeping_up;
    }
  }
  const bool are_few = lagging <= std::max<size_t>(in_table / backends_per_one_left_behind, 1);
  for (Account* account : pool) {
    if (2 * keeping_up < in_table) account->doors_behind = 0;
    account->periods_behind = account->doors_behind != 0 ? account->periods_behind + 1 : 0;
    const bool is_no_delay =
        account->periods_behind >= periods_until_left_behind || account->steady_periods >= periods_until_steady;
    account->doors_left_behind = are_few && is_no_delay ? account->doors_behind : 0;
  }
}

// By the split in use, which has no part for a pool that takes no SYNs. As within a pool, half must keep up, counted
// by the operator's parts. Otherwise a small canary could be left with everyone. Only a pool that replies keeps up,
// since a one-way pool that has slowed down seems to serve more.
void Laggards::compare_pools(const Directory::Entrance& entrance, Pools& pools, Parts& former) {
  std::map<uint32_t, double> lots = lots_by_pool(tables_.splits[entrance.number]);
  const auto part_of = [&](DoorIndex door) -> Tally& { return parts_[{entrance.number, door.pool}]; };
  double all_served = 0;
  double all_lots = 0;
  for (const auto& [place, door, parts] : entrance.shares) {
    Tally& part = part_of(door) = former[{entrance.number, door.pool}];
    bool is_open = false;
    for (const Account* account : pools[door.pool]) {
      if (door.value >= account->doors.size()) continue;
      part.served += account->doors[door.value].unbooked;
      is_open = is_open || account->doors[door.value].open_periods != 0;
    }
    part.open_periods = is_open && lots[door.pool] != 0 ? part.open_periods + 1 : 0;
    if (!part.was_open()) continue;
    all_served += part.served;
    all_lots += lots[door.pool];
  }
  int64_t lead = 0;  // Of the parts that keep up over the rest.
  for (const auto& [place, door, parts] : entrance.shares) {
    Tally& part = part_of(door);
    part.close_period(part.was_open() ? all_served * lots[door.pool] / all_lots : 0);
    const auto replies = [bit = door.bit()](const Account* account) { return (account->doors_that_reply & bit) != 0; };
    const bool keeps_up = part.open_periods != 0 && !part.is_short() && std::ranges::any_of(pools[door.pool], replies);
    lead += keeps_up ? int64_t{parts} : -int64_t{parts};
  }
  for (const auto& [place, door, parts] : entrance.shares) {
    if (lead < 0 || !part_of(door).is_short()) continue;
    for (Account* account : pools[door.pool]) account->doors_behind |= door.bit();
  }
}

void SureLaggards::note_served(BackendId gate, std::vector<uint32_t> served, std::span<const uint32_t> maybe_served) {
  without_.note_served(gate, served);
  for (size_t door = 0; door < std::min(served.size(), maybe_served.size()); ++door) served[door] += maybe_served[door];
  with_.note_served(gate, served);
}

void SureLaggards::tick(Duration round, Instant now, std::span<const Directory::Entrance> entrances) {
  without_.tick(round, now, entrances);
  with_.tick(round, now, entrances);
}

}  // namespace hover
