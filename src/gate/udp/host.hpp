#pragma once

#include "packet/gate/udp/table.hpp"

namespace hover {

// The part of a Host that carries UDP.
class UdpHost {
 public:
  virtual ~UdpHost() = default;

  // `first` is null until some process has called make_rows().
  [[nodiscard]] virtual UdpRows rows() = 0;
  // It may fail, for want of memory.
  virtual void make_rows() = 0;
  // Whether a socket would get a new client's datagram.
  [[nodiscard]] virtual bool listens(const Address& service, uint16_t port) = 0;
};

}  // namespace hover
