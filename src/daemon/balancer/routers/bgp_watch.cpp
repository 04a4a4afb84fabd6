#include "daemon/balancer/routers/bgp_watch.hpp"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

#include "fleet/base/build_packet.hpp"
#include "os/net/tcp_sockets.hpp"

namespace hover {
namespace {

constexpr Duration look_interval = 1s;
constexpr uint16_t bgp_port = 179;

// A search walks the machine's whole table of sockets, and so is given only this share of a core.
constexpr int rest_per_search = 200;
constexpr Duration longest_search_interval = 30s;

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

// Returns false if the session has ended, or cannot be asked for by its addresses alone.
bool look_again(TcpSockets::Connection& session) {
  constexpr uint8_t retransmit_timer = 1;  // See sock_diag(7).
  inet_diag_req_v2 request{.sdiag_family = static_cast<uint8_t>(session.own.is_ipv4() ? AF_INET : AF_INET6),
                           .sdiag_protocol = IPPROTO_TCP,
                           .id = {.idiag_sport = htons(session.own_port),
                                  .idiag_dport = htons(session.peer_port),
                                  .idiag_if = session.device,
                                  .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  std::memcpy(request.id.idiag_src, session.own.data(), session.own.size());
  std::memcpy(request.id.idiag_dst, session.peer.data(), session.peer.size());
  bool is_open = false;
  Netlink netlink(NETLINK_SOCK_DIAG);
  netlink.begin(SOCK_DIAG_BY_FAMILY, 0, request);
  std::ignore = netlink.finish([&](const nlmsghdr& answer) {
    const auto& socket = header_of<inet_diag_msg>(answer);
    is_open = socket.idiag_state == TCP_ESTABLISHED;
    session.is_repeating = socket.idiag_timer == retransmit_timer && socket.idiag_retrans != 0;
  });
  return is_open;
}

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
  const auto has_ended = [](TcpSockets::Connection& session) {
    try {
      return !look_again(session);
    } catch (const Error&) {
      return false;
    }
  };
  if (std::ranges::any_of(sessions_, has_ended) || now >= search_at_) {
    const Duration before = thread_time();
    sessions_ = list_sessions();
    search_at_ = now + std::min(rest_per_search * (thread_time() - before), longest_search_interval);
  }
  std::vector<Bytes> probes;
  for (const TcpSockets::Connection& session : sessions_) {
    if (session.is_repeating) probes.push_back(probe_for(session));
  }
  sender_.send_probes(probes);
  if (probes.empty()) look_at_ = now + look_interval;
}

}  // namespace hover
