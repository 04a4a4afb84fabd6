#include "fleet/base/build_packet.hpp"

#include "packet/checksum.hpp"

namespace hover {

Bytes build_ip(const Address& source, const Address& destination, uint8_t protocol, ByteView payload,
               uint8_t hop_limit) {
  const uint32_t header_size = source.is_ipv4() ? 20 : 40;
  Bytes packet(header_size + payload.size());
  uint8_t* header = packet.data();
  std::copy_n(source.data(), source.size(), header + header_size - size_t{2} * source.size());
  std::copy_n(destination.data(), source.size(), header + header_size - source.size());
  std::ranges::copy(payload, header + header_size);
  if (source.is_ipv4()) {
    header[0] = 0x45;
    store16(header + 2, packet.size());
    store16(header + 6, 0x4000);
    header[8] = hop_limit;
    header[9] = protocol;
    seal_ipv4_header(header, header_size);
  } else {
    header[0] = 0x60;
    store16(header + 4, payload.size());
    header[6] = protocol;
    header[7] = hop_limit;
  }
  return packet;
}

uint32_t pseudo_header_sum(const Address& source, const Address& destination, uint8_t protocol, uint32_t size) {
  return add_words(add_words(protocol + size, source.data(), source.size()), destination.data(), destination.size());
}

Bytes build_segment(const Segment& segment) {
  Bytes bytes(20);
  if (segment.timestamp) {
    Writer writer(bytes);
    writer.write(std::array<uint8_t, 4>{tcp_option::nop, tcp_option::nop, tcp_option::timestamp, 10});
    writer.write(*segment.timestamp);
  }
  std::ranges::copy(segment.options, std::back_inserter(bytes));
  bytes.resize((bytes.size() + 3) / 4 * 4);
  const size_t header_size = bytes.size();
  std::ranges::copy(segment.payload, std::back_inserter(bytes));

  uint8_t* header = bytes.data();
  store16(header, segment.source_port);
  store16(header + 2, segment.destination_port);
  store32(header + 4, segment.seq);
  store32(header + 8, segment.ack);
  header[12] = header_size / 4 << 4;
  header[13] = segment.flags;
  store16(header + 14, segment.window);
  const uint32_t pseudo = pseudo_header_sum(segment.source, segment.destination, protocol::tcp, bytes.size());
  store16(header + 16, checksum(add_words(pseudo, header, bytes.size())));
  return build_ip(segment.source, segment.destination, protocol::tcp, bytes);
}

Segment from_client(const Service& service, const Flow& flow, uint32_t seq, uint8_t flags) {
  return {.source = flow.client,
          .destination = service.address_for(flow),
          .source_port = flow.client_port,
          .destination_port = flow.service_port,
          .seq = seq,
          .flags = flags};
}

Segment to_client(const Service& service, const Flow& flow, uint32_t seq, uint8_t flags) {
  Segment segment = from_client(service, flow, seq, flags);
  std::swap(segment.source, segment.destination);
  std::swap(segment.source_port, segment.destination_port);
  return segment;
}

}  // namespace hover
