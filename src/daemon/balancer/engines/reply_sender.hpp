#pragma once

#include <vector>

#include "os/fd.hpp"
#include "os/sockets/udp.hpp"
#include "packet/balancer/decide.hpp"

namespace hover {

// Sends gates' replies on as a gate would: in UDP to a router if the fleet names any, and otherwise as plain IP by the
// host's routes. For one thread. The bytes are borrowed until flush().
class ReplySender {
 public:
  ReplySender(Ipv4 address, std::vector<Ipv4> routers);

  void add(const Arrival& reply, ByteView bytes);
  // Sends the balancer's own probes at once. One that the kernel refuses is lost like any other.
  void send_probes(const std::vector<Bytes>& probes);

  // Returns how many the kernel has refused since the last call. Without CAP_NET_RAW that is all plain ones, so the
  // gates' probes fail here and they choose other relays.
  uint64_t flush();

 private:
  std::vector<Ipv4> routers_;
  UdpSocket socket_;
  SendBatch batch_{socket_};
  Fd ipv4_;
  Fd ipv6_;
  uint64_t refused_ = 0;
};

}  // namespace hover
