#pragma once

#include <tuple>

#include "gate/host.hpp"
#include "simulation/tcp_socket.hpp"
#include "simulation/world.hpp"

namespace hover::sim {

// One boot of a backend's TCP, with a listener that may use SYN cookies and a server that answers each byte with one.
class ServerKernel : public Host {
 public:
  using Device = std::function<void(Bytes packet)>;

  ServerKernel(World& world, Ipv4 address, Device device);

  void receive(ByteView packet) override;
  // Runs the sockets' timers. Now and then the server closes a connection.
  void tick();

  [[nodiscard]] SocketState socket_state(const Flow& flow) override;
  [[nodiscard]] std::vector<Flow> open_sockets() override;
  void destroy_socket(const Flow& flow) override;
  [[nodiscard]] bool numbers_follow_time_wait() const override { return true; }
  void leave_time_wait(const Flow& flow, uint32_t sent_next, uint32_t received_next) override;

  bool listening = true;

 private:
  struct Entry {
    TcpSocket socket;
    Tag tag = 0;
  };

  struct FlowOrder {
    static auto key(const Flow& flow) { return std::tuple(flow.phone.head, flow.phone.tail, flow.phone_port); }
    bool operator()(const Flow& left, const Flow& right) const { return key(left) < key(right); }
  };
  using Sockets = std::map<Flow, Entry, FlowOrder>;

  void listen(const Incoming& in, std::optional<uint32_t> isn);
  void send_cookie(const Incoming& syn);
  [[nodiscard]] uint32_t cookie(const Flow& flow, uint32_t phone_isn, Instant now) const;
  [[nodiscard]] bool carries_cookie(const Incoming& in) const;
  [[nodiscard]] TcpSocket::Setup setup_for(const Incoming& in, uint32_t isn) const;
  void accept(Entry& entry, const Incoming& in);
  Sockets::iterator serve(Sockets::iterator found);

  World& world_;
  Ipv4 address_;
  Device device_;
  FlowKey secret_;
  Sockets sockets_;
};

}  // namespace hover::sim
