// How the benchmark sends a real process clients' packets and questions.
#pragma once

#include "fleet/base/build_packet.hpp"
#include "lab/bench/scale_puppets.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"
#include "packet/tunnel.hpp"

namespace hover::lab {

inline constexpr uint64_t window_size = 256;
// Where puppet gates send the packets that a balancer has forwarded to them, at the router's address.
inline constexpr uint16_t checkers_port = 9;

inline Segment from_client(const FleetConfig& config, const Flow& flow, uint8_t flags) {
  return {flow.client, config.service.ipv6, flow.client_port, flow.service_port, 1, 1, flags, 1000};
}

// A SYN, or an ACK of full size, of a flow that no gate has.
inline Bytes fake_packet(const FleetConfig& config, uint32_t number, bool is_syn) {
  Segment fake = from_client(config, ScaleFleet::flow(max_backends, number), is_syn ? tcp::syn : tcp::ack);
  fake.payload.resize(is_syn ? 0 : 1200);
  return build_segment(fake);
}

// What a balancer has sent to a gate.
struct Forwarded {
  explicit Forwarded(ByteView bytes) {
    const uint8_t* end = std::to_address(bytes.end());
    is_whole = read_label(bytes.data(), end, label) == Drop::none &&
               parse(bytes.data() + label_size, end, packet) == Drop::none;
  }

  [[nodiscard]] bool goes_to_owner(const Population& population) const {
    return is_whole && population.is_owner(index_of(label.backend), packet.inbound_flow());
  }

  // A fake matches a claim now and then. The label then lets the gate bounce it.
  [[nodiscard]] bool is_fake_by_claim() const {
    const Flow flow = packet.inbound_flow();
    return is_whole && label.evidence == Evidence::tracked &&
           flow == ScaleFleet::flow(max_backends, static_cast<uint32_t>(Population::number_of(flow)));
  }

  Label label;
  Packet packet;
  bool is_whole = false;
};

// Sends datagrams as one node, and reads what comes back.
class Wire {
 public:
  Wire(Ipv4 from, Ipv4 listen_at, uint16_t udp_port)
      : sender_(from, 0), listener_(listen_at, udp_port, UdpSocket::Sharing::between_threads) {}

  void send(Ipv4 to, uint16_t udp_port, const std::vector<Bytes>& datagrams) {
    SendBatch out(sender_);
    for (const Bytes& datagram : datagrams) out.add(to, udp_port, datagram);
    out.flush();
  }

  // Calls `take(source, bytes)` for each datagram of one batch. Returns how many came within `patience`.
  size_t receive(Duration patience, auto take) {
    wait_readable({listener_.fd()}, patience);
    const size_t count = in_.receive(listener_);
    for (size_t i = 0; i < count; ++i) take(in_.source(i), in_.bytes(i));
    return count;
  }

  // Keeps window_size requests unanswered, and takes those that are not answered soon for lost.
  void exchange(Ipv4 to, uint16_t udp_port, auto make_request, auto take) {
    std::vector<Bytes> requests(window_size - waiting_);
    std::ranges::generate(requests, make_request);
    send(to, udp_port, requests);
    const size_t answers = receive(20ms, take);
    waiting_ = answers == 0 ? 0 : window_size - answers;
  }

 private:
  UdpSocket sender_;
  UdpSocket listener_;
  ReceiveBatch in_;
  uint64_t waiting_ = 0;
};

}  // namespace hover::lab
