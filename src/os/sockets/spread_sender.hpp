#pragma once

#include <deque>

#include "os/sockets/udp.hpp"

namespace hover {

// Sends datagrams from several source ports, each flow's always from the same one. The receiver's network card and
// threads then share the load, and each flow stays in order. For one thread. The bytes are borrowed until flush().
class SpreadSender {
 public:
  SpreadSender(Ipv4 address, uint16_t to_port) : to_port_(to_port) {
    while (ports_.size() < port_count) ports_.emplace_back(address, 0, UdpSocket::Sharing::alone);
  }

  // Sends from `count` ports in a row, which other threads may use too.
  SpreadSender(Ipv4 address, uint16_t to_port, uint16_t first_port, size_t count) : to_port_(to_port) {
    while (ports_.size() < count)
      ports_.emplace_back(address, first_port + ports_.size(), UdpSocket::Sharing::between_threads);
  }

  // `flow_bits` are any evenly spread bits of the flow's hash.
  void add(Ipv4 to, uint64_t flow_bits, ByteView bytes) {
    ports_[flow_bits % ports_.size()].batch.add(to, to_port_, bytes);
  }

  void add(const Datagram& datagram) {
    ports_[datagram.path % ports_.size()].batch.add(datagram.to, datagram.port, datagram.bytes);
  }

  // Returns how many datagrams the kernel has refused since the last call.
  uint64_t flush() {
    uint64_t refused = 0;
    for (Port& port : ports_) {
      port.batch.flush();
      refused += port.batch.take_failures();
    }
    return refused;
  }

 private:
  static constexpr size_t port_count = 8;  // Each costs a system call in each batch.

  struct Port {
    Port(Ipv4 address, uint16_t port, UdpSocket::Sharing sharing) : socket(address, port, sharing) {}

    UdpSocket socket;
    SendBatch batch{socket};
  };

  uint16_t to_port_;
  std::deque<Port> ports_;
};

}  // namespace hover
