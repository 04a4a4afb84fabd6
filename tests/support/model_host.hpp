// A backend's host in memory: the twin of the gate's programs, and just enough TCP behind them.
#pragma once

#include <cstring>
#include <map>
#include <ostream>

#include "fleet/base/build_packet.hpp"
#include "fleet/base/time.hpp"
#include "gate/host.hpp"
#include "support/gate_programs.hpp"
#include "support/prompt_host.hpp"

namespace hover::testing {

// It has no timers, and no queue for bytes that come out of order. gate_cases_test.cpp holds it to the real thing.
class ModelHost final : public PromptHost {
 public:
  struct Socket : SocketView {
    Terms terms;
    Bytes received;
    bool got_fin = false;
    bool sent_fin = false;
  };
  struct FlowOrder {
    bool operator()(const Flow& a, const Flow& b) const {
      return std::tie(a.client_port, a.service_port, a.client.tail, a.client.head, a.called) <
             std::tie(b.client_port, b.service_port, b.client.tail, b.client.head, b.called);
    }
  };
  // What became of a datagram, at its last step.
  struct Fate {
    Action action = Action::drop;
    Drop reason = Drop::none;

    friend bool operator==(Fate, Fate) = default;
    friend std::ostream& operator<<(std::ostream& out, Fate fate) {
      constexpr std::array actions = {"drop: ", "bounce", "deliver", "open", "answer", "reset"};
      out << actions.at(static_cast<size_t>(fate.action));
      return fate.action == Action::drop ? out << drop_names[static_cast<size_t>(fate.reason)] : out;
    }
  };

  explicit ModelHost(const Instant& now, GateLayout layout = GateLayout::for_connections(0))
      : now_(now), memory_(layout) {
    tables().host = {};
  }

  [[nodiscard]] GateView view() const { return view_; }
  [[nodiscard]] GateTables& tables() const { return *view().tables; }

  void reboot() {
    std::memset(static_cast<void*>(&tables()), 0, view_.layout.size());
    std::memset(static_cast<void*>(view_.room), 0, RetryQueue::size_for(view_.layout.rows));
    std::memset(static_cast<void*>(view_.overflow), 0, Overflow::size_for(view_.layout.rows));
    std::memset(static_cast<void*>(view_.services), 0, sizeof(ServiceTable));
    tables().host = {};
    notices_.clear();
    sockets.clear();
    ++life;
  }

  uint64_t clock_ms() override { return now_.time_since_epoch() / 1ms; }
  std::vector<Notice> take_notices() override { return std::exchange(notices_, {}); }

  SocketView socket(const Address& /*service*/, const Flow& flow) override {
    ++looks;
    const auto found = sockets.find(flow);
    SocketView view = found != sockets.end() ? static_cast<const SocketView&>(found->second) : SocketView{};
    if (view.state != SocketState::open) view.listener = listener;
    return view;
  }

  bool destroy_socket(const Address& /*service*/, const Flow& flow) override {
    const auto found = sockets.find(flow);
    if (found == sockets.end() || found->second.state == SocketState::handshake) return false;
    if (found->second.state == SocketState::open) transmit(flow, tcp::rst | tcp::ack);
    sockets.erase(found);
    return true;
  }

  void send_to_client(const Address& service, const Flow& flow, const BareSegment& segment) override {
    sent.push_back(bytes_of(service, flow, segment));
  }

  [[nodiscard]] std::vector<SocketEntry> socket_dump() const {
    std::vector<SocketEntry> socket_entries;
    socket_entries.reserve(sockets.size());
    for (const auto& [flow, socket] : sockets)
      socket_entries.push_back({flow, socket.state != SocketState::time_wait, socket.sent_fin});
    return socket_entries;
  }

