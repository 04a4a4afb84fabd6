#pragma once

#include "fleet/channel/channel.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {

// Clients' packets that the control thread is sending on, labelled and addressed to data ports, and its count of those
// that it dropped instead.
struct Outbox {
  void send(const Verdict& verdict, ByteView packet);

  Tables* tables = nullptr;  // Without them, packets are only labelled.
  std::vector<Datagram> packets;
  uint64_t forwarded = 0;
  DropCounts drops;
};

}  // namespace hover
