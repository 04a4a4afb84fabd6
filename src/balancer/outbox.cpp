#include "balancer/outbox.hpp"

#include "balancer/paths/departure.hpp"

namespace hover {

void Outbox::send(const Verdict& verdict, ByteView packet) {
  ++forwarded;
  const Verdict way = tables != nullptr ? with_detour(*tables, verdict) : verdict;
  std::vector<Bytes> datagrams = tables != nullptr ? split_for(*tables, way.label, packet) : std::vector<Bytes>();
  if (datagrams.empty()) std::ranges::copy(packet, &datagrams.emplace_back(label_size + packet.size())[label_size]);
  Packet parsed;
  const uint8_t* end = packet.data() + packet.size();
  const bool is_tcp = tables != nullptr && parse(packet.data(), end, parsed) == Drop::none;
  if (is_tcp) parsed.called = tables->called_at(parsed.destination);
  const bool has_path =
      is_tcp || (tables != nullptr && read_udp(*tables, packet.data(), end, parsed) != UdpUse::unserved);
  for (Bytes& bytes : datagrams) {
    uint8_t path = 0;
    if (has_path) {
      path = label_for_path(*tables, way.label, hash_flow(tables->key, parsed.inbound_flow()), bytes);
    } else {
      write_label(bytes.data(), way.label, packet[0] >> 4 == 4);
    }
    packets.push_back({way.next_hop, std::move(bytes), data_port, path});
  }
}

}  // namespace hover
