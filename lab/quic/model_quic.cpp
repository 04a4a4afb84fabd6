#include "lab/quic/model_quic.hpp"

#include "fleet/base/build_packet.hpp"
#include "packet/checksum.hpp"
#include "packet/udp/datagram.hpp"

namespace hover::lab {
namespace {

constexpr size_t body_size = 1 + 8 + 4 + 4 + 2;
constexpr size_t least_initial = 1200;

// Before a server has answered, it is the one that the client made up.
Bytes id_of(const ModelPacket& packet) {
  constexpr std::array<size_t, 3> lengths = {4, 8, 18};
  const uint64_t seed = remix(remix(packet.call) + (uint64_t{packet.server} << 16 | packet.id));
  Bytes id = encode(std::array{seed, remix(seed), remix(seed + 1)});
  id.resize(packet.server == 0 ? 8 : lengths.at(packet.server % lengths.size()));
  return id;
}

}  // namespace

std::optional<ModelPacket> ModelPacket::reply_from(uint32_t own) const {
  if (server != 0 && server != own) return std::nullopt;
  return ModelPacket{kind == QuicKind::handshake ? QuicKind::one_rtt : kind, call, own, serial};
}

Bytes ModelPacket::write(QuicSender sender) const {
  const Bytes own = id_of(*this);
  Bytes bytes;
  Writer writer(bytes);
  if (kind == QuicKind::one_rtt) {
    bytes.push_back(serial % 2 == 0 ? 0x40 : 0);  // Some clients clear the fixed bit.
    if (sender == QuicSender::client) writer.write(Tail{own});
  } else if (kind != QuicKind::invalid) {
    bytes = {static_cast<uint8_t>(kind == QuicKind::initial ? 0xc0 : 0xe0), 0, 0, 0, 1};
    // The client's own ID is empty, as Chromium's is.
    if (sender == QuicSender::server) bytes.push_back(0);
    bytes.push_back(own.size());
    writer.write(Tail{own});
    if (sender == QuicSender::client) bytes.push_back(0);
  }
  const bool is_padded = kind == QuicKind::initial && sender == QuicSender::client;
  bytes.resize(is_padded ? least_initial - body_size : bytes.size() + IdBytes::longest, static_cast<uint8_t>(serial));
  bytes.push_back(static_cast<uint8_t>(kind));
  writer.write(call);
  writer.write(std::array{server, serial});
  writer.write(id);
  return bytes;
}

std::optional<ModelPacket> ModelPacket::read(ByteView payload) {
  if (payload.size() < body_size) return std::nullopt;
  const ByteView body = payload.last(body_size);
  ModelPacket packet{static_cast<QuicKind>(body[0])};
  Reader reader(body.subspan(1));
  reader.read(packet.call);
  reader.read(packet.server);
  reader.read(packet.serial);
  reader.read(packet.id);
  return packet;
}

bool ModelClient::take(const ModelPacket& reply) {
  if (reply.call != next_.call || (next_.server != 0 && reply.server != next_.server)) return false;
  next_.server = reply.server;
  answered_ = std::max(answered_, reply.serial);
  if (next_.kind == QuicKind::initial) {
    next_.kind = QuicKind::handshake;
    next_.id = next_.call % 2;
  } else if (next_.kind == QuicKind::handshake && reply.kind == QuicKind::one_rtt) {
    next_.kind = QuicKind::one_rtt;
  }
  return true;
}

Bytes build_udp(const Address& source, uint16_t source_port, const Address& destination, uint16_t destination_port,
                ByteView payload) {
  const auto size = static_cast<uint16_t>(udp_header_size + payload.size());
  Bytes datagram = encode(std::array<uint16_t, 4>{source_port, destination_port, size, 0});
  datagram.insert(datagram.end(), payload.begin(), payload.end());
  const uint16_t sum =
      checksum(add_words(pseudo_header_sum(source, destination, protocol::udp, size), datagram.data(), size));
  store16(&datagram[udp_checksum_at], sum != 0 ? sum : UINT16_MAX);
  return build_ip(source, destination, protocol::udp, datagram);
}

}  // namespace hover::lab
