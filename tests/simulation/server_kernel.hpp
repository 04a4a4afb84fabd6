#pragma once

#include "gate/claims/socket_dump.hpp"
#include "gate/host.hpp"
#include "packet/gate/tcp/splice.hpp"
#include "simulation/tcp_socket.hpp"
#include "simulation/world.hpp"

namespace hover::sim {

// One boot of a backend's TCP, with a listener and a server that answers each byte with one.
class ServerKernel {
 public:
  // `sender` is the open socket that sent the packet, if one did.
  using Device = std::function<void(Bytes packet, const SocketView& sender)>;

  ServerKernel(World& world, Ipv4 address, const Clock& clock, Device device);

  // `splice` is the flow's, if it has one. The checker is told of connections in their clients' numbers.
  void receive(const Incoming& in, const Splice* splice = nullptr);
  // Makes a socket from a handshake's last ACK, as bpf_sk_assign_tcp_reqsk() has Linux do.
  void open(const Incoming& in, const Terms& terms);
  // Runs the sockets' timers. Now and then the server closes or aborts a connection, or moves its socket.
  void tick();

  [[nodiscard]] SocketView view(const Flow& flow) const;
  [[nodiscard]] SocketDump list(const FlowKey& key) const;
  [[nodiscard]] bool holds_connections() const;
  bool destroy_socket(const Flow& flow);

  Listener listener = Listener::ready;

 private:
  struct Entry {
    TcpSocket socket;
    bool stamped = false;
    bool counts_stalls = false;
    bool whole = false;  // It was open before its latest step, so what that sent is an open socket's.
    Tag tag = 0;
    Instant back_at;                     // While it is being moved.
    std::optional<SocketView> as_moved;  // A restored socket counts its bytes from there.
  };
  using Sockets = std::map<Flow, Entry, FlowOrder>;

  void listen(const Incoming& in);
  void listen_with_cookies(const Incoming& in, const Splice* splice);
  [[nodiscard]] bool ends_time_wait(const TcpSocket& remnant, const Incoming& in) const;
  [[nodiscard]] static SocketView view_open(const Entry& entry);
  void accept(Entry& entry, const Incoming& in, const Splice* splice = nullptr);
  void move_sockets();
  [[nodiscard]] size_t connections() const;
  Sockets::iterator serve(Sockets::iterator found);

  World& world_;
  Ipv4 address_;
  const Clock& clock_;
  Device device_;
  Sockets sockets_;
  Sockets away_;  // Closed with TCP_REPAIR, to be restored.
  FlowKey cookie_key_;
};

}  // namespace hover::sim
