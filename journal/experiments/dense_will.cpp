// One gate's will at 2 million connections, on modelled hosts: how long it takes to copy and to carry out, in simulated
// time, and the longest real time for which a tick of all three gates keeps polls waiting (journal/wills.md).
#include "support/will_rig.hpp"

int main() {
  using namespace hover;
  constexpr uint32_t phones = 2'000'000;
  testing::WillRig rig;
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
               (rig.bytes_carried - bytes) / phones, work / 1ms, longest / 1ms);
  };

  first.process.reset();
  for (uint32_t phone = 0; phone < phones; ++phone) rig.open(first, phone, 1);
  rig.start(first);
  time("copied", [&] { return first.process->testator.heirs() == 2; });
  first.process.reset();
  rig.removed.insert(first.address);
  std::vector<bool> is_told(phones);
  uint32_t told = 0;
  time("told", [&] {
    for (const auto& [phone, number] : rig.take_resets()) {
      told += is_told[phone] ? 0 : 1;
      is_told[phone] = true;
    }
    return told == phones;
  });
}
