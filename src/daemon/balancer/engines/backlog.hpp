#pragma once

#include "os/sockets/udp.hpp"

namespace hover {

// Tells whether packets come faster than a thread passes them on.
class Backlog {
 public:
  // Call after each read of `socket`, with the number of datagrams that it gave.
  void note_batch(const UdpSocket& socket, size_t count) {
    stands_ = count == batch_size && socket.queue_share() > tolerable_queue_share;
  }

  // The same for a queue of `capacity` packets that cannot be measured. It is taken to hold what has been read since
  // it was last empty.
  void note_batch(size_t capacity, size_t count) {
    read_since_empty_ = count == batch_size ? read_since_empty_ + count : 0;
    stands_ = static_cast<double>(read_since_empty_) > tolerable_queue_share * static_cast<double>(capacity);
  }

  [[nodiscard]] bool stands() const { return stands_; }

 private:
  static constexpr double tolerable_queue_share = 0.25;

  size_t read_since_empty_ = 0;
  bool stands_ = false;
};

}  // namespace hover
