// A backend's host in memory: the gate's rules, applied as its programs apply them, and just enough TCP behind them.
#pragma once

#include <map>

#include "fleet/build_packet.hpp"
#include "fleet/time.hpp"
#include "gate/host.hpp"
#include "os/files.hpp"
#include "packet/judge.hpp"
#include "packet/tunnel.hpp"

namespace hover::testing {

// It has no timers, and no queue for bytes that come out of order. gate_cases_test.cpp holds it to the real thing.
class ModelHost final : public Host {
 public:
  struct Socket : SocketView {
    Terms terms;
    Bytes received;
    bool got_fin = false;
    bool sent_fin = false;
  };
  struct FlowOrder {
    bool operator()(const Flow& a, const Flow& b) const {
      return std::tie(a.phone_port, a.service_port, a.phone.tail, a.phone.head) <
             std::tie(b.phone_port, b.service_port, b.phone.tail, b.phone.head);
    }
  };
  // What became of a datagram, at its last step.
  struct Fate {
    Action action = Action::drop;
    Drop reason = Drop::none;

    friend bool operator==(Fate, Fate) = default;
  };

  explicit ModelHost(const Instant& now, GateLayout layout = GateLayout::for_connections(0))
      : now_(now), layout_(layout) {
    forget_tables();
  }

  [[nodiscard]] GateView view() const { return {reinterpret_cast<GateTables*>(memory_->bytes().data()), layout_}; }
  [[nodiscard]] GateTables& tables() const { return *view().tables; }

  // As when the programs have been detached.
  void forget_tables() {
    memory_.emplace(layout_.size());
    tables().host = {};
    notices_.clear();
  }
  void reboot() {
    forget_tables();
    sockets.clear();
    ++life;
  }

  uint64_t clock_ms() override { return now_.time_since_epoch() / 1ms; }
  std::vector<Notice> take_notices() override { return std::exchange(notices_, {}); }

  SocketView socket(const Address& /*service*/, const Flow& flow) override {
    const auto found = sockets.find(flow);
    SocketView view = found != sockets.end() ? SocketView(found->second) : SocketView{};
    if (view.state != SocketState::open) view.listener = listener;
    return view;
  }

  bool destroy_socket(const Address& /*service*/, const Flow& flow) override {
    const auto found = sockets.find(flow);
    if (found == sockets.end() || found->second.state != SocketState::open) return false;
    transmit(flow, tcp::rst | tcp::ack);
    sockets.erase(found);
    return true;
  }

  void send_to_phone(const Address& service, const Flow& flow, const BareSegment& segment) override {
    sent.push_back(bytes_of(service, flow, segment));
  }

  [[nodiscard]] std::vector<Sighting> census() const {
    std::vector<Sighting> sightings;
    sightings.reserve(sockets.size());
    for (const auto& [flow, socket] : sockets) sightings.push_back({flow, socket.state != SocketState::time_wait});
    return sightings;
  }

  // Takes a labelled packet. One that is to bounce is left with its new label.
  Fate take_in(Ipv4 source, Bytes& datagram) {
    Label label;
    if (!tables().balancers.contains(source)) return {.reason = Drop::untrusted_source};
    if (const Drop fault = read_label(datagram.data(), std::to_address(datagram.end()), label); fault != Drop::none) {
      return {.reason = fault};
    }
    if (label.leg != Leg::to_gate) return {.reason = Drop::bad_tunnel};
    const ByteView bytes = std::span(datagram).subspan(label_size);
    Inbound in{.step = static_cast<Step>(label.attempt)};
    if (const Drop fault = read_inbound(bytes, in); fault != Drop::none) return {.reason = fault};

    Judgement judgement;
    do {
      judgement = judge(view(), socket({}, in.packet.inbound_flow()), in, clock_us());
      act(judgement, in, bytes.first(in.packet.length));
    } while ((in.step = judgement.again) != Step::none);

    if (judgement.action != Action::bounce) return {judgement.action, judgement.reason};
    if (label.evidence == Evidence::lookup) return {.reason = Drop::no_owner};
    label.leg = Leg::bounce;
    write_label(datagram.data(), label, datagram[1] == protocol::ipv4);
    return {Action::bounce};
  }

  // Passes a segment from the kernel through the gate. Returns whether it may leave.
  bool let_out(Bytes& bytes) {
    Packet packet;
    if (parse(bytes.data(), std::to_address(bytes.end()), packet) != Drop::none) return false;
    if (packet.kind != PacketKind::segment) return packet.kind == PacketKind::fragment;
    const Flow flow = packet.outbound_flow();
    const SocketView sender = socket({}, flow);
    const Release leaving = release(view(), sender.state == SocketState::open ? sender : SocketView{}, packet,
                                    hash_flow(tables().key, flow), clock_ms());
    notify(leaving.notice, flow, {.isn = packet.ack - 1});
    if (packet.timestamp_at == 0) return true;
    rewrite(bytes, packet, packet.timestamp_at, leaving.timestamp);
    return leaving.reason == Drop::none;
  }

  // The flow's socket sends a segment.
  void transmit(const Flow& flow, uint8_t flags, const Bytes& payload = {}) {
    Socket& socket = sockets.at(flow);
    Segment segment = to_phone(tables().service, flow, socket.send_next, flags);
    segment.ack = socket.receive_next;
    segment.payload = payload;
    if (socket.terms.options.timestamps) segment.timestamp = {socket.terms.clock, 1};
    socket.send_next += payload.size() + (flags & tcp::fin);
    socket.sent_fin = socket.sent_fin || (flags & tcp::fin) != 0;
    socket.may_end = socket.may_end || socket.sent_fin;
    if (Bytes bytes = build_segment(segment); let_out(bytes)) sent.push_back(std::move(bytes));
  }

