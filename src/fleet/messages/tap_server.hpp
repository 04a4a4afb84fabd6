#pragma once

#include <map>

#include "fleet/channel/channel.hpp"
#include "packet/tap.hpp"

namespace hover {

// A balancer's or a gate's end of fleet/messages/tap_messages.hpp. It captures for one stream at a time, and stops by
// itself when the orders do. Not thread-safe.
class TapServer {
 public:
  using Summarise = std::function<Bytes()>;

  explicit TapServer(Channel& channel) : channel_(channel) {}

  // Until this is called, orders are ignored. Only a balancer has a summary.
  void connect(Tap& tap, Summarise summarise = [] { return Bytes(); });

  // It ignores an order unless one of `keys` has signed its permit.
  void handle(const Received& message, const TapOrder& order, std::span<const VerifyingKey> keys);
  // Empties the tap. `wall_clock_offset` turns an Instant into the time since 1970. Returns when to call it next, at
  // the latest.
  Instant tick(Instant now, Duration wall_clock_offset);

 private:
  struct Stream {
    Ipv4 reader;
    Flow flow;
    Signed<TapPermit> permit;
    TapReport::State state = TapReport::State::open;
    uint64_t lost = 0;
    uint64_t received = 0;
    Bytes waiting;  // What follows the bytes that have been received.
    Instant ordered_at;
    Instant reported_at;
  };

  [[nodiscard]] bool is_capturing() const { return capturing_ != nullptr; }
  void open(Stream& stream);
  void empty_tap();
  void shut_tap();
  void report(uint64_t id, Stream& stream, size_t most);

  Channel& channel_;
  Tap* tap_ = nullptr;
  Summarise summarise_;
  std::map<uint64_t, Stream> streams_;
  Stream* capturing_ = nullptr;
  uint64_t lost_before_ = 0;
  Instant ticked_at_;
  Duration clock_offset_{};
};

}  // namespace hover
