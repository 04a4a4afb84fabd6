// Times the checker on made-up records of Kestrel's peak: experiment-judge_large FOLDER lab/scenarios/kestrel-peak.toml
// It writes 2 GB there.

#include <fmt/format.h>
#include <sys/resource.h>

#include "lab/check/record_file.hpp"
#include "lab/check/report.hpp"
#include "lab/fleet/facts.hpp"
#include "lab/fleet/plan.hpp"
#include "lab/scenario/random.hpp"

using namespace hover;
using namespace hover::lab;

namespace {

constexpr int routers = 490;
constexpr int calls_per_router = 22'500;
constexpr uint32_t backends = 1800;
constexpr uint32_t balancers = 48;

void write_facts(const Folder& folder) {
  FactLog facts(folder, 0);
  const auto note = [&](Duration time, FactKind kind, Node node, ChangeKind change = ChangeKind::none) {
    facts.note({time, kind, node, address_of(node), change, 1, static_cast<uint64_t>(time / 5s)});
  };
  for (const Node node : nodes_of(NodeKind::control, 3)) note(1s, FactKind::started, node);
  for (const Node node : nodes_of(NodeKind::balancer, balancers)) note(1s, FactKind::started, node);
  for (const Node node : nodes_of(NodeKind::backend, backends)) {
    note(1s, FactKind::started, node);
    for (const FactKind kind : {FactKind::requested, FactKind::acknowledged}) {
      note(2s, kind, node, ChangeKind::add);
      if (node.index < 1020) note(100s + node.index * 666ms, kind, node, ChangeKind::drain);
    }
  }
  note(100s, FactKind::begin, {});
  note(780s, FactKind::finish, {});
  note(800s, FactKind::restored, {});
}

void write_router(const std::filesystem::path& path, int router) {
  Random random(1, router);
  RecordWriter<Call> calls(path);
  RecordWriter<Syn> syns(path);
  RecordWriter<SynAck> syn_acks(path);
  RecordWriter<ServerEvent> events(path);
  RecordWriter<Move> moves(path);
  RecordWriter<Loss> losses(path);
  RecordWriter<LookupSeen> lookups(path);
  RecordWriter<EcmpChange> changes(path);
  for (const Node node : nodes_of(NodeKind::balancer, balancers)) changes.write({3 * one_second, address_of(node), 1});
  for (int index = 0; index < calls_per_router; ++index) {
    const auto any = [&](NodeKind kind, uint32_t count) {
      return address_of({kind, static_cast<int>(random.below(count))});
    };
    const FlowId flow = flow_id(random.chance(0.6), client_block(router, true) + random.below(client_block_size),
                                static_cast<uint16_t>(random.next()));
    const Micros at = micros(10 + 80 * random.fraction());
    const uint32_t backend = any(NodeKind::backend, backends);
    calls.write({at, flow, 50'000, micros(790.0) - at, 1000, backend, Ending::passed_final_check, false});
    syns.write({at, flow, 1, any(NodeKind::balancer, balancers)});
    syn_acks.write({at + 30'000, flow, 2, backend});
    events.write({at + 60'000, flow, backend, ServerEvent::Kind::accepted});
    moves.write({at + micros(100.0), flow, any(NodeKind::balancer, balancers), 0});
    losses.write({at + micros(200.0), flow});
    lookups.write({at + micros(100.0), flow});
  }
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  const Folder folder{arguments[1]};
  if (std::filesystem::create_directories(folder.records())) {
    Plan{.routers = routers, .machines = 118}.save(folder);
    write_facts(folder);
    for (int router = 0; router < routers; ++router) write_router(folder.records(), router);
  }
  const Instant start = steady_now();
  Panel alone;
  const Report report = check(load_scenario(arguments[2], 1), folder, alone);
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{} calls in {:.1f} s and {} MB\n", report.calls, to_seconds(steady_now() - start),
             usage.ru_maxrss / 1000);
}
