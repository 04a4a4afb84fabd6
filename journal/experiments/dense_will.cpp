// One gate's will at 2 million connections, on modelled hosts: how long it takes to copy and to carry out, in simulated
// time, and the longest real time for which a tick of all three gates keeps polls waiting (journal/wills.md).
#include "support/will_rig.hpp"

int main() {
  using namespace hover;
  constexpr uint32_t clients = 2'000'000;
  testing::ListRig rig;
  auto& first = rig.nodes[0];
  const auto time = [&](const char* what, const auto& is_done) {
    const Instant began = rig.now;
    const uint64_t bytes = rig.bytes_carried;
    Duration work{};
    Duration longest{};
    while (!is_done() && rig.now - began < 5min) {
      const auto before = std::chrono::steady_clock::now();
      rig.pass(10ms);
      const Duration took = std::chrono::steady_clock::now() - before;
      work += took;
      longest = std::max(longest, took);
    }
    fmt::print("{}: {} ms, {} bytes a phone, {} ms of work, {} ms at once\n", what, (rig.now - began) / 1ms,
               (rig.bytes_carried - bytes) / clients, work / 1ms, longest / 1ms);
  };

  first.process.reset();
  for (uint32_t client = 0; client < clients; ++client) testing::ListRig::open(first, client, 1);
  rig.start(first);
  time("copied", [&] { return first.process->list_sender.heirs() == 2; });
  first.process.reset();
  rig.removed.insert(first.address);
  std::vector<bool> is_told(clients);
  uint32_t told = 0;
  time("told", [&] {
    for (const auto& [client, number] : rig.take_resets()) {
      told += is_told[client] ? 0 : 1;
      is_told[client] = true;
    }
    return told == clients;
  });
}
