#include "fleet/set/maglev.hpp"

#include <algorithm>

#include "fleet/base/error.hpp"
#include "fleet/base/text.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

constexpr std::array<uint32_t, 8> table_sizes = {61, 251, 1'021, 4'093, 16'381, 65'521, 262'139, 1'048'573};

// A backend's share is exact to one slot, so these keep the error under 2% and 5%.
constexpr uint64_t ample_slots = 50;
constexpr uint64_t fewest_slots = 20;

std::vector<Backend> select(std::span<const Backend> backends, auto wanted) {
  std::vector<Backend> selected;
  std::ranges::copy_if(backends, std::back_inserter(selected), wanted);
  return selected;
}

bool is_active(const Backend& backend) { return backend.state == BackendState::active; }

// The least table that honours the lightest one's share, or else the largest.
uint32_t least_honest_size(std::span<const Backend> backends) {
  if (backends.empty()) return 0;
  const uint64_t lightest = std::ranges::min(backends, {}, &Backend::weight).weight;
  const uint64_t needed = (fewest_slots * total_weight(backends) + lightest - 1) / lightest;
  return *std::ranges::lower_bound(table_sizes, std::min<uint64_t>(needed, table_sizes.back()));
}

uint64_t slots_needed_by_named(const MembersByPool& pools, auto counts) {
  uint64_t slots = 0;
  for (const auto& [name, members] : pools)
    slots += name != default_name ? least_honest_size(select(members, counts)) : 0;
  return slots;
}

uint32_t kept_size(const SignedSet& set, std::string_view pool) {
  const auto kept = set.table_sizes.find(pool);
  return kept != set.table_sizes.end() ? kept->second : 0;
}

}  // namespace

uint32_t maglev_size(std::span<const Backend> backends, uint32_t least_size, uint32_t enough_each) {
  const auto active = select(backends, is_active);
  if (active.empty()) return 0;
  const uint64_t lightest = std::ranges::min(active, {}, &Backend::weight).weight;
  const uint64_t total = total_weight(active);
  for (const uint32_t size : table_sizes) {
    if (size >= least_size && (size * lightest >= ample_slots * total || size / active.size() >= enough_each))
      return size;
  }
  return table_sizes.back();
}

std::vector<BackendId> fill_maglev(std::span<const MaglevTurn> turns, uint32_t size) {
  struct Progress {
    uint32_t slot;
    uint32_t credit;
  };
  std::vector<Progress> progress;
  for (const MaglevTurn& turn : turns) progress.push_back({turn.offset, 0});
  const uint32_t price = std::ranges::max(turns, {}, &MaglevTurn::weight).weight;

  std::vector<BackendId> table(size);
  std::vector<bool> taken(size);  // Most of the time goes into probing, and a bitmap stays in the cache.
  for (uint32_t free = size;;) {
    for (size_t i = 0; i < turns.size(); ++i) {
      auto& [slot, credit] = progress[i];
      credit += turns[i].weight;
      if (credit < price) continue;
      credit -= price;
      while (taken[slot]) {
        slot += turns[i].skip;
        if (slot >= size) slot -= size;
      }
      taken[slot] = true;
      table[slot] = turns[i].id;
      if (--free == 0) return table;
    }
  }
}

std::vector<BackendId> build_maglev_of_size(std::span<const Backend> backends, uint32_t size,
                                            std::span<const uint16_t> factors) {
  auto active = select(backends, is_active);
  if (active.empty()) return {};
  std::ranges::sort(active, {}, [](const Backend& backend) { return backend.address.value; });

  std::vector<MaglevTurn> turns;
  for (const Backend& backend : active) {
    const FlowHash hash{SipHash(FlowKey{}).finish(backend.address.value, 4)};
    const uint32_t factor = factors.empty() ? 1 : factors[index_of(backend.id)];
    turns.push_back({backend.id, hash.high() % size, hash.low() % (size - 1) + 1, backend.weight * factor});
  }
  return fill_maglev(turns, size);
}

std::vector<BackendId> build_maglev(std::span<const Backend> backends, uint32_t least_size,
                                    std::span<const uint16_t> factors) {
  return build_maglev_of_size(backends, maglev_size(backends, least_size), factors);
}

MembersByPool members_by_pool(const SignedSet& set) {
  MembersByPool pools{{default_name, {}}};
  for (const Backend& backend : set.set.backends) {
    if (backend.is_member()) pools[set.terms_of(backend.id).pool].push_back(backend);
  }
  return pools;
}

// Only a set that was never checked, such as a join of two histories, can lack room for honest tables.
TableSizes maglev_sizes(const SignedSet& set, const MembersByPool& pools) {
  const bool has_room = slots_needed_by_named(pools, is_active) <= slots_of_named_pools;
  TableSizes sizes;
  const auto fit = [&](uint32_t enough_each, bool keeps) {
    uint64_t total = 0;
    for (const auto& [name, members] : pools) {
      if (name == default_name) {
        sizes[name] = maglev_size(members, std::max(usual_least_slots, kept_size(set, name)));
      } else {
        const uint32_t least = has_room ? least_honest_size(select(members, is_active)) : 0;
        total += sizes[name] = maglev_size(members, std::max(least, keeps ? kept_size(set, name) : 0), enough_each);
      }
    }
    return total <= slots_of_named_pools;
  };
  uint32_t enough_each = 1U << 16;
  if (fit(enough_each, true)) return sizes;
  while (!fit(enough_each, false)) enough_each /= 2;
  return sizes;
}

TableSizes sizes_to_keep(const SignedSet& before, const SignedSet& after) {
  const TableSizes next = maglev_sizes(after, members_by_pool(after));
  TableSizes sizes = maglev_sizes(before, members_by_pool(before));
  std::erase_if(sizes, [&](const auto& entry) {
    const auto& [pool, size] = entry;
    const auto found = next.find(pool);
    return found == next.end() || found->second == 0 || std::max(found->second, kept_size(after, pool)) >= size;
  });
  return sizes;
}

void check_weights(std::span<const Backend> backends) {
  const auto members = select(backends, &Backend::is_member);
  if (members.empty()) return;
  const Backend lightest = std::ranges::min(members, {}, &Backend::weight);
  const uint64_t total = total_weight(members);
  const uint64_t least_weight = (fewest_slots * total + table_sizes.back() - 1) / table_sizes.back();
  if (lightest.weight < least_weight) {
    throw Error(
        "weight: {} has {} of a total of {}, too small a share to honour; give it at least {} or lower the others",
        lightest.address, lightest.weight, total, least_weight);
  }
}

void check_weights(const SignedSet& before, const SignedSet& after) {
  const MembersByPool pools = members_by_pool(after);
  for (const auto& [name, members] : pools) check_weights(members);
  const uint64_t needed = slots_needed_by_named(pools, &Backend::is_member);
  if (needed <= slots_of_named_pools || needed <= slots_needed_by_named(members_by_pool(before), &Backend::is_member))
    return;
  throw Error(
      "weight: the named pools would need {} slots to honour their smallest shares, and have {}; make the weights "
      "within some pools more alike",
      needed, slots_of_named_pools);
}

}  // namespace hover
