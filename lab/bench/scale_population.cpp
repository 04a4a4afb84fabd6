#include "lab/bench/scale_population.hpp"

#include <mutex>
#include <set>
#include <thread>

#include "fleet/set/maglev.hpp"
#include "lab/bench/scale_puppets.hpp"

namespace hover::lab {
namespace {

// One for each 10 s. In that time the deploy drains one backend in 120, and brings another back.
constexpr uint32_t table_count = 60;

void in_parallel(size_t count, auto work) {
  std::atomic<size_t> next;
  std::vector<std::jthread> threads(std::clamp(std::thread::hardware_concurrency(), 1U, 8U));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t i = next++; i < count; i = next++) work(i);
    });
  }
}

// It keeps the size that the whole fleet's table has, which makes for the most owners.
std::vector<BackendId> table_at(uint32_t step, uint32_t backends, uint32_t size) {
  std::vector<MaglevTurn> turns;
  for (uint32_t i = 0; i < (backends + 1) / 2; ++i) {
    const uint32_t index = (step * backends / (2 * table_count) + i) % backends;
    const FlowHash hash{remix(index)};
    turns.push_back({backend_id(index), hash.high() % size, hash.low() % (size - 1) + 1});
  }
  return fill_maglev(turns, size);
}

}  // namespace

Population::Population(uint32_t backends, uint64_t connections, const FlowKey& key)
    : key_(key), staying_(connections - connections / 10), tables_(table_count), gates_(backends) {
  std::vector<Backend> all(backends);
  for (uint32_t i = 0; i < backends; ++i) all[i] = {.id = backend_id(i), .address = {i + 1}};
  const size_t size = build_maglev(all).size();
  std::mutex mutex;
  in_parallel(table_count, [&](size_t step) { tables_[step] = table_at(step, backends, size); });
  // Spare room would double what the largest fleets take.
  for (Holder& gate : gates_) gate.claims.reserve(connections / backends * 5 / 4);
  in_parallel(table_count, [&](size_t part) {
    std::vector<std::vector<ClaimKey>> opened(backends);
    for (uint64_t number = staying_ * part / table_count; number < staying_ * (part + 1) / table_count; ++number) {
      const FlowHash hash = hash_flow(key_, flow(number));
      opened[owner_of(number, hash)].push_back(ClaimKey::of(hash));
    }
    const std::scoped_lock lock(mutex);
    for (uint32_t i = 0; i < backends; ++i) std::ranges::copy(opened[i], std::back_inserter(gates_[i].claims));
  });
  in_parallel(backends, [&](size_t i) { complete(gates_[i], i << 32, (connections - staying_) / backends); });
}

// Twice as many pass as are open at a time. They lie in the patches of those that stay.
void Population::complete(Holder& gate, uint64_t seed, size_t passing) {
  std::vector<ClaimKey>& claims = gate.claims;
  const auto put_in_order = [&] {
    std::ranges::sort(claims, {}, &ClaimKey::bits);
    claims.erase(std::ranges::unique(claims).begin(), claims.end());
  };
  gate.connections = claims.size();
  put_in_order();
  std::set<uint64_t> drawn;
  for (size_t tries = 0; tries < 4 * passing && gate.passing.size() < 2 * passing && !claims.empty(); ++tries) {
    const FlowHash draw{remix(seed + tries)};
    const uint64_t patch = claims[scale(draw.high(), claims.size())].hash().bits >> (64 - Claim::patch_bits);
    const ClaimKey claim = ClaimKey::of({patch << (64 - Claim::patch_bits) | remix(draw.bits) >> Claim::patch_bits});
    if (!std::ranges::binary_search(claims, claim.bits, {}, &ClaimKey::bits) && drawn.insert(claim.bits).second)
      gate.passing.push_back(claim);
  }
  for (size_t i = claims.size(); i-- > 0;) {
    if (i == 0 || claims[i].bucket() != claims[i - 1].bucket()) claims.push_back(claims[i].whole_bucket());
  }
  std::copy_n(gate.passing.begin(), gate.passing.size() / 2, std::back_inserter(claims));
  gate.connections += gate.passing.size() / 2;
  put_in_order();
  claims.shrink_to_fit();
}

Flow Population::flow(uint64_t number) { return ScaleFleet::flow(0, number); }

bool Population::is_owner(uint32_t gate, const Flow& flow) const {
  const uint64_t number = number_of(flow);
  return number < staying_ && flow == Population::flow(number) && owner_of(number) == gate;
}

uint64_t Population::claims() const {
  uint64_t count = 0;
  for (const Holder& gate : gates_) count += gate.claims.size();
  return count;
}

uint32_t Population::owner_of(uint64_t number, FlowHash hash) const {
  const std::vector<BackendId>& table = tables_[number * table_count / staying_];
  return index_of(table[scale(hash.high(), table.size())]);
}

// A cursor's position counts this gate's replacements.
std::pair<ClaimPage, size_t> Population::page_after(uint32_t gate, const ClaimCursor& cursor, uint64_t replaced) const {
  const auto& [claims, passing, connections] = gates_[gate];
  const RoughNumbers numbers = RoughNumbers::of(0, 1);
  ClaimPage page{cursor, cursor};
  ClaimCursor& next = page.next;
  ClaimChangeWriter writer(page.changes, ClaimPage::max_claims);
  size_t changes = 0;
  const uint64_t due = passing.size() < 2 ? 0 : (replaced + gate) / gates_.size();
  if (!cursor.is_complete()) {
    page.kind = std::exchange(next.log, 1) == 0 ? PageKind::snapshot_start : PageKind::snapshot_rest;
    const auto high_of = [](ClaimKey key) { return key.hash().high(); };
    auto key = std::ranges::lower_bound(claims, cursor.told_below, {}, high_of);
    for (; key != claims.end() && (writer.has_room(12) || high_of(key[0]) == high_of(key[-1])); ++key, ++changes)
      writer.write({*key, key->is_whole_bucket() ? RoughNumbers{} : numbers});
    next.told_below = key == claims.end() ? ClaimCursor::complete : high_of(*key);
  } else {
    for (; next.position < due && writer.has_room(2); ++next.position, changes += 2) {
      writer.write({passing[(next.position + passing.size() / 2) % passing.size()], numbers});
      writer.write({passing[next.position % passing.size()], {}, ClaimChange::Kind::remove});
    }
  }
  page.more = !next.is_complete() || next.position < due;
  return {std::move(page), changes};
}

}  // namespace hover::lab
