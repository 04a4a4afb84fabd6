#include "daemon/balancer/routers/bgp_watch.hpp"

#include "fleet/base/build_packet.hpp"
#include "os/net/tcp_sockets.hpp"

namespace hover {
namespace {

constexpr Duration look_interval = 1s;
constexpr uint16_t bgp_port = 179;

std::vector<TcpSockets::Connection> list_sessions() {
  try {
    return TcpSockets().connections_on(bgp_port);
  } catch (const Error&) {
    return {};  // The routers' packets still show that they send here.
  }
}

// It has the highest TTL, since a router may take no other.
Bytes probe_for(const TcpSockets::Connection& session) {
  constexpr size_t bare_segment_size = 20;
  const Bytes packet = build_segment({session.own, session.peer, session.own_port, session.peer_port});
  return build_ip(session.own, session.peer, protocol::tcp, ByteView(packet).last(bare_segment_size), UINT8_MAX);
}

}  // namespace

void BgpWatch::tick(Instant now) {
  if (now < look_at_) return;
  const std::vector<TcpSockets::Connection> sessions = list_sessions();
  std::vector<Bytes> probes;
  for (const TcpSockets::Connection& session : sessions) {
    if (session.is_repeating) probes.push_back(probe_for(session));
  }
  sender_.send_probes(probes);
  has_session_ = !sessions.empty();
  if (probes.empty()) look_at_ = now + look_interval;
}

}  // namespace hover
