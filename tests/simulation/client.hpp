#pragma once

#include "simulation/tcp_socket.hpp"
#include "simulation/world.hpp"

namespace hover::sim {

// One port of a carrier's NAT, and the clients that use it in turn: each calls, chats, falls silent, and then closes,
// resets or just vanishes. The next has the same 5-tuple half of the time.
class Client {
 public:
  using Uplink = std::function<void(const Segment& segment)>;

  // Each has ports of its own, so that a port tells whose a packet is.
  static constexpr uint16_t ports_each = 1000;

  Client(World& world, uint16_t own_port, Uplink uplink);
  Client(const Client&) = delete;

  void dial();
  void receive(ByteView packet);

  // The final check: it says one more thing, and is done when that is answered.
  void say_goodbye();
  [[nodiscard]] bool is_done() const { return !socket_ || (owed_ == 0 && !socket_->is_closing()); }
  [[nodiscard]] bool is_retrying() const { return socket_ && socket_->due() != Instant::max(); }
  // For how long what it has sent has gone unacknowledged.
  [[nodiscard]] Duration waited() const { return is_retrying() ? world_.time.now() - waits_since_ : Duration{}; }
  [[nodiscard]] Tag tag() const { return tag_; }
  [[nodiscard]] Flow flow() const {
    return {header_.source, header_.source_port, header_.destination_port, called_at(header_.destination)};
  }

 private:
  // What something on the path starts to do to timestamps, some time into a call.
  enum class Meddling : uint8_t { none, strip, shift_echo };

  void after(Duration delay, Action action);
  void act();
  void say(uint32_t bytes);
  void start_meddling();
  void follow_socket();
  void flush();
  void retransmit();
  void hang_up();

  World& world_;
  uint16_t own_port_;
  Uplink uplink_;
  Segment header_;
  std::optional<TcpSocket> socket_;
  Tag tag_ = 0;
  uint32_t owed_ = 0;  // Bytes that the server has yet to answer.
  uint32_t acked_ = 0;
  Instant timer_at_;
  Instant spoke_at_;
  Instant waits_since_;
  Meddling meddling_ = Meddling::none;
  uint32_t echo_shift_ = 0;
  bool waits_ = false;
  bool connected_ = false;
  bool answered_ = false;
  bool vanished_ = false;
  bool leaving_ = false;
};

}  // namespace hover::sim
