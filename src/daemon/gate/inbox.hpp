// One of a gate's two ports, which skips the lookups that nobody is waiting for any more.
#pragma once

#include "daemon/queue_age.hpp"
#include "os/wait.hpp"

namespace hover {

// A balancer gives a lookup up after 0.6 to 2 s. A gate that is short of CPU can have ten seconds of them in its queue.
// If it answered those in order, every answer would come too late, and the clients' retries would keep the queue full.
// So a gate that has fallen behind skips to the newest. Polls and changes are never skipped.
class GateInbox {
 public:
  GateInbox(Ipv4 address, uint16_t port) : address_(address), socket_(address, port) {}

  // Calls `take(batch, index)` for each datagram that is waiting, up to a turn's worth. A backlog is skipped whole,
  // since a starved gate's loop turns only a few times a second. Call it in every turn: it dates the queue by when that
  // was last empty.
  void receive(auto take) {
    for (size_t read = 0, most = datagrams_per_turn; read < most; read += batch_size) {
      const Instant began = now();
      const size_t count = batch_.receive(socket_);
      const bool is_behind = age_.are_stale(count, began, now()) && count == batch_size;
      for (size_t i = 0; i < count; ++i) {
        if (is_behind && lane_of(batch_.bytes(i), address_) == Lane::queries) {
          ++skipped_;
        } else {
          take(batch_, i);
        }
      }
      if (count < batch_size) return;
      most = is_behind ? most_queued_datagrams : datagrams_per_turn;
    }
  }

  [[nodiscard]] const UdpSocket& socket() const { return socket_; }
  [[nodiscard]] int fd() const { return socket_.fd(); }
  [[nodiscard]] uint64_t skipped() const { return skipped_; }

 private:
  static constexpr Duration longest_wait = 1s;

  // These take about as long as a busy heir's tick, which a gate that is short of CPU has in every turn.
  static constexpr size_t datagrams_per_turn = 16 * batch_size;

  Ipv4 address_;
  UdpSocket socket_;
  ReceiveBatch batch_;
  QueueAge age_{most_queued_datagrams, longest_wait, now()};
  uint64_t skipped_ = 0;
};

}  // namespace hover
