// What bpf/gate/udp does with a packet, in plain memory.
#pragma once

#include <memory>
#include <vector>

#include "fleet/base/codec.hpp"
#include "gate/udp/host.hpp"
#include "packet/gate/udp/judge.hpp"
#include "packet/udp/datagram.hpp"

namespace hover::testing {

class UdpPrograms : public UdpHost {
 public:
  explicit UdpPrograms(uint32_t count) : count_(count) {}

  [[nodiscard]] UdpRows rows() override { return {state_.get(), rows_.empty() ? nullptr : rows_.data()}; }
  void make_rows() override { rows_.resize(state_->rows = count_); }
  [[nodiscard]] bool listens(const Address& /*service*/, uint16_t /*port*/) override { return true; }

  // Whether the server gets a client's packet.
  [[nodiscard]] bool admit(const FlowKey& key, ByteView bytes, Fit least, bool gate_is_open, uint32_t now_s) {
    UdpSubject in{.least = least};
    const UdpPort* port = read<QuicSender::client>(key, bytes, in);
    if (port == nullptr) return false;
    in.is_open = gate_is_open && port->is_open.get();
    const UdpTable<UdpRows> table{rows(), now_s};
    if (in.is_error) return knows_udp_client(table, in.flow);
    return port->is_quic.get() ? admit_known_quic(table, in) || admit_quic(table, in) : admit_plain(table, in);
  }

  void note_reply(const FlowKey& key, ByteView bytes, uint32_t now_s) {
    UdpSubject out;
    if (UdpPort* port = read<QuicSender::server>(key, bytes, out))
      note_udp_reply(UdpTable<UdpRows>{rows(), now_s}, out, *port);
  }

 private:
  template <QuicSender sender>
  UdpPort* read(const FlowKey& key, ByteView bytes, UdpSubject& subject) {
    Packet packet;
    if (!parse_udp(bytes.data(), bytes.data() + bytes.size(), std::ssize(bytes), packet)) return nullptr;
    const bool is_in = sender == QuicSender::client;
    const Address& service = is_in ? packet.destination : packet.source;
    packet.called = called_name_in_udp(service);
    const Flow flow = is_in ? packet.inbound_flow() : packet.outbound_flow();
    const uint32_t place = state_->place_of(service, flow.service_port);
    if (place == UdpState::max_ports || packet.kind == PacketKind::fragment) return nullptr;
    UdpPort& port = state_->ports[place];
    subject.flow = hash_flow(key, flow);
    subject.port = port.tag_at(place);
    subject.is_error = packet.kind == PacketKind::too_big;
    if (port.is_quic.get())
      subject.read(parse_quic<sender>(bytes.data() + packet.payload_at, bytes.data() + packet.length), key, port);
    return &port;
  }

  uint32_t count_;
  std::unique_ptr<UdpState> state_ = std::make_unique<UdpState>();
  std::vector<UdpRow> rows_;
};

}  // namespace hover::testing
