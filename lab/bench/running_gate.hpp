// The one backend of the benchmarks that time a real gate.
#pragma once

#include "daemon/config.hpp"
#include "fleet/set/set_exchange.hpp"
#include "lab/fleet/child.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "os/sockets/udp.hpp"

namespace hover::lab::site {

inline constexpr Ipv4 backend{0x0a02'0001};
inline constexpr Ipv4 balancer{0x0a02'0002};
inline constexpr Ipv4 far_balancer{0x0a02'00fe};  // On another host, so bounces to it leave by the device.
inline constexpr Ipv4 service{0xc000'020a};
inline constexpr Address service_ipv6{0xb80d'0120, 0x10ULL << 56};  // 2001:db8::10
inline constexpr uint16_t port = 5222;
inline constexpr uint16_t quic_port = 443;
inline constexpr const char* link_address = "02:00:00:00:00:01";  // Of every device.

// Gives the backend's `device` its address and routes. A bare kernel gets the service's address too.
void set_up_backend(const NetNamespace& network, const std::string& device, bool gated);

// A listener, whose calls give up after a minute: a gate can be slow to start on a busy machine.
[[nodiscard]] Fd listen_for_clients();

// A gate in the calling thread's namespace, and as much of a balancer as it needs to take connections.
class RunningGate {
 public:
  RunningGate(const std::filesystem::path& hover, const std::string& device, bool with_ipv6 = false,
              bool with_quic = false);
  RunningGate(const RunningGate&) = delete;
  ~RunningGate();

  // Polls it until it takes connections and has told all its claims.
  void await_accepting();
  // Reads its answers so far, and returns the next poll for the caller to send.
  [[nodiscard]] std::vector<Datagram> poll();
  void handle_message(Ipv4 source, ByteView datagram, Instant now);

  [[nodiscard]] pid_t pid() const { return gate_.pid(); }
  [[nodiscard]] FlowKey flow_key() const { return keys_.flow; }

 private:
  [[nodiscard]] std::filesystem::path config() const { return folder_ / "fleet.toml"; }
  [[nodiscard]] NodeKeys make_fleet(const std::filesystem::path& hover, bool with_ipv6, bool with_quic) const;

  std::filesystem::path folder_;
  NodeKeys keys_;
  Channel channel_;
  SetExchange exchange_;
  UdpSocket control_{balancer, control_port};
  ReceiveBatch answers_;
  Child gate_;
  ClaimCursor cursor_;
  uint32_t serial_ = 0;
  bool accepting_ = false;
};

}  // namespace hover::lab::site
