#include "balancer/paths/departure.hpp"

#include <algorithm>

#include "fleet/base/build_packet.hpp"

namespace hover {
namespace {

constexpr uint8_t urgent = 0x20;

// Zero if the segment's checksum is right.
uint16_t tcp_checksum(const Packet& packet, ByteView bytes) {
  const uint32_t size = bytes.size() - packet.transport_at;
  const uint32_t pseudo = pseudo_header_sum(packet.source, packet.destination, protocol::tcp, size);
  return checksum(add_words(pseudo, &bytes[packet.transport_at], size));
}

// Into a copy of the packet that has been cut short.
void write_length(const Packet& packet, std::span<uint8_t> copy) {
  if (!packet.destination.is_ipv4()) return store16(&copy[4], copy.size() - 40);
  store16(&copy[2], copy.size());
  store16(&copy[10], 0);
  store16(&copy[10], checksum(add_words(0, copy.data(), packet.transport_at)));
}

// The segment that carries `size` bytes of the packet's payload, from `offset` on.
Bytes piece_of(const Packet& packet, ByteView whole, uint32_t offset, uint32_t size) {
  Bytes datagram(label_size + packet.payload_at + size);
  const std::span piece = std::span(datagram).subspan(label_size);
  std::ranges::copy(whole.first(packet.payload_at), piece.begin());
  std::ranges::copy(whole.subspan(packet.payload_at + offset, size), &piece[packet.payload_at]);
  write_length(packet, piece);
  uint8_t* header = &piece[packet.transport_at];
  store32(header + 4, packet.seq + offset);
  if (offset != 0) header[13] &= ~tcp::cwr;
  if (packet.payload_at + offset + size != whole.size()) header[13] &= ~(tcp::fin | tcp::psh);
  if (packet.has(urgent)) {
    const uint32_t pointer = load16(header + 18);
    store16(header + 18, pointer - std::min(pointer, offset));
    if (pointer <= offset) header[13] &= ~urgent;
  }
  store16(header + 16, 0);
  store16(header + 16, tcp_checksum(packet, piece));
  return datagram;
}

// Zero if the ICMP message's checksum is right.
uint16_t icmp_checksum(const Packet& packet, ByteView bytes) {
  const ByteView message = bytes.subspan(packet.transport_at);
  const uint32_t pseudo =
      packet.destination.is_ipv4()
          ? 0
          : pseudo_header_sum(Address::from_ipv6(&bytes[8]), packet.destination, protocol::icmpv6, message.size());
  return checksum(add_words(pseudo, message.data(), message.size()));
}

// TCP reads only the first bytes of what an error quotes.
Bytes shortened_error(const Packet& packet, ByteView whole) {
  Bytes datagram(label_size + largest_small_packet);
  const std::span error = std::span(datagram).subspan(label_size);
  std::ranges::copy(whole.first(error.size()), error.begin());
  write_length(packet, error);
  store16(&error[packet.transport_at + 2], 0);
  store16(&error[packet.transport_at + 2], icmp_checksum(packet, error));
  return datagram;
}

}  // namespace

Verdict with_detour(Tables& tables, const Verdict& verdict, const Arrival& arrival) {
  return arrival.next_claimant == 0 ? with_detour(tables, verdict) : verdict;
}

Verdict with_detour(Tables& tables, Verdict verdict) {
  const Ipv4 relay{tables.paths.remedy(verdict.label.backend).relay.get()};
  if (!relay || verdict.label.leg != Leg::to_gate) return verdict;
  verdict.next_hop = relay;
  verdict.label.leg = Leg::detour;
  return verdict;
}

std::vector<Bytes> split_for(Tables& tables, const Label& label, ByteView packet) {
  const bool is_for_gate = label.leg == Leg::to_gate || label.leg == Leg::detour;
  if (!is_for_gate || !tables.paths.must_split(label.backend, packet.size())) return {};
  Packet parsed;
  if (parse(packet.data(), packet.data() + packet.size(), parsed) != Drop::none) return {};
  if (parsed.kind == PacketKind::too_big && parsed.transport_at <= largest_small_packet / 2 &&
      icmp_checksum(parsed, packet) == 0)
    return {shortened_error(parsed, packet)};
  if (parsed.kind != PacketKind::segment || parsed.has(tcp::syn) || parsed.has(tcp::rst) ||
      parsed.payload_at > largest_small_packet / 2) {
    return {};
  }
  if (tcp_checksum(parsed, packet) != 0) return {};  // The pieces' new checksums would hide the damage.
  const uint32_t room = largest_small_packet - parsed.payload_at;
  const uint32_t payload = packet.size() - parsed.payload_at;
  std::vector<Bytes> pieces;
  for (uint32_t offset = 0; offset < payload; offset += room)
    pieces.push_back(piece_of(parsed, packet, offset, std::min(room, payload - offset)));
  return pieces;
}

uint8_t label_for_path(Tables& tables, const Label& label, FlowHash hash, std::span<uint8_t> datagram) {
  write_label(datagram.data(), label, datagram[label_size] >> 4 == 4);
  const uint32_t path = tables.paths.path_for(label.backend, hash);
  tables.paths.depart(label, path, datagram.size() - label_size, datagram.data());
  return path;
}

}  // namespace hover