  std::map<Flow, Socket, FlowOrder> sockets;
  std::vector<Bytes> delivered;  // To the kernel.
  std::vector<Bytes> shown;      // To the firewall alone.
  std::vector<Bytes> sent;       // To phones.
  size_t opened = 0;
  uint64_t life = 1;
  Listener listener = Listener::ready;
  bool follows_rfc_1337 = false;

 private:
  [[nodiscard]] uint64_t clock_us() const { return now_.time_since_epoch() / 1us; }

  static Bytes bytes_of(const Address& service, const Flow& flow, const BareSegment& segment) {
    const BarePacket packet(service, flow, segment);
    return {packet.data(), packet.data() + packet.size()};
  }

  static void rewrite(Bytes& bytes, const Packet& packet, uint32_t at, uint32_t value) {
    std::array<uint8_t, 4> word{};
    store32(word.data(), value);
    rewrite_tcp(&bytes[packet.transport_at], at - packet.transport_at, word.data(), word.size());
  }

  void notify(Notice::Kind kind, const Flow& flow, const Syn& syn) {
    if (kind != Notice::Kind::none) notices_.push_back({flow, syn, kind});
  }

  Drop read_inbound(ByteView bytes, Inbound& in) const {
    Packet& packet = in.packet;
    const Drop fault = parse(bytes.data(), std::to_address(bytes.end()), packet, Seek::except_in_syns);
    if (fault != Drop::none) return fault;
    if (!tables().service.has_address(packet.destination)) return Drop::not_service;
    if (packet.kind == PacketKind::fragment) return Drop::bad_fragment;
    in.hash = hash_flow(tables().key, packet.inbound_flow());
    if (!packet.opens()) return Drop::none;
    SynHeader header;
    std::copy(bytes.begin() + packet.transport_at, bytes.begin() + packet.payload_at, header.bytes);
    if (!header.is_intact(packet)) return Drop::bad_checksum;
    const Offer offer = header.read_offer(packet);
    in.syn = read_syn(tables().host, packet, offer, load16(bytes.data()) >> (packet.source.is_ipv4() ? 0 : 4));
    return Drop::none;
  }

  void act(const Judgement& judgement, const Inbound& in, ByteView original) {
    if (judgement.action == Action::drop || judgement.action == Action::bounce) return;
    const Flow flow = in.packet.inbound_flow();
    Bytes bytes = judgement.replaced ? bytes_of(in.packet.destination, flow, judgement.segment)
                                     : Bytes(original.begin(), original.end());
    if (!judgement.replaced && in.packet.timestamp_at != 0)
      rewrite(bytes, in.packet, in.packet.echo_at(), judgement.echo);
    notify(judgement.notice, flow, judgement.action == Action::open ? Syn{.isn = judgement.phone_isn} : in.syn);
    if (judgement.action == Action::show) return shown.push_back(std::move(bytes));
    if (judgement.action == Action::answer || judgement.action == Action::reset)
      return sent.push_back(std::move(bytes));

    Packet packet;
    // The SYN that displaces a TIME_WAIT has a FIN, which the parser refuses once it has read the header.
    std::ignore = parse(bytes.data(), std::to_address(bytes.end()), packet);
    if (judgement.action == Action::open) open(packet, judgement.terms);
    if (packet.kind == PacketKind::segment) receive(packet, std::span(bytes).subspan(packet.payload_at));
    delivered.push_back(std::move(bytes));
  }

  void open(const Packet& packet, const Terms& terms) {
    ++opened;
    sockets[packet.inbound_flow()] = {{.state = SocketState::open,
                                       .stamped = terms.stamped,
                                       .receive_next = packet.seq,
                                       .window = first_window,
                                       .buffer = 131'072,
                                       .send_unacked = packet.ack,
                                       .send_next = packet.ack},
                                      terms};
  }

  void receive(const Packet& packet, ByteView payload) {
    const Flow flow = packet.inbound_flow();
    Socket& socket = sockets.at(flow);
    const bool waits = socket.state == SocketState::time_wait;
    const bool in_order = packet.seq == socket.receive_next;
    if (packet.has(tcp::rst) ? in_order && !(waits && follows_rfc_1337) : packet.has(tcp::syn) && waits) {
      sockets.erase(flow);
      return;
    }
    if (packet.has(tcp::rst) && waits) return;
    if (packet.has(tcp::rst | tcp::syn)) return transmit(flow, tcp::ack);

    if (after(packet.ack, socket.send_unacked)) {
      socket.bytes_acked += packet.ack - std::exchange(socket.send_unacked, packet.ack);
    }
    if (in_order && !socket.got_fin) {
      socket.received.insert(socket.received.end(), payload.begin(), payload.end());
      socket.bytes_received += packet.end_seq() - packet.seq;
      socket.receive_next = packet.end_seq();
      socket.got_fin = packet.has(tcp::fin);
      socket.may_end = socket.may_end || socket.got_fin;
    }
    const bool is_over = socket.got_fin && socket.sent_fin && socket.send_unacked == socket.send_next;
    if (is_over && packet.has(tcp::fin)) socket.state = SocketState::time_wait;
    if (packet.end_seq() != packet.seq || after(socket.receive_next, packet.seq)) transmit(flow, tcp::ack);
    if (is_over && socket.state != SocketState::time_wait) sockets.erase(flow);
  }

  const Instant& now_;
  GateLayout layout_;
  std::optional<Mapping> memory_;
  std::vector<Notice> notices_;
};

}  // namespace hover::testing
