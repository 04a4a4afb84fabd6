// Replaces all of Kestrel's connections again and again under a deploy that never ends, and prints what the index of
// claims takes. The results are in journal/claims-at-scale.md.
#include <fmt/format.h>
#include <malloc.h>

#include <random>

#include "balancer/claims/claim_index.hpp"
#include "balancer/placement/steering.hpp"
#include "fleet/set/maglev.hpp"
#include "os/files.hpp"

using namespace hover;

int main() {
  constexpr uint32_t backends = 1'800;
  constexpr uint32_t steps = 60;  // In a connection's life.
  const FleetConfig config;
  const TableLayout layout(config);
  const Mapping memory(layout.size());
  const TableView view = layout.view(memory.bytes());
  configure_tables(view.tables(), config, {}, {});
  std::vector<std::vector<std::pair<BackendId, Claim>>> opened(steps);
  for (auto& connections : opened) connections.reserve(9'000'000 / steps);
  const auto heap = [] { return static_cast<double>(mallinfo2().arena) / 1e6; };
  const double heap_before = heap();

  ClaimIndex index(view);
  std::mt19937_64 random(1);
  for (uint32_t step = 0; step < 12 * steps; ++step) {
    std::vector<Backend> active;
    for (uint32_t i = 0; i < backends / 2; ++i) {
      const uint32_t id = (15 * step + i) % backends;
      active.push_back({.id = backend_id(id), .address = {id + 1}});
    }
    const std::vector<BackendId> table = build_maglev(active);
    std::vector<ClaimPage> pages(backends);
    auto& connections = opened[step % steps];
    for (const auto& [gate, claim] : connections) pages[index_of(gate)].released.push_back(claim);
    connections.resize(9'000'000 / steps);
    for (auto& [gate, claim] : connections) {
      claim = Claim::exact(random());
      gate = table[scale(claim.bits, table.size())];
      pages[index_of(gate)].held.push_back(claim);
    }
    for (uint32_t id = 0; id < backends; ++id) index.apply(backend_id(id), pages[id]);
    for (int tick = 0; tick < 1'000; ++tick) index.tick();
    if (step % steps != steps - 1) continue;
    fmt::print("turnover {:2}: {} claims, {:.1f} MB in buckets, {:.1f} MB of heap with its holes\n", step / steps,
               index.size(), static_cast<double>(index.capacity()) / 1e6, heap() - heap_before);
  }
}
