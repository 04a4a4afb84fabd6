#include "lab/check/marks.hpp"

#include <array>

#include "fleet/base/text.hpp"
#include "lab/fleet/layout.hpp"
#include "packet/checksum.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t fake_block = ipv4(198, 18, 0, 0);
constexpr uint32_t fake_block_size = 1U << 17U;
constexpr std::string_view fake_prefix6 = "2001:db8:ffff::";

// Where the DSCP is in an IP header's first 16 bits.
constexpr uint32_t dscp_mask = 0x3f;
uint32_t dscp_shift(const Packet& packet) { return packet.source.is_ipv4() ? 2 : 6; }

const MarkOffsets& marks_of(const Packet& packet) { return packet.source.is_ipv4() ? marks4 : marks6; }

Address address4(uint32_t number) {
  std::array<uint8_t, 4> bytes{};
  store32(bytes.data(), number);
  return Address::from_ipv4(bytes.data());
}

Address with_tail(Address prefix, uint32_t tail) {
  prefix.tail |= uint64_t{__builtin_bswap32(tail)} << 32U;
  return prefix;
}

}  // namespace

void mark_owner(uint8_t* bytes, const Packet& packet, uint32_t backend) {
  bytes[marks_of(packet).hops] = backend >> 16U;
  store16(bytes + marks_of(packet).host, backend);
  if (packet.source.is_ipv4()) seal_ipv4_header(bytes, packet.transport_at);
}

uint32_t take_marked_sender(uint8_t* bytes) {
  const bool ipv4 = bytes[0] >> 4 == 4;
  const MarkOffsets at = ipv4 ? marks4 : marks6;
  if (ipv4) seal_ipv4_header(bytes, 20);
  return 10U << 24 | bytes[at.hops] << 16 | load16(bytes + at.host);
}

void mark_try(uint8_t* bytes, const Packet& packet, uint32_t earlier_tries) {
  const uint32_t shift = dscp_shift(packet);
  store16(bytes, (load16(bytes) & ~(dscp_mask << shift)) | std::min(earlier_tries, dscp_mask) << shift);
  if (packet.source.is_ipv4()) seal_ipv4_header(bytes, packet.transport_at);
}

uint32_t marked_try(const uint8_t* bytes, const Packet& packet) {
  return load16(bytes) >> dscp_shift(packet) & dscp_mask;
}

Bytes build_probe(uint32_t balancer, uint32_t serial) {
  constexpr uint32_t header_size = 20;
  constexpr uint32_t checksum_at = header_size + 16;
  Bytes probe = build_segment({.source = fake_address(false, serial),
                               .destination = service_address(false),
                               .source_port = 1,
                               .destination_port = vip_port,
                               .seq = balancer,
                               .flags = tcp::syn});
  probe[checksum_at] ^= 1U;
  probe[marks4.hops] = probe_hops;
  seal_ipv4_header(probe.data(), header_size);
  return probe;
}

bool is_probe(const uint8_t* bytes, const Packet& packet) {
  return bytes[marks_of(packet).hops] == probe_hops && !client_tail(packet.source);
}

Address fake_address(bool ipv6, uint32_t tail) {
  static const Address prefix = parse_address(fake_prefix6).value();
  return ipv6 ? with_tail(prefix, tail) : address4(fake_block + tail % fake_block_size);
}

Address client_address(FlowId flow) {
  static const Address prefix = parse_address(client_prefix6).value();
  return is_ipv6(flow) ? with_tail(prefix, address_tail_of(flow)) : address4(address_tail_of(flow));
}

Address service_address(bool ipv6, int service) {
  static const Address prefix = parse_address(service_prefix6).value();
  static const Address address6 = parse_address(vip6).value();
  if (service != 0) return ipv6 ? with_tail(prefix, service_block + service) : address4(service_block + service);
  return ipv6 ? address6 : address4(vip4);
}

bool is_in_vip_block(const Address& address) {
  if ((load32(address.data() + address.size() - 4) & service_block_mask) == service_block) return true;
  const Address first = service_address(!address.is_ipv4());
  return std::equal(address.data(), address.data() + address.size() - 1, first.data());
}

std::optional<uint32_t> client_tail(const Address& address) {
  static const Address prefix = parse_address(client_prefix6).value();
  const uint32_t tail = load32(address.data() + address.size() - 4);
  const bool ours =
      router_of_client(tail) < max_lab_routers && (address.is_ipv4() || address == with_tail(prefix, tail));
  return ours ? std::optional(tail) : std::nullopt;
}

std::optional<FlowId> id_of(const Flow& flow) {
  const auto tail = client_tail(flow.client);
  if (!tail) return std::nullopt;
  return flow_id(!flow.client.is_ipv4(), *tail, flow.client_port);
}

}  // namespace hover::lab
