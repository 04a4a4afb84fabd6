// What reads a frame before the balancer's full parser does. None reads past its end, and XDP's short way accepts only
// what the full parser does, and reads it alike.
#include "bpf/balancer/hello_frames.hpp"
#include "bpf/balancer/usual_packet.hpp"
#include "daemon/balancer/host/plain_ip.hpp"
#include "fuzz/rig.hpp"
#include "packet/balancer/decide.hpp"
#include "packet/balancer/ecn.hpp"

namespace hover::fuzz {
namespace {

// Other services are one bit away from the default one, in the port or the address.
std::unique_ptr<Tables> make_tables() {
  auto tables = std::make_unique<Tables>();
  tables->service = config.service;
  for (const Address& address : {config.service.ipv4, config.service.ipv6}) {
    const Address next{address.head, address.tail ^ uint64_t{1} << 56};
    require(tables->doors.put(DoorTable::key_of(next, config.service.ports[0]), DoorTable::unnumbered));
    require(tables->doors.put(DoorTable::key_of(address, config.service.ports[0] ^ 1), DoorTable::unnumbered));
  }
  return tables;
}

void check_packet(FuzzedDataProvider& input) {
  const bool ipv4 = input.ConsumeBool();
  Bytes bytes = edited(build_segment(sample_segment(ipv4, input.ConsumeIntegral<uint8_t>() ^ tcp::ack)), input);
  if (bytes.empty()) return;
  const uint8_t* end = std::to_address(bytes.end());
  std::ignore = classify_forwarded(bytes);
  std::ignore = inherit_ecn(ecn_in(input.ConsumeIntegral<uint8_t>()), bytes.data(), end);

  static const auto tables = make_tables();
  UsualPacket usual;
  if (!usual.read(*tables, bytes.data(), end)) return;
  Arrival arrival;
  Packet& full = arrival.packet;
  Packet brief;
  require(parse(bytes.data(), end, full, Seek::except_in_syns) == Drop::none && arrival.recognise(*tables));
  require(parse_usual(bytes.data(), end, brief));
  const auto essence = [](const Packet& packet) {
    return std::tuple(packet.kind, packet.source, packet.destination, packet.source_port, packet.destination_port,
                      packet.seq, packet.ack, packet.flags, packet.length, packet.payload_at,
                      packet.opens() ? 0 : packet.timestamp_at);
  };
  require(essence(brief) == essence(full));
  require(usual.flow.hash(keys.flow, usual.called).bits == hash_flow(keys.flow, full.inbound_flow()).bits);
  require(usual.length == full.length && usual.opens() == full.opens());
  require(usual.numbers().seq == full.seq && usual.numbers().ack == full.ack);
  require(full.opens() || usual.timestamp_echo == full.timestamp_echo);
}

void check_hello(FuzzedDataProvider& input) {
  static const auto tables = std::make_unique<Tables>();
  const bool ipv4 = input.ConsumeBool();
  const Segment addresses = sample_segment(ipv4, 0);
  tables->self = {load32(addresses.destination.data())};
  const uint16_t port = input.PickValueInArray({bfd::one_hop_port, bfd::multihop_port});
  Bytes udp = encode(std::array<uint16_t, 4>{50'000, port, hello_size, 0});
  udp.resize(hello_size);
  Bytes sample = build_ip(addresses.source, addresses.destination, protocol::udp, udp, bfd::neighbours_ttl);
  sample.insert(sample.begin(), ethernet_size, 0);
  store16(&sample[12], ipv4 ? ethertype_ipv4 : ethertype_ipv6);

  const Bytes bytes = edited(sample, input);
  const struct {
    uintptr_t data, data_end;
  } context{reinterpret_cast<uintptr_t>(bytes.data()), reinterpret_cast<uintptr_t>(bytes.data()) + bytes.size()};
  const Frame frame(&context);
  // No router is trusted, so only a neighbour may be answered.
  if (is_ipv4_hello(frame, *tables)) require(bytes.size() >= answer_size<true> && bytes[22] == bfd::neighbours_ttl);
  if (is_ipv6_hello(frame)) require(bytes.size() >= answer_size<false> && bytes[21] == bfd::neighbours_ttl);
}

}  // namespace
}  // namespace hover::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? hover::fuzz::check_hello(input) : hover::fuzz::check_packet(input);
  return 0;
}
