// What a lost zone costs a balancer that copies every claim, and one that holds a shard of a directory
// (journal/claims-in-a-lost-zone.md). It uses the product's index and placement of SYNs, with no network.
//
//   experiment-zone_claims THREADS BALANCERS
//
// With one balancer this is the whole copy. With more, it keeps only the first one's range of the hash.
#include <malloc.h>

#include <fmt/core.h>

#include <random>

#include "balancer/claims/claim_index.hpp"
#include "balancer/placement/steering.hpp"
#include "daemon/balancer/work_gang.hpp"
#include "fleet/set/maglev.hpp"
#include "os/files.hpp"
#include "os/wait.hpp"
#include "packet/balancer/decide.hpp"

using namespace hover;

int main(int count, char** arguments) {
  constexpr uint32_t backends = 10'000;
  constexpr uint32_t dead = backends / 3;
  constexpr uint64_t connections = 100'000'000;
  if (count != 3) return 2;
  WorkGang gang(std::stoul(arguments[1]) - 1);
  const uint64_t balancers = std::stoul(arguments[2]);

  const FleetConfig config{.fleet_connections = connections};
  const TableLayout layout(config);
  const Mapping memory(layout.size());
  const TableView view = layout.view(memory.bytes());
  Tables& tables = view.tables();
  tables.filter_bits = layout.filter_bits;
  std::vector<Backend> members;
  for (uint32_t id = 0; id < backends; ++id) {
    members.push_back({.id = backend_id(id), .address = {id + 1}});
    tables.routes[id].set(Route{{id + 1}}.pack());
    tables.open_doors[id].set(1);
  }
  install_table(tables, {{}, build_maglev(members)});

  std::vector<std::vector<bool>> has_bucket(backends, std::vector<bool>(Claim::buckets));
  const size_t heap_before = mallinfo2().uordblks;
  ClaimIndex index(view);
  index.set_spread([&](size_t parts, WorkGang::Work work) { gang.run(parts, work); });
  std::mt19937_64 random(1);
  const auto next_hash = [&] { return FlowHash{random() / balancers}; };

  const auto open = [&](const char* when, uint64_t opened) {
    std::vector<ClaimPage> pages(backends);
    Duration spent{};
    const auto apply = [&](uint32_t id) {
      const Instant began = now();
      index.apply(backend_id(id), pages[id]);
      spent += now() - began;
      pages[id].held.clear();
    };
    for (uint64_t i = 0; i < opened / balancers; ++i) {
      const FlowHash hash = next_hash();
      const uint32_t id = index_of(place_syn(tables, hash, {0}).label.backend);
      const Claim claim = Claim::exact(hash.high());
      pages[id].held.push_back(claim);
      if (!has_bucket[id][claim.bucket()]) pages[id].held.push_back(claim.whole_bucket());
      has_bucket[id][claim.bucket()] = true;
      if (pages[id].held.size() >= ClaimPage::max_claims - 1) apply(id);
    }
    for (uint32_t id = 0; id < backends; ++id) apply(id);
    index.tick();

    constexpr int trials = 200'000;
    double passed = 0;
    double claimants = 0;
    for (int i = 0; i < trials; ++i) {
      index.for_each_claimant(next_hash().high(), [&](BackendId /*gate*/, bool exact) { claimants += exact ? 0 : 1; });
      passed += may_be_claimed(view, Claim::exact(next_hash().high())) ? 1 : 0;
    }
    fmt::print("{}: {:.2f} s, {} MB of heap, {:.1f} gates claim a bucket, {:.1f}% of fakes pass the filter\n", when,
               spent / 1.0s, (mallinfo2().uordblks - heap_before) / 1'000'000, claimants / trials,
               100 * passed / trials);
  };
  open("before", connections);
  for (uint32_t id = 0; id < dead; ++id) tables.open_doors[id].set(0);
  install_standby(tables, {0}, std::span(members).subspan(dead));
  open("the redials", connections / 3);

  constexpr uint32_t sampled_bits = 24;
  std::vector<uint32_t> shares(backends);
  for (uint64_t range = 0; range < 1U << sampled_bits; ++range)
    ++shares[index_of(place_syn(tables, {range << (64 - sampled_bits)}, {0}).label.backend)];
  std::ranges::sort(shares);
  const double fair = static_cast<double>(1U << sampled_bits) / (backends - dead);
  fmt::print("a survivor's share: {:.2f} at least, {:.2f} at most\n", shares[dead] / fair, shares.back() / fair);
}
