// Whatever gates say to each other of wills, they carry on, and reset nobody until a boot is over.
#include "fuzz/rig.hpp"
#include "support/will_rig.hpp"

namespace hover::fuzz {
namespace {

using testing::ListRig;

// Nonsense that names the sender's own boot, since any other would count as over.
void send_nonsense(ListRig::Node& from, Ipv4 to, FuzzedDataProvider& input) {
  FieldFiller fill{[&](uint64_t most) { return input.ConsumeIntegralInRange<uint64_t>(0, most); },
                   [&] { return input.ConsumeIntegralInRange<size_t>(0, 8); }};
  ListUpdates wills;
  fill(0, wills);
  if (wills.list) {
    wills.list->life = from.host.tables().life;
    for (Amendment& one : wills.list->amendments)
      one.line &= ~(ConnectionList::max_lines - 64);  // Small, or out of range.
  }
  if (from.process) from.process->channel.send(to, wills);
}

void play(FuzzedDataProvider& input) {
  ListRig rig;
  bool has_ended = false;
  for (int step = 0; step < 16 && input.remaining_bytes() > 0; ++step) {
    ListRig::Node& node = rig.nodes[input.ConsumeIntegralInRange(0, 2)];
    const auto client = input.ConsumeIntegralInRange<uint32_t>(1, 3);
    switch (input.ConsumeIntegralInRange(0, 7)) {
      case 0:
        ListRig::open(node, client, input.ConsumeIntegral<uint8_t>());
        break;
      case 1:
        ListRig::close(node, client);
        break;
      case 2:
        send_nonsense(node, Ipv4{client}, input);
        break;
      case 3:
        if (node.process) node.process->heir.take({ListRig::flow_of(client), 0, 0, 0, input.ConsumeBool()});
        break;
      case 4:
        node.process.reset();
        break;
      case 5:
        rig.start(node);
        break;
      case 6:
        rig.boot(node);
        has_ended = true;
        break;
      default:
        rig.pass(3s, 250ms);
    }
    rig.pass(1s, 250ms);
    require(rig.take_resets().empty() || has_ended);
  }
}

}  // namespace
}  // namespace hover::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  hover::fuzz::play(input);
  return 0;
}
