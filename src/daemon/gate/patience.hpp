// Release 0.4.0 gave a stamped socket a clock in microseconds. On that clock Linux 6.12 takes a patience of over 35.8
// minutes to have run out, and ends the connection at its second timeout. So such a socket's TCP_USER_TIMEOUT is set to
// the most that the kernel can count.
#pragma once

#include <thread>

#include "os/bpf.hpp"

namespace hover {

class PatienceLimit {
 public:
  PatienceLimit();

  // Applies it in this network namespace. Returns whether any socket has such a clock.
  [[nodiscard]] bool apply() const;

 private:
  BpfObject object_;
};

// A server may set its patience at any time, so the thread applies the limit until the last of those sockets has gone.
// There is none on a kernel that needs no limit.
[[nodiscard]] std::jthread keep_limiting_patience();

}  // namespace hover
