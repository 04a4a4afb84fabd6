#include "lab/bench/frames.hpp"

#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"

namespace hover::lab {
namespace {

constexpr std::array<uint8_t, 12> sack_option = {tcp_option::nop, tcp_option::nop, 5, 10, 0, 0, 1, 0, 0, 0, 2, 0};
constexpr std::array<uint8_t, 8> server_option = {0xb7, 6, 0, 0, 0, 0, tcp_option::nop, tcp_option::nop};

Bytes build_frame(Shape shape, uint8_t tcp_flags, bool names_server) {
  const Address address = shape.has(Shape::ipv6) ? bench_service().ipv6 : bench_service().ipv4;
  Segment segment{.source = address, .destination = address, .destination_port = service_port, .flags = tcp_flags};
  if (!shape.has(Shape::no_timestamp)) segment.timestamp = Segment::Timestamp{};
  if (shape.has(Shape::sack)) std::ranges::copy(sack_option, std::back_inserter(segment.options));
  if (names_server) std::ranges::copy(server_option, std::back_inserter(segment.options));
  if (!shape.has(Shape::no_payload)) segment.payload.resize(frame_size - ethernet_size - Draw::backend_at);

  Bytes frame = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, 0, 0};
  store16(&frame[12], shape.has(Shape::ipv6) ? ethertype_ipv6 : ethertype_ipv4);
  std::ranges::copy(build_segment(segment), std::back_inserter(frame));
  return frame;
}

}  // namespace

Service bench_service() { return {Address::of(service_address), *parse_address("2001:db8::1"), {service_port}}; }

// An IPv6 client has a /64 of its own in 2001:db8::/32.
Flow flow_of(const Draw& draw) {
  const Address ipv6{uint64_t{__builtin_bswap32(draw.client)} << 32 | 0xb80d'0120, remix(draw.client)};
  return {draw.shape.has(Shape::ipv6) ? ipv6 : Address::of({draw.client}), draw.port, service_port};
}

Frames::Frames(uint8_t tcp_flags, bool names_server) : names_server_(names_server) {
  for (uint8_t bits = 0; bits < Shape::count; ++bits) frames_.at(bits) = build_frame({bits}, tcp_flags, names_server);
}

Frames Frames::of_quic() {
  Frames frames(0);
  uint8_t* ip = &frames.frames_[0][ethernet_size];
  ip[9] = protocol::udp;
  store32(ip + 24, (frame_size - ethernet_size - 20) << 16);
  ip[28] = 0x40;
  return frames;
}

const Bytes& Frames::of(const Draw& draw) {
  Bytes& frame = frames_.at(draw.shape.bits);
  const Address client = flow_of(draw).client;
  uint8_t* tcp = &frame[ethernet_size + (client.is_ipv4() ? 20 : 40)];
  std::copy_n(client.data(), client.size(), tcp - size_t{2} * client.size());
  store16(tcp, draw.port);
  if (client.is_ipv4() && frame[ethernet_size + 9] == protocol::udp) return frame;
  store32(tcp + 4, draw.seq);
  if (!draw.shape.has(Shape::no_timestamp)) store32(tcp + 28, draw.echo);
  uint8_t* payload = tcp + size_t{4} * (tcp[12] >> 4);
  if (names_server_) store(payload - server_option.size() + 2, index_of(id_of(draw.backend)) + 1);
  if (!draw.shape.has(Shape::no_payload)) store32(payload, draw.backend.value);
  return frame;
}

}  // namespace hover::lab
