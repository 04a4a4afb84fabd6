#include "balancer/outbox.hpp"

#include "balancer/departure.hpp"

namespace hover {

void Outbox::send(const Verdict& verdict, ByteView packet) {
  ++forwarded;
  std::vector<Bytes> datagrams = tables != nullptr ? split_for(*tables, verdict.label, packet) : std::vector<Bytes>();
  if (datagrams.empty()) std::ranges::copy(packet, &datagrams.emplace_back(label_size + packet.size())[label_size]);
  Packet parsed;
  const bool has_path = tables != nullptr && parse(packet.data(), packet.data() + packet.size(), parsed) == Drop::none;
  for (Bytes& bytes : datagrams) {
    uint8_t path = 0;
    if (has_path) {
      path = label_for_path(*tables, verdict.label, hash_flow(tables->key, parsed.inbound_flow()), bytes);
    } else {
      write_label(bytes.data(), verdict.label, packet[0] >> 4 == 4);
    }
    packets.push_back({verdict.next_hop, std::move(bytes), data_port, path});
  }
}

}  // namespace hover
