#pragma once

#include <linux/if_packet.h>

#include <functional>

#include "fleet/base/codec.hpp"
#include "lab/bench/whole_path/card.hpp"
#include "lab/bench/whole_path/chat_server.hpp"
#include "packet/hash.hpp"
#include "packet/tunnel.hpp"

namespace hover::lab {

// Clients with no kernel, half of them IPv6. They write frames into a veth, and read the replies' headers from the
// card's ring. A reply that is out of order, a reset, or a gate's reply with no stamp throws Error.
class ScriptedClients {
 public:
  using Id = uint32_t;
  using Request = ChatServer::Request;

  static constexpr uint32_t segment_size = 1388;

  // `device` is in the caller's namespace. `stamp_key` is the gate's, if there is one.
  ScriptedClients(const std::string& device, SentFrames& replies, bool tunnelled, std::optional<FlowKey> stamp_key);

  // Connects so many clients, and returns the first. The others follow it.
  Id call(uint32_t count);
  Id call_by_quic(uint32_t count);  // These can only ask for an echo.

  // These queue frames, and settle() waits for their answers.
  void say(Id id, Request request);
  void hang_up(Id id);
  void fake(uint8_t flags);  // A SYN draws a SYN-ACK, and an ACK a gate's bounce.
  void upload(Id id, uint32_t segments);
  void relay(ByteView balancers_datagram);

  void flush();
  void take_replies();
  void await(const std::function<bool()>& done);
  void settle();

  [[nodiscard]] bool is_waiting(Id id) const { return clients_[id].awaited != 0; }
  [[nodiscard]] bool has_queued() const { return queued_ != 0; }
  [[nodiscard]] uint32_t room_in_segments(Id id) const;

 private:
  static constexpr size_t most_queued = 192;

  enum class State : uint8_t { idle, calling, faking, open, closing, quic };
  struct Client {
    State state = State::idle;
    uint8_t scale = 0;
    uint32_t sent = 0, acked = 0, window = 0, received = 0, echo = 0, awaited = 0;
  };

  Id add(State state);
  uint8_t* new_frame(uint32_t size, bool ipv4);
  uint8_t* new_packet(Id id, uint8_t protocol, uint32_t size, const Label& label);
  void emit(Id id, uint8_t flags, uint32_t payload = 0, Request request = Request::nothing);
  void emit_quic(Id id, bool opens);
  void take(const SentFrame& reply);
  void take_syn_ack(Id id, const SentFrame& reply);
  void take_segment(Id id, const SentFrame& reply);

  SentFrames& replies_;
  bool tunnelled_;
  std::optional<FlowKey> stamp_key_;
  Fd raw_;
  sockaddr_ll far_end_{};
  std::vector<Client> clients_;
  std::array<Bytes, most_queued> frames_;
  size_t queued_ = 0;
  uint32_t taken_ = 0;
  uint32_t pending_ = 0;  // Answers that are due, not counting bounces.
  uint32_t strays_ = 0;
  uint32_t clock_ms_ = 1;
};

}  // namespace hover::lab
