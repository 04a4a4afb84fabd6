#pragma once

#include <map>

#include "fleet/base/codec.hpp"
#include "os/sockets/udp.hpp"

namespace hover::lab {

// One end of the link between a router and its crowds of light clients. Both are on the fabric's loopback, where a
// datagram carries hundreds of IP packets back to back, so a packet costs no system call.
class LightLink {
 public:
  static constexpr int router_end = -1;  // Every other end is numbered like its crowd's worker.

  LightLink(uint32_t router_address, int end);

  void add(int to, ByteView packet);
  void flush();

  // The packets of one datagram, valid until the next call. Empty if none waits.
  [[nodiscard]] const std::vector<std::span<uint8_t>>& receive();
  [[nodiscard]] bool has_heard(int end) const { return unsent_.contains(end); }
  [[nodiscard]] uint32_t drops() const { return socket_.drops(); }

 private:
  void send(int to, Bytes& packets);

  uint32_t address_;
  UdpSocket socket_;
  std::map<int, Bytes> unsent_;
  Bytes buffer_;
  std::vector<std::span<uint8_t>> received_;
};

}  // namespace hover::lab
