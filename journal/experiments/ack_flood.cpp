// What one second of an ACK flood leaves for a balancer's threads at Kestrel's tables, and what becomes of 10,000 real
// clients that move to it meanwhile. Time is simulated; the decision and the allowances are the product's.
#include <fmt/format.h>

#include "balancer/floods/allowances.hpp"
#include "lab/bench/workload.hpp"
#include "os/files.hpp"
#include "packet/balancer/decide.hpp"

using namespace hover;
using namespace hover::lab;

namespace {

constexpr uint32_t ticks = 100;
constexpr uint32_t clients = 10'000;
constexpr uint32_t retransmit_ticks = 30;

// The real clients, each of which retransmits until one of its packets gets a lookup.
struct Movers {
  std::vector<uint32_t> tries = std::vector<uint32_t>(clients);
  std::vector<bool> served = std::vector<bool>(clients);

  void play(uint32_t client, uint32_t tick, auto gets_lookup) {
    if (served[client] || tick != ticks + client % ticks + retransmit_ticks * ((1U << tries[client]) - 1)) return;
    ++tries[client];
    served[client] = gets_lookup();
  }

  [[nodiscard]] double percent_within(uint32_t most_tries) const {
    uint32_t count = 0;
    for (uint32_t client = 0; client < clients; ++client)
      count += served[client] && tries[client] <= most_tries ? 1 : 0;
    return 100.0 * count / clients;
  }
};

struct Fates {
  uint64_t forwarded = 0;
  uint64_t referred = 0;

  void count(const Verdict& verdict) {
    forwarded += verdict.next_hop ? 1 : 0;
    referred += verdict.slow_task != SlowTask::none ? 1 : 0;
  }
};

// With `budgeted` false no flood is ever noticed, as before there was a budget. With `twice` each fake comes again.
void flood(const TableView& view, Workload& fakes, const std::vector<Draw>& real, uint32_t rate, bool budgeted,
           bool twice) {
  Frames frames(tcp::ack);
  const auto decide = [&](const Draw& draw) {
    const Bytes& frame = frames.of(draw);
    Arrival arrival;
    if (!budgeted) view.credits().calm.set(2);
    return decide_packet(view, &frame[ethernet_size], frame.data() + frame.size(), arrival);
  };
  Allowances allowances(view.tables());
  std::vector<std::vector<Draw>> sent(3 * ticks);
  Movers movers;
  Fates fates;
  // The first second uses up what the allowances have saved, and the last lets the clients finish.
  for (uint32_t tick = 0; tick < 3 * ticks; ++tick) {
    allowances.tick(10ms);
    const bool repeats = twice && tick / retransmit_ticks % 2 == 1;
    if (repeats) sent[tick] = std::move(sent[tick - retransmit_ticks]);
    while (sent[tick].size() < rate / ticks) sent[tick].push_back(fakes.fake());
    uint32_t client = 0;
    for (uint32_t i = 0; i < rate / ticks; ++i) {
      const Verdict verdict = decide(sent[tick][i]);
      if (tick >= ticks) fates.count(verdict);
      for (; client < uint64_t{i + 1} * clients / (rate / ticks); ++client) {
        movers.play(client, tick, [&] { return decide(real[client]).slow_task != SlowTask::none; });
      }
    }
    if (!twice || repeats) sent[tick] = {};
  }
  fmt::print(
      "{:>9} a second, budgeted {:d}, twice {:d}: forwarded {:.4f}%, to threads {:>6} a second; "
      "phones served at once {:.1f}%, by their second try {:.1f}%\n",
      rate, budgeted, twice, 50.0 * static_cast<double>(fates.forwarded) / rate, fates.referred / 2,
      movers.percent_within(1), movers.percent_within(2));
}

}  // namespace

int main() {
  Workload fleet(Work::stamped, 9 * clients, 0);
  Workload fakes(Work::ack_flood, 0, 0);
  const TableLayout layout(fleet.config());
  const Mapping memory(layout.size());
  const TableView view = layout.view(memory.bytes());
  fleet.fill(view);
  for (int i = 0; i < 1'000'000; ++i) (void)fakes.fake();  // Both draw the same clients at first.

  auto next = fleet.flows().begin();
  for (const uint32_t rate : {200'000, 1'000'000, 10'000'000}) {
    for (const auto& [budgeted, twice] : {std::pair{false, false}, {true, false}, {true, true}}) {
      std::vector<Draw> real(next, next + clients);
      next += clients;
      for (Draw& draw : real) draw.shape.bits = Shape::no_timestamp;
      flood(view, fakes, real, rate, budgeted, twice);
    }
  }

  fmt::print("While the filter lacks the phones' claims, as when a balancer has only outlines:\n");
  view.tables().unfiltered_buckets.set(Claim::buckets);
  for (const uint32_t rate : {200'000, 1'000'000, 10'000'000}) {
    std::vector<Draw> real(clients);
    for (Draw& draw : real) (draw = fakes.fake()).shape.bits = Shape::no_timestamp;
    flood(view, fakes, real, rate, true, false);
  }
}
