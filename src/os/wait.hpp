// What an event loop sleeps on.
#pragma once

#include <array>
#include <initializer_list>
#include <mutex>
#include <optional>

#include "fleet/base/time.hpp"
#include "os/fd.hpp"

namespace hover {

// Counts the time that the host is suspended too, so a sleep looks like the pause that it is.
[[nodiscard]] Instant now();

// Sleeps until one of up to 8 descriptors is readable, or for `timeout`. Bit i of the result: the i-th is readable.
// Negative descriptors are ignored, and the timeout is rounded up to whole milliseconds.
unsigned wait_readable(std::initializer_list<int> fds, Duration timeout);

// Lets one thread wake another.
class Doorbell {
 public:
  Doorbell();
  void ring() const;
  void clear() const;
  [[nodiscard]] int fd() const { return fd_.get(); }

 private:
  Fd fd_;
};

// Turns SIGTERM, SIGINT and SIGHUP into events. Make it before any thread, so that they all inherit the mask.
class Signals {
 public:
  enum class Request : uint8_t { stop, reload };

  Signals();
  [[nodiscard]] std::optional<Request> take() const;
  [[nodiscard]] int fd() const { return fd_.get(); }

 private:
  Fd fd_;
};

}  // namespace hover
