#pragma once

#include "lab/quic/model_quic.hpp"
#include "simulation/fleet.hpp"

namespace hover::sim {

// With --udp: clients of QUIC and of plain UDP, their servers, and the promises that they are owed. QUIC clients change
// their IDs, and NATs rebind them, also to ports that others have had. Any method may throw Violation.
class UdpCalls {
 public:
  UdpCalls(World& world, Fleet& fleet);

  void start();
  // A gate has let this packet through. Returns the server's reply, if it has one.
  [[nodiscard]] Bytes serve(Ipv4 backend, ByteView packet);
  // A reply has reached the router.
  void take_reply(ByteView packet);
  // A fake Initial, and perhaps what would follow it.
  void forge();

  // From now on each call must be answered once more.
  void begin_final_check();
  [[nodiscard]] std::optional<Violation> find_unanswered() const;

 private:
  struct Call {
    lab::ModelClient client;
    Address address;
    uint16_t port = 0;
    Instant began;
    Instant heard;
    bool is_released = false;   // Its backend has crashed, or may have closed it.
    std::vector<Ipv4> dialled;  // The backends that have had its first packets.
    uint32_t must_pass = 0;     // The serial that the final check must see answered after.
  };

  void dial();
  void speak(size_t index);
  void send(const Address& from, uint16_t port, const lab::ModelPacket& packet);
  void rebind(Call& call);
  void watch();
  [[nodiscard]] bool may_move(const Call& call) const;

  World& world_;
  Fleet& fleet_;
  Dice dice_;
  std::deque<Call> calls_;
  std::vector<std::pair<uint16_t, Instant>> left_ports_;
  uint16_t next_port_ = 20'000;
  bool is_ending_ = false;
};

}  // namespace hover::sim
