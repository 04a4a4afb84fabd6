#pragma once

#include <span>
#include <vector>

#include "fleet/codec.hpp"
#include "packet/address.hpp"

namespace hover {

// What the kernel would hand a flow's next packet to.
enum class SocketState : uint8_t {
  none,
  listening,  // Only a listener. That is also all there is of a handshake by SYN cookie.
  handshake,
  open,  // Established, or closing with something left to say.
  time_wait,
};

// What a socket's sequence numbers do not tell.
struct SocketFacts {
  SocketState state = SocketState::none;
  bool sent_fin = false;
  bool received_fin = false;
  bool awaits_window = false;
  uint8_t orphan_backoffs = 0;  // If the server has closed it: how often its retransmission timeout has doubled.
  uint32_t unacknowledged = 0;  // Of what it has sent.
};

// The backend's own TCP, as far as a gate can ask about it and act on it.
class Host {
 public:
  virtual ~Host() = default;

  [[nodiscard]] virtual SocketState socket_state(const Flow& flow) = 0;

  // The states of many flows. That takes long, so a host may hand the gate packets before it returns, and an answer
  // may be out of date by then.
  [[nodiscard]] virtual std::vector<SocketState> survey(std::span<const Flow> flows) {
    std::vector<SocketState> states;
    for (const Flow& flow : flows) states.push_back(socket_state(flow));
    return states;
  }

  // One flow's state and more, at a higher cost than socket_state().
  [[nodiscard]] virtual SocketFacts socket_facts(const Flow& flow) { return {socket_state(flow)}; }

  // Every flow of the service whose state is `open`, and perhaps those in a `handshake`.
  [[nodiscard]] virtual std::vector<Flow> open_sockets() = 0;

  // Aborts the connection: the server gets an error, and the kernel sends the phone a RST.
  virtual void destroy_socket(const Flow& flow) = 0;

  // Whether the kernel's answer to a SYN that ends a `time_wait` follows from the old connection's numbers.
  [[nodiscard]] virtual bool numbers_follow_time_wait() const = 0;

  // Leaves a flow that has no socket in `time_wait`, as if a connection had ended at these numbers. It may fail.
  virtual void leave_time_wait(const Flow& flow, uint32_t sent_next, uint32_t received_next) = 0;

  // Hands the kernel an IP packet, which it has seen on return.
  virtual void receive(ByteView packet) = 0;
};

}  // namespace hover
