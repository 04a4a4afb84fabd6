// Whatever reaches a balancer's data or control port, it forwards only whole packets and only inside the fleet.
// That covers packets, labels, fragments, envelopes and every message.
#include "balancer/balancer.hpp"

#include "fuzz/rig.hpp"
#include "os/files.hpp"

namespace hover::fuzz {
namespace {

// A balancer takes milliseconds to make, so one serves all the inputs.
class Rig {
 public:
  Rig() { machine_.handle_table(build_table(*backend_set)); }

  void step(FuzzedDataProvider& input) {
    switch (input.ConsumeIntegralInRange(0, 3)) {
      case 0:
        return gate_.send_any(input);
      case 1:
        return peer_.send_any(input);
      case 2:
        now_ += input.ConsumeIntegral<uint8_t>() * 5ms;
        machine_.tick(now_);
        std::ignore = machine_.take_datagrams();
        break;
      default:
        offer_packet(input);
    }
    for (const Datagram& sent : machine_.take_packets()) {
      Packet packet;
      require(parse_inbound(config.service, &sent.bytes.at(label_size), std::to_address(sent.bytes.end()), packet) ==
              Drop::none);
    }
  }

 private:
  void offer_packet(FuzzedDataProvider& input) {
    Bytes sample = sample_packet(input);
    if (input.ConsumeBool()) {
      sample.insert(sample.begin(), label_size, 0);
      write_label(sample.data(), {.leg = input.PickValueInArray({Leg::detour, Leg::bounce, Leg::fragment})}, true);
    }
    const Bytes datagram = edited(sample, input);
    const Ipv4 source = input.PickValueInArray({router, backend, Ipv4{99}});
    Arrival arrival;
    const Verdict verdict = decide_datagram(view_, source, datagram.data(), std::to_address(datagram.end()), arrival);
    require((verdict.reason == Drop::none) == (verdict.next_hop || verdict.slow_task != SlowTask::none));
    if (verdict.reason != Drop::none) return;

    require(source != Ipv4{99} && arrival.packet_at + arrival.packet.length <= datagram.size());
    require(!verdict.next_hop || verdict.next_hop == backend || verdict.next_hop == other_balancer);
    const ByteView packet = std::span(datagram).subspan(arrival.packet_at, arrival.packet.length);
    if (verdict.slow_task != SlowTask::none)
      machine_.handle_referral({verdict.slow_task, arrival, {packet.begin(), packet.end()}}, now_);
  }

  Instant now_ = Instant{} + 1h;
  TableLayout layout_{config};
  Mapping memory_{layout_.size()};
  TableView view_ = layout_.view(memory_.bytes());
  Balancer machine_{config, keys, {balancer, 1}, view_, backend_set, now_};
  Insider::Exchange exchange_ = [this](Ipv4 source, ByteView bytes) {
    machine_.handle_message(source, bytes, now_);
    return machine_.take_datagrams();
  };
  Insider gate_{backend, balancer, exchange_};
  Insider peer_{other_balancer, balancer, exchange_};
};

}  // namespace
}  // namespace hover::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static hover::fuzz::Rig rig;
  FuzzedDataProvider input(data, size);
  for (int step = 0; step < 8 && input.remaining_bytes() > 0; ++step) rig.step(input);
  return 0;
}
