// Choosing packets inside the kernel, so that the others cost next to nothing.
#pragma once

#include <functional>
#include <string>

#include "fleet/base/codec.hpp"
#include "fleet/base/time.hpp"
#include "os/files.hpp"

namespace hover::lab {

// Copies of those IPv4 packets that enter this namespace, on any device but one, and match a pcap-filter expression.
class Capture {
 public:
  struct SocketEntry {
    Instant at;
    ByteView bytes;  // From the IP header.
  };

  Capture(const std::string& expression, unsigned ignored_device);

  // Waits up to `timeout` for some packets. Returns whether there were any.
  bool read(Duration timeout, const std::function<void(const SocketEntry&)>& visit);

  // How many matching packets found the ring full since the last call.
  [[nodiscard]] uint64_t take_missed() const;

 private:
  Fd socket_;
  Mapping ring_;
  size_t next_block_ = 0;
};

}  // namespace hover::lab
