// Whatever a gate finds in its state file, and whatever comes from the network or its kernel, it carries on, and a
// segment that it rewrites keeps a checksum as good as the one it came with.
#include "gate/gate.hpp"

#include "fuzz/rig.hpp"
#include "gate/shortcut.hpp"
#include "packet/checksum.hpp"
#include "packet/tunnel.hpp"

namespace hover::fuzz {
namespace {

constexpr uint64_t boot = 1;

// A kernel that gives the same answer about every flow.
struct PuppetHost : Host {
  SocketState socket_state(const Flow& flow) override { return flow.phone_port == 0 ? SocketState::listening : state; }
  std::vector<Flow> open_sockets() override { return {{sample_segment(true, 0).source, 50'000, 443}}; }
  void destroy_socket(const Flow& /*flow*/) override {}
  [[nodiscard]] bool numbers_follow_time_wait() const override { return true; }
  void leave_time_wait(const Flow& /*flow*/, uint32_t /*sent*/, uint32_t /*received*/) override {
    state = SocketState::time_wait;
  }
  void receive(ByteView /*packet*/) override {
    state = state == SocketState::time_wait ? SocketState::handshake : SocketState::open;
  }

  SocketState state = SocketState::open;
};

// The sum over a segment, which a rewrite must not change.
uint32_t sum_of(ByteView bytes) {
  Packet packet;
  require(parse(bytes.data(), std::to_address(bytes.end()), packet) == Drop::none);
  if (packet.kind != PacketKind::segment) return 0;
  return fold(add_words(0, &bytes[packet.transport_at], packet.length - packet.transport_at)) % 0xffff;
}

class Rig {
 public:
  Rig() {
    const GateState state(memory_, boot, 1);
    state.header.standing = {backend_set->version, backend_set->set.backends[0], true};
    start();
  }

  void step(FuzzedDataProvider& input) {
    switch (input.ConsumeIntegralInRange(0, 4)) {
      case 0:
        return peer_->send_any(input);
      case 1:
        return offer_inbound(input);
      case 2:
        return offer_outbound(input);
      case 3:
        now_ += input.ConsumeIntegral<uint8_t>() * 1s;
        host_.state = static_cast<SocketState>(input.ConsumeIntegralInRange(0, 4));
        machine_->tick(now_);
        return;
      default:
        for (int damage = 0; damage < 16 && input.ConsumeBool(); ++damage) {
          memory_.at(input.ConsumeIntegralInRange<size_t>(0, memory_.size() - 1)) = input.ConsumeIntegral<uint8_t>();
        }
        start();
    }
  }

 private:
  void start() {
    loan_memory_ = std::vector<Loan>(LoanTable::size_for(loan_capacity) / sizeof(Loan));
    machine_.emplace(config, keys, Gate::Identity{backend, boot, 2}, memory_, loans(), host_, now_);
    now_ += 1s;
    machine_->tick(now_);
    peer_.emplace(balancer, backend, [this](Ipv4 source, ByteView bytes) {
      machine_->handle_message(source, bytes, now_);
      return machine_->take_datagrams();
    });
  }

  void offer_inbound(FuzzedDataProvider& input) {
    Bytes sample = sample_packet(input);
    sample.insert(sample.begin(), label_size, 0);
    write_label(sample.data(), {}, true);
    const Bytes before = edited(sample, input);
    Bytes datagram = before;
    if (datagram.empty()) return;
    if (!take_shortcut_in(loans(), balancer, datagram) &&
        machine_->handle_inbound(balancer, datagram, now_) == Gate::Admission::drop)
      return;
    require(sum_of(std::span(datagram).subspan(label_size)) == sum_of(std::span(before).subspan(label_size)));
  }

  void offer_outbound(FuzzedDataProvider& input) {
    const bool ipv4 = input.ConsumeBool();
    Segment segment = reversed(sample_segment(ipv4, input.ConsumeIntegral<uint8_t>() ^ tcp::ack));
    if ((segment.flags & tcp::syn) != 0)
      segment = {segment.source,    segment.destination, 443, 50'000, 0, 1, segment.flags, 1,
                 segment.timestamp, segment.options};
    const Bytes before = edited(build_segment(segment), input);
    Bytes packet = before;
    if (packet.empty()) return;
    if (take_shortcut_out(loans(), packet) || machine_->handle_outbound(packet, now_))
      require(sum_of(packet) == sum_of(before));
  }

  LoanTable loans() { return {loan_memory_.data(), loan_capacity}; }

  static constexpr uint32_t loan_capacity = 2;
  Instant now_ = Instant{} + 1h;
  alignas(StateHeader) std::array<uint8_t, GateState::size_for(4)> memory_{};
  std::vector<Loan> loan_memory_;
  PuppetHost host_;
  std::optional<Gate> machine_;
  std::optional<Insider> peer_;
};

}  // namespace
}  // namespace hover::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  hover::fuzz::Rig rig;
  FuzzedDataProvider input(data, size);
  for (int step = 0; step < 16 && input.remaining_bytes() > 0; ++step) rig.step(input);
  return 0;
}