  // Takes a labelled packet, and leaves there what bounced.
  Fate take_in(Ipv4 source, Bytes& datagram) {
    const auto view_socket = [&](const Flow& flow) { return socket({}, flow); };
    for (Bytes next = datagram;;) {
      Admission admission = hover::take_in(view_, source, next, view_socket, now_.time_since_epoch() / 1us);
      const Judgement& judgement = admission.judgement;
      notify(admission.notice);
      if (judgement.action == Action::bounce) {
        datagram = admission.bytes;
      } else if (judgement.action == Action::answer || judgement.action == Action::reset) {
        sent.push_back(admission.bytes);
      } else if (judgement.action == Action::deliver || judgement.action == Action::open) {
        hand_to_kernel(judgement, admission.bytes);
      }
      if (admission.copy.empty()) return {judgement.action, judgement.reason};
      next = std::move(admission.copy);
    }
  }

  // Passes a segment from the kernel through the gate. Returns whether it may leave.
  bool let_out(const Flow& flow, Bytes& bytes) {
    const SocketView sender = socket({}, flow);
    const Departure departure =
        hover::let_out(view_, sender.state == SocketState::open ? sender : SocketView{}, bytes, clock_ms());
    notify(departure.notice);
    return departure.reason == Drop::none;
  }

  // The flow's socket sends a segment.
  void transmit(const Flow& flow, uint8_t flags, const Bytes& payload = {}) {
    Socket& socket = sockets.at(flow);
    Segment segment = to_client(tables().service, flow, socket.send_next, flags);
    segment.source = address_for(view_, flow);
    segment.ack = socket.receive_next;
    segment.payload = payload;
    if (socket.terms.options.timestamps) segment.timestamp = {socket.terms.clock, 1};
    socket.send_next += payload.size() + (flags & tcp::fin);
    socket.sent_fin = socket.sent_fin || (flags & tcp::fin) != 0;
    socket.may_end = socket.may_end || socket.sent_fin;
    if (Bytes bytes = build_segment(segment); let_out(flow, bytes)) sent.push_back(std::move(bytes));
  }

  std::map<Flow, Socket, FlowOrder> sockets;
  std::vector<Bytes> delivered;  // To the kernel.
  std::vector<Bytes> sent;       // To clients.
  size_t opened = 0;
  size_t looks = 0;  // Calls of socket().
  uint64_t life = 1;
  Listener listener = Listener::ready;
  std::optional<Notice::Kind> lost_kind;  // Such notices find no room.
  bool follows_rfc_1337 = false;

 private:
  void notify(const Notice& notice) {
    if (notice.kind == lost_kind) {
      tables().lost_notice.set(1);
    } else if (notice.kind != Notice::Kind::none) {
      notices_.push_back(notice);
    }
  }

  void hand_to_kernel(const Judgement& judgement, const Bytes& bytes) {
    Packet packet;
    std::ignore = parse(bytes.data(), std::to_address(bytes.end()), packet);
    packet.called = called_at(tables().service, packet.destination);
    if (judgement.action == Action::open) open(packet, judgement.terms);
    if (packet.kind == PacketKind::segment) receive(packet, {bytes.data() + packet.payload_at, packet.payload_size()});
    delivered.push_back(bytes);
  }

  void open(const Packet& packet, const Terms& terms) {
    ++opened;
    sockets[packet.inbound_flow()] = {{.state = SocketState::open,
                                       .stamped = terms.stamped,
                                       .receive_next = packet.seq,
                                       .window = first_window,
                                       .buffer = 131'072,
                                       .send_unacked = packet.ack,
                                       .send_next = packet.ack,
                                       .counts_stalls = terms.counts_stalls},
                                      terms};
  }

  void receive(const Packet& packet, ByteView payload) {
    const Flow flow = packet.inbound_flow();
    Socket& socket = sockets.at(flow);
    ++socket.segments_in;
    const bool waits = socket.state == SocketState::time_wait;
    const bool in_order = packet.seq == socket.receive_next;
    if (packet.has(tcp::rst) && in_order && !(waits && follows_rfc_1337)) {
      sockets.erase(flow);
      return;
    }
    if (packet.has(tcp::syn) && waits) {
      socket = {
          {.state = SocketState::handshake, .receive_next = packet.seq + 1, .send_next = socket.send_next + 65'537}};
      transmit(flow, tcp::syn | tcp::ack);
      socket.send_unacked = ++socket.send_next;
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
  GateMemory memory_;
  GateView view_ = memory_.view();
  std::vector<Notice> notices_;
};

}  // namespace hover::testing
