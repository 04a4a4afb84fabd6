#pragma once

#include "fleet/channel.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {

// Phones' packets that the control thread is sending on, labelled and addressed to data ports, and its count of those
// that it dropped instead.
struct Outbox {
  void send(const Verdict& verdict, ByteView packet) {
    Bytes bytes(label_size + packet.size());
    write_label(bytes.data(), verdict.label, packet[0] >> 4 == 4);
    std::ranges::copy(packet, &bytes[label_size]);
    packets.push_back({verdict.next_hop, std::move(bytes), data_port});
    ++forwarded;
  }

  std::vector<Datagram> packets;
  uint64_t forwarded = 0;
  DropCounts drops;
};

}  // namespace hover
