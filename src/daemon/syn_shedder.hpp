#pragma once

#include <vector>

#include "fleet/crypto.hpp"
#include "os/udp.hpp"
#include "packet/hash.hpp"
#include "packet/parse.hpp"

namespace hover {

// Chooses what a thread loses when packets come faster than it can pass them on. Left alone, its socket would overflow
// and lose live connections' packets as readily as a flood's. So while a backlog stands, a SYN passes only when it is
// sent again: a phone does that within a second, and a flood of fake flows does not.
class SynShedder {
 public:
  // Call after each read of `socket`, with the number of datagrams that it gave.
  void note_batch(const UdpSocket& socket, size_t count) {
    behind_ = count == batch_size && socket.queue_share() > tolerable_queue_share;
  }

  // The same for a queue of `capacity` packets that cannot be measured. It is taken to hold what has been read since
  // it was last empty.
  void note_batch(size_t capacity, size_t count) {
    read_since_empty_ = count == batch_size ? read_since_empty_ + count : 0;
    behind_ = static_cast<double>(read_since_empty_) > tolerable_queue_share * static_cast<double>(capacity);
  }

  // Whether to drop the packet that starts `packet_at` bytes into `datagram`.
  [[nodiscard]] bool sheds(ByteView datagram, size_t packet_at) {
    Packet packet;
    if (!behind_ || datagram.size() < packet_at) return false;
    if (parse(datagram.data() + packet_at, datagram.data() + datagram.size(), packet) != Drop::none) return false;
    if (!packet.opens()) return false;
    seen_.resize(slots);  // Most threads never need it.
    const FlowHash hash{remix(hash_flow(key_, packet.inbound_flow()).bits + packet.seq)};
    const auto tag = static_cast<uint16_t>(hash.low() | 1);
    return std::exchange(seen_[scale(hash.high(), slots)], tag) != tag;
  }

 private:
  static constexpr double tolerable_queue_share = 0.25;
  static constexpr uint32_t slots = 1 << 20;

  FlowKey key_{random_seed(), random_seed()};
  std::vector<uint16_t> seen_;
  size_t read_since_empty_ = 0;
  bool behind_ = false;
};

}  // namespace hover
