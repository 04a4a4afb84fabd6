// Whatever a balancer or a gate tells a controller, it carries on, and its backend stays in the set.
#include "control/controller.hpp"

#include "fuzz/rig.hpp"
#include "support/memory_replicas.hpp"

namespace hover::fuzz {
namespace {

// Founding a fleet takes signatures, which are slow, so one serves all the inputs.
class Rig {
 public:
  Rig() {
    replicas_.hosts[controller].replica = &machine_.replica();
    for (int turns = 0; turns < 20; ++turns) turn(250ms);
    machine_.submit(1, {.op = Op::add, .targets = {{backend}}}, now_);
    for (int turns = 0; turns < 10; ++turns) turn(250ms);
  }

  void step(FuzzedDataProvider& input) {
    (input.ConsumeBool() ? gate_ : balancer_).send_any(input);
    if (input.ConsumeBool()) machine_.explain(1, {Flow{}}, now_);
    turn(input.ConsumeIntegral<uint8_t>() * 2ms);
    require(machine_.view(now_).backends.size() == 1);
  }

 private:
  void turn(Duration elapsed) {
    now_ += elapsed;
    machine_.tick(now_);
    for (int turns = 0; turns < 6; ++turns) replicas_.turn(now_);
    std::ignore = machine_.take_answers();
  }

  Instant now_ = Instant{} + 1h;
  replication::MemoryReplicas replicas_;
  Controller machine_{{controller, config, keys, signing, 1}, now_, {{controller, {controller}, true, 1}, {}}};
  Insider::Exchange exchange_ = [this](Ipv4 source, ByteView bytes) {
    machine_.handle_message(source, bytes, now_);
    return machine_.take_datagrams();
  };
  Insider gate_{backend, controller, exchange_};
  Insider balancer_{balancer, controller, exchange_};
};

}  // namespace
}  // namespace hover::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static hover::fuzz::Rig rig;
  FuzzedDataProvider input(data, size);
  for (int step = 0; step < 4 && input.remaining_bytes() > 0; ++step) rig.step(input);
  return 0;
}
