#pragma once

#include <utility>

#include "fleet/base/time.hpp"
#include "os/sockets/udp.hpp"

namespace hover {

// Linux doubles a socket's buffer, and charges no datagram less than 512 bytes of it.
constexpr size_t most_queued_datagrams = 2 * socket_buffer_bytes / 512;

// Bounds how long the packets that are read from a kernel's queue have waited in it. They came after it was last
// empty, and after any time since which it has given as many as it can hold.
class QueueAge {
 public:
  QueueAge(size_t capacity, Duration longest_wait, Instant now)
      : capacity_(capacity), longest_wait_(longest_wait), came_after_(now), marked_at_(now) {}

  // Call after each read, which began after `began` and gave `count` packets. Returns whether they may have waited
  // for longer than `longest_wait`.
  [[nodiscard]] bool are_stale(size_t count, Instant began, Instant now) {
    const bool stale = now - came_after_ > longest_wait_;
    read_since_mark_ += count;
    if (count < batch_size || read_since_mark_ >= capacity_ + batch_size) {
      came_after_ = count < batch_size ? began : marked_at_;
      marked_at_ = now;
      read_since_mark_ = 0;
    }
    return stale;
  }

 private:
  size_t capacity_;
  Duration longest_wait_;
  size_t read_since_mark_ = 0;
  Instant came_after_;
  Instant marked_at_;
};

// The same, but only for what has waited because the reader stood still. A reader that is merely behind has none.
class PauseWatch {
 public:
  PauseWatch(size_t capacity, Duration longest_pause, Instant now)
      : age_(capacity, longest_pause, now), longest_pause_(longest_pause), read_at_(now) {}

  [[nodiscard]] bool are_stale(size_t count, Instant began, Instant now) {
    const bool has_paused = now - std::exchange(read_at_, now) > longest_pause_;
    return are_stale_ = age_.are_stale(count, began, now) && (has_paused || are_stale_);
  }

 private:
  QueueAge age_;
  Duration longest_pause_;
  Instant read_at_;
  bool are_stale_ = false;
};

}  // namespace hover
