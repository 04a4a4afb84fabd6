#pragma once

#include <sys/uio.h>

#include <ctime>

#include "fleet/base/time.hpp"

namespace hover {

// Empties a message that is about to be sent, once its time has run out.
//
// A thread can be paused between a look at the clock and its system call. But it handles its signals before it goes on,
// so a timer's signal can take the message away first. Make it on the thread that sends, and look at the clock after
// that.
class Fuse {
 public:
  Fuse(iovec& message, Instant until);
  Fuse(const Fuse&) = delete;
  ~Fuse();

 private:
  timer_t timer_{};
};

}  // namespace hover
