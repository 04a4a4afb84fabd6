#include "fleet/maglev.hpp"

#include <algorithm>

#include "fleet/error.hpp"
#include "fleet/text.hpp"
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

std::vector<BackendId> build_maglev(std::span<const Backend> backends, uint32_t least_size,
                                    std::span<const uint16_t> factors, uint32_t enough_each) {
  auto active = select(backends, is_active);
  if (active.empty()) return {};
  std::ranges::sort(active, {}, [](const Backend& backend) { return backend.address.value; });

  const uint32_t size = maglev_size(active, least_size, enough_each);
  std::vector<MaglevTurn> turns;
  for (const Backend& backend : active) {
    const FlowHash hash{SipHash(FlowKey{}).finish(backend.address.value, 4)};
    const uint32_t factor = factors.empty() ? 1 : factors[index_of(backend.id)];
    turns.push_back({backend.id, hash.high() % size, hash.low() % (size - 1) + 1, backend.weight * factor});
  }
  return fill_maglev(turns, size);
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

}  // namespace hover
