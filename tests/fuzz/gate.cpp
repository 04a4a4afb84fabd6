// Whatever a gate finds in its files, and whatever comes from the network or its kernel, it carries on. A segment that
// it rewrites keeps a checksum as good as the one it came with, and one that it makes has a right one.
#include "gate/gate.hpp"

#include "fleet/records/assembly.hpp"
#include "fuzz/rig.hpp"
#include "support/model_host.hpp"

namespace hover::fuzz {
namespace {

Packet parsed(ByteView bytes) {
  Packet packet;
  require(parse(bytes.data(), std::to_address(bytes.end()), packet) == Drop::none);
  return packet;
}

// Zero if the checksum is right.
uint32_t error_in(ByteView bytes) {
  const Packet packet = parsed(bytes);
  if (packet.kind != PacketKind::segment) return 0;
  const uint32_t size = packet.length - packet.transport_at;
  const uint32_t pseudo = pseudo_header_sum(packet.source, packet.destination, protocol::tcp, size);
  return fold(add_words(pseudo, &bytes[packet.transport_at], size)) % 0xffff;
}

class Rig {
 public:
  Rig() { start(); }

  void step(FuzzedDataProvider& input) {
    switch (input.ConsumeIntegralInRange(0, 8)) {
      case 0:
        peer_->send_any(input);
        break;
      case 1:
        offer_inbound(edited(sample_packet(input), input));
        break;
      case 2:
        offer_syn(input);
        break;
      case 3:
        // An earlier client of the 5-tuple may be heard again.
        if (const size_t back = input.ConsumeIntegral<uint8_t>(); back < answers_.size()) last_sent_ = answers_[back];
        offer_inbound(build_segment(next_segment(input)));
        break;
      case 4:
        ask_about(next_segment(input), input);
        break;
      case 5:
        offer_outbound(input);
        break;
      case 6:
        change_socket(input);
        break;
      case 7:
        pass(input.ConsumeIntegral<uint8_t>() * input.PickValueInArray<Duration>({10ms, 1min}));
        break;
      default:
        if (input.ConsumeBool()) host_.reboot();
        standing_ = edited(standing_, input);
        opened_ = edited(opened_, input);
        seals_ = edited(seals_, input);
        start();
    }
    for (const Bytes& bytes : std::exchange(host_.sent, {})) {
      require(error_in(bytes) == 0);
      last_sent_ = parsed(bytes);
      if (last_sent_.has(tcp::syn)) answers_.push_back(last_sent_);
    }
  }

 private:
  void start() {
    machine_.emplace(config, keys, Gate::Identity{backend, host_.life, 2, 3}, Gate::Stored{standing_, opened_, seals_},
                     host_.view(), host_, now_);
    peer_.emplace(balancer, backend, [this](Ipv4 source, ByteView bytes) {
      machine_->handle_message(source, bytes, now_);
      return machine_->take_datagrams();
    });
    const SignedSet& set = *backend_set;
    peer_->send(Poll{.version = set.version, .concerns = 1});
    CopyPart whole{.head = set.copy->head, .cause = CopyPart::Cause::answer};
    add_new_pages(whole.pages, set.copy->records, {});
    peer_->send(whole);
    pass(1s);
    require(host_.life != 1 || host_.tables().has_id);
  }

  void pass(Duration time) {
    now_ += time;
    machine_->tick(now_);
    if (machine_->begin_socket_dump(now_)) machine_->finish_socket_dump(host_.socket_dump(), now_);
    standing_ = machine_->take_standing().value_or(standing_);
    seals_ = machine_->take_seals().value_or(seals_);
    opened_ = machine_->take_opened(now_).value_or(opened_);
  }

  // What the client that was last sent anything might say next, or nearly.
  Segment next_segment(FuzzedDataProvider& input) const {
    Segment segment = sample_segment(last_sent_.source.is_ipv4(), input.ConsumeIntegral<uint8_t>() ^ tcp::ack);
    segment.seq = last_sent_.ack + input.ConsumeIntegral<int8_t>() / 16;
    segment.ack = last_sent_.end_seq() + input.ConsumeIntegral<int8_t>() / 64;
    segment.timestamp->echo = input.ConsumeBool() ? input.ConsumeIntegral<uint32_t>() : last_sent_.timestamp;
    segment.payload.resize(input.ConsumeIntegralInRange(0, 3));
    return segment;
  }

  void offer_syn(FuzzedDataProvider& input) {
    Segment syn = sample_segment(input.ConsumeBool(), tcp::syn);
    syn.seq = input.ConsumeIntegral<uint8_t>();
    syn.options = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange(0, 28));
    syn.payload.clear();
    require(offer_inbound(build_segment(syn)).reason != Drop::bad_checksum);
  }

  testing::ModelHost::Fate offer_inbound(const Bytes& packet) {
    Bytes datagram(label_size + packet.size());
    write_label(datagram.data(), {}, true);
    std::ranges::copy(packet, datagram.begin() + label_size);
    const auto fate = host_.take_in(balancer, datagram);
    require((fate.action == Action::drop) == (fate.reason != Drop::none));
    if (fate.action == Action::deliver) require(error_in(host_.delivered.back()) == error_in(packet));
    return fate;
  }

  void ask_about(const Segment& segment, FuzzedDataProvider& input) {
    const Flow flow{segment.source, segment.source_port, segment.destination_port};
    const auto proof = static_cast<Proof>(input.ConsumeIntegralInRange(0, 3));
    peer_->send(Query{.lookups = {{1, flow, proof, segment.seq, segment.ack}}});
    const bool has_socket = host_.socket({}, flow).owns({Proof::seq_and_ack, segment.seq, segment.ack});
    peer_->send(Query{.orphans = {{flow, segment.seq, segment.ack, segment.timestamp->echo, input.ConsumeBool()}}});
    require(!has_socket || host_.sent.empty());
  }

  void offer_outbound(FuzzedDataProvider& input) {
    const Bytes before = edited(build_segment(reversed(next_segment(input))), input);
    if (Bytes packet = before; !packet.empty() && host_.let_out(last_sent_.outbound_flow(), packet)) {
      require(error_in(packet) == error_in(before));
    }
  }

  void change_socket(FuzzedDataProvider& input) {
    host_.listener = static_cast<Listener>(input.ConsumeIntegralInRange(1, 4) % 4);
    if (host_.sockets.empty()) return;
    auto& [flow, socket] = *host_.sockets.begin();
    socket.recovery = any<Recovery>(input);
    socket.all_timeouts = input.ConsumeIntegral<uint16_t>();
    host_.transmit(flow, tcp::ack | input.PickValueInArray({tcp::psh, tcp::fin}), {1});
    if (input.ConsumeBool()) host_.destroy_socket({}, Flow(flow));
  }

  Instant now_ = Instant{} + 1h;
  testing::ModelHost host_{now_, {.rows = 1}};
  Bytes standing_;
  Bytes opened_;
  Bytes seals_;
  Packet last_sent_;
  std::vector<Packet> answers_;
  std::optional<Gate> machine_;
  std::optional<Insider> peer_;
};

}  // namespace
}  // namespace hover::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  hover::fuzz::Rig rig;
  FuzzedDataProvider input(data, size);
  for (int step = 0; step < 24 && input.remaining_bytes() > 0; ++step) rig.step(input);
  return 0;
}
