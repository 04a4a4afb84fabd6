// What blocks and the limit on SYNs add to an innocent packet in XDP, and what blocks take as records
// (journal/blocking.md).
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "balancer/floods/range_table.hpp"
#include "fleet/set/saved_state.hpp"
#include "lab/bench/contender.hpp"
#include "os/wait.hpp"

namespace {

using namespace hover;
using namespace hover::lab;

double median_ns(Contender& contender) {
  std::array<double, 5> rounds{};
  std::ranges::generate(rounds, [&] { return contender.time_packets(100'000); });
  std::ranges::sort(rounds);
  return rounds[2];
}

// Single IPv4 addresses, none of which is one of the workload's clients.
Records blocking(size_t count, const Workload& workload) {
  absl::flat_hash_set<uint32_t> taken;
  for (const Draw& flow : workload.flows()) taken.insert(flow.client);
  std::vector<Prefix> prefixes;
  for (uint64_t draw = 0; prefixes.size() < count; ++draw) {
    const auto address = static_cast<uint32_t>(remix(draw));
    if (taken.insert(address).second) prefixes.push_back(Prefix::of(Address::of({address})));
  }
  std::ranges::sort(prefixes);
  return Records().with(make_bundles(PrefixList::blocked, prefixes, 1, Date{}.next(1'800'000'000'000, 7)));
}

}  // namespace

int main() {
  Workload calls(Work::stamped, 187'500, 0);
  const ShippedProgram program(calls);
  Contender contender(Contender::Kind::windhover, program.program_fd(), calls);
  for (const size_t count : {0, 1, 1000, 1'000'000, 0}) {
    SavedState held;
    held.copies = {sign_copy(blocking(count, calls), 1, 1, {{1}})};
    const Instant began = now();
    program.engine().set_ranges(build_ranges(held.copies.front()->records, 0).words);
    const Duration took = now() - began;
    program.tables().screens.set(count != 0 ? 1 : 0);
    fmt::print("{} blocks: {} KB, installed in {} ms, {:.1f} ns a packet\n", count,
               store_saved_state(held).size() / 1000, took / 1ms, median_ns(contender));
  }

  Workload flood(Work::syn_flood, 0, 0);
  const ShippedProgram flooded(flood);
  Contender flooder(Contender::Kind::windhover, flooded.program_fd(), flood);
  for (const uint32_t limit : {0, 100, 0, 100}) {
    flooded.tables().screens.set(limit != 0 ? 1 : 0);
    flooded.tables().syns_per_source.set(limit);
    fmt::print("a limit of {}: {:.1f} ns a SYN\n", limit, median_ns(flooder));
  }
}
