// The in-memory twin of the gate's programs: it runs judge() and release() on whole packets, and does to their
// bytes what the programs do.
#pragma once

#include "fleet/base/build_packet.hpp"
#include "fleet/base/codec.hpp"
#include "packet/gate/tcp/judge.hpp"
#include "packet/tunnel.hpp"

namespace hover {

// What became of a balancer's datagram.
struct Admission {
  Inbound in;
  Judgement judgement;
  Notice notice;
  Bytes bytes;  // A bounce's datagram, or else the bare packet that the judgement is about. Empty for a drop.
  Bytes copy;   // If it is not empty, a datagram to take in again.
};

// What became of a packet from the kernel.
struct Departure {
  Drop reason = Drop::none;
  Notice notice;
};

[[nodiscard]] inline Bytes bytes_of(const Address& service, const Flow& flow, const BareSegment& segment) {
  const BarePacket packet(service, flow, segment);
  return {packet.data(), packet.data() + packet.size()};
}

namespace detail {

inline void rewrite_word(Bytes& bytes, const Packet& packet, uint32_t at, uint32_t word) {
  uint8_t field[4];
  store32(field, word);
  rewrite_tcp(&bytes.at(packet.transport_at), at - packet.transport_at, field, sizeof field);
}

inline Bytes relabelled(ByteView datagram, const Label& label) {
  Bytes bytes(datagram.begin(), datagram.end());
  write_label(bytes.data(), label, bytes[1] == protocol::ipv4);
  return bytes;
}

inline bool is_intact(const uint8_t* ip, const Packet& packet) {
  const uint32_t size = packet.length - packet.transport_at;
  const uint32_t pseudo = pseudo_header_sum(packet.source, packet.destination, protocol::tcp, size);
  return checksum(add_words(fold(pseudo), ip + packet.transport_at, size)) == 0;
}

inline Drop read_inbound(const GateView& gate, ByteView datagram, Label& label, Inbound& in) {
  const GateTables& tables = *gate.tables;
  const uint8_t* end = datagram.data() + datagram.size();
  if (const Drop fault = read_label(datagram.data(), end, label); fault != Drop::none) return fault;
  if (label.leg != Leg::to_gate) return Drop::bad_tunnel;
  const uint8_t* ip = datagram.data() + label_size;
  Packet& packet = in.packet;
  if (const Drop fault = parse(ip, end, packet, Seek::except_in_syns); fault != Drop::none) return fault;
  packet.called = called_at(tables.service, packet.destination);
  in.calling = packet.called == 0 ? Calling::this_host : calling(*gate.services, packet.destination);
  if (in.calling == Calling::nobody) return Drop::not_service;
  if (packet.kind == PacketKind::fragment) return Drop::bad_fragment;
  in.hash = hash_flow(tables.key, packet.inbound_flow());
  in.step = static_cast<Step>(label.attempt);
  in.evidence = label.evidence;
  in.is_later_round = label.is_later_round();
  in.lacks_room = tables.lacks_room_for(label);
  if (needs_checksum(packet) && !is_intact(ip, packet)) return Drop::bad_checksum;
  in.header_end = load32(ip + packet.payload_at - 4);
  if (!packet.opens()) return Drop::none;

  SynHeader header;
  std::copy(ip + packet.transport_at, ip + packet.payload_at, header.bytes);
  const Offer offer = header.read_offer(packet);
  in.syn = read_syn(tables.host, packet, offer, packet.source.is_ipv4() ? ip[1] : ip[0] << 4 | ip[1] >> 4);
  return Drop::none;
}

}  // namespace detail

// `datagram` starts with its label. `decide(in)` gives the judgement on a packet that has been read.
[[nodiscard]] Admission take_in(const GateView& gate, Ipv4 source, ByteView datagram, auto decide) {
  Admission admission;
  auto& [in, judgement, notice, bytes, copy] = admission;
  Label label;
  judgement.reason = gate.tables->balancers.contains(source) ? detail::read_inbound(gate, datagram, label, in)
                                                             : Drop::untrusted_source;
  if (judgement.reason != Drop::none) return admission;

  const Packet& packet = in.packet;
  const Flow flow = packet.inbound_flow();
  judgement = decide(in);
  if (judgement.action == Action::bounce && label.evidence == Evidence::lookup) judgement.drop(Drop::no_owner);
  if (needs_checksum(judgement) && !detail::is_intact(&datagram[label_size], packet))
    judgement.drop(Drop::bad_checksum);
  if (judgement.again != Step::none) {
    label.attempt = static_cast<uint8_t>(judgement.again);
    copy = detail::relabelled(datagram, label);
  }
  if (judgement.action == Action::drop) return admission;
  if (judgement.action == Action::bounce) {
    label.leg = Leg::bounce;
    bytes = detail::relabelled(datagram, label);
    return admission;
  }

  notice = {flow, in.syn, judgement.notice};
  if (notice.kind == Notice::Kind::opened) notice.syn.isn = judgement.client_isn;
  if (judgement.replaced) {
    bytes = bytes_of(packet.destination, flow, judgement.segment);
  } else {
    bytes.assign(datagram.begin() + label_size, datagram.end());
    if (packet.timestamp_at != 0) detail::rewrite_word(bytes, packet, packet.echo_at(), judgement.echo);
  }
  return admission;
}

// The same for a host that needs no splice. `view_socket(flow)` gives what the kernel holds.
[[nodiscard]] Admission take_in(const GateView& gate, Ipv4 source, ByteView datagram, auto view_socket,
                                uint64_t now_us) {
  return take_in(gate, source, datagram, [&](const Inbound& in) {
    const bool is_here = in.calling == Calling::this_host;
    return judge(gate, is_here ? view_socket(in.packet.inbound_flow()) : SocketView{}, in, now_us);
  });
}

// Stamps a TCP segment in place. `sender` is the open socket that sent it, if one did.
[[nodiscard]] inline Departure let_out(const GateView& gate, const SocketView& sender, Bytes& bytes, uint64_t now_ms) {
  Packet packet;
  if (const Drop fault = parse(bytes.data(), bytes.data() + bytes.size(), packet); fault != Drop::none) return {fault};
  packet.called = called_at(gate.tables->service, packet.source);
  const Flow flow = packet.outbound_flow();
  const Release leaving = release(gate, sender, packet, hash_flow(gate.tables->key, flow), now_ms);
  const Notice notice{flow, {.isn = packet.ack - 1}, leaving.notice, leaving.ending};
  if (packet.timestamp_at == 0) return {Drop::none, notice};
  detail::rewrite_word(bytes, packet, packet.timestamp_at, leaving.timestamp);
  return {leaving.reason, notice};
}

// Zeroed tables, as the programs' map starts.
class GateMemory {
 public:
  explicit GateMemory(GateLayout layout)
      : layout_(layout),
        lines_(layout.size() / sizeof(Line)),
        room_(RetryQueue::size_for(layout.rows) / sizeof(Line) + 1),
        overflow_(Overflow::size_for(layout.rows) / sizeof(Line)) {}

  [[nodiscard]] GateView view() {
    return {reinterpret_cast<GateTables*>(lines_.data()), layout_, reinterpret_cast<RetryQueue*>(room_.data()),
            services_.data(), reinterpret_cast<Overflow*>(overflow_.data())};
  }

 private:
  struct alignas(GateTables) Line {
    uint8_t bytes[alignof(GateTables)];
  };

  GateLayout layout_;
  std::vector<Line> lines_;
  std::vector<Line> room_;
  std::vector<Line> overflow_;
  std::vector<ServiceTable> services_ = std::vector<ServiceTable>(1);
};

}  // namespace hover
