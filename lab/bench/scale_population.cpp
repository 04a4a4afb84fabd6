#include "lab/bench/scale_population.hpp"

#include <mutex>
#include <set>
#include <thread>

#include "fleet/set/maglev.hpp"
#include "gate/claims/claim_snapshot.hpp"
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
  in_parallel(table_count, [&](size_t part) {
    std::vector<std::vector<Claim>> opened(backends);
    for (uint64_t number = staying_ * part / table_count; number < staying_ * (part + 1) / table_count; ++number) {
      const FlowHash hash = hash_flow(key_, flow(number));
      opened[owner_of(number, hash)].push_back(Claim::exact(hash.high()));
    }
    const std::scoped_lock lock(mutex);
    for (uint32_t i = 0; i < backends; ++i) std::ranges::copy(opened[i], std::back_inserter(gates_[i].claims));
  });
  in_parallel(backends, [&](size_t i) { complete(gates_[i], i << 32, (connections - staying_) / backends); });
}

// Twice as many pass as are open at a time. They lie in the patches of those that stay.
void Population::complete(Holder& gate, uint64_t seed, size_t passing) {
  std::vector<Claim>& claims = gate.claims;
  const auto put_in_order = [&] {
    std::ranges::sort(claims, {}, &Claim::bits);
    claims.erase(std::ranges::unique(claims).begin(), claims.end());
  };
  gate.connections = claims.size();
  put_in_order();
  std::set<uint32_t> drawn;
  for (size_t tries = 0; tries < 4 * passing && gate.passing.size() < 2 * passing && !claims.empty(); ++tries) {
    const FlowHash draw{remix(seed + tries)};
    const uint32_t patch = claims[scale(draw.high(), claims.size())].patch();
    const Claim claim = Claim::exact(patch << (32 - Claim::patch_bits) | draw.low() >> Claim::patch_bits);
    if (!std::ranges::binary_search(claims, claim.bits, {}, &Claim::bits) && drawn.insert(claim.bits).second)
      gate.passing.push_back(claim);
  }
  for (size_t i = claims.size(); i-- > 0;) claims.push_back(claims[i].whole_bucket());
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
ClaimPage Population::page_after(uint32_t gate, const ClaimCursor& cursor, uint64_t replaced) const {
  const auto& [claims, passing, connections] = gates_[gate];
  ClaimPage page{cursor, cursor};
  ClaimCursor& next = page.next;
  const uint64_t due = passing.size() < 2 ? 0 : (replaced + gate) / gates_.size();
  if (cursor.least_unsent() < ClaimCursor::complete) {
    page.kind = std::exchange(next.log, 1) == 0 ? PageKind::snapshot_start : PageKind::snapshot_rest;
    SnapshotWriter(page).write(std::ranges::lower_bound(claims, cursor.least_unsent(), {}, &Claim::bits), claims.end(),
                               std::identity());
  } else {
    const size_t most = std::min(ClaimPage::max_claims, passing.size()) / 2;
    for (; next.position < due && page.held.size() < most; ++next.position) {
      page.held.push_back(passing[(next.position + passing.size() / 2) % passing.size()]);
      page.released.push_back(passing[next.position % passing.size()]);
    }
  }
  page.more = next.least_unsent() < ClaimCursor::complete || next.position < due;
  return page;
}

}  // namespace hover::lab
