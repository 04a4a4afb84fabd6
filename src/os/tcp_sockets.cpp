#include "os/tcp_sockets.hpp"

#include <linux/bpf.h>  // The one header of the kernel's that names TCP's states.
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "os/fd.hpp"

namespace hover {
namespace {

const inet_diag_msg& socket_in(const nlmsghdr& answer) {
  return *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&answer));
}

// sock_diag also gives the name of FIN_WAIT2 to the remnant of a socket that its server has closed. It has nothing left
// to say or to deliver.
bool is_live(const inet_diag_msg& socket) {
  constexpr uint8_t time_wait_timer = 3;  // See sock_diag(7).
  return socket.idiag_state != BPF_TCP_LISTEN && socket.idiag_timer != time_wait_timer;
}

bool has_finished(const inet_diag_msg& socket) {
  constexpr uint32_t states =
      1U << BPF_TCP_FIN_WAIT1 | 1U << BPF_TCP_FIN_WAIT2 | 1U << BPF_TCP_CLOSING | 1U << BPF_TCP_LAST_ACK;
  return (states >> socket.idiag_state & 1) != 0;
}

}  // namespace

TcpSockets::TcpSockets() : netlink_(NETLINK_SOCK_DIAG) {}

std::vector<Sighting> TcpSockets::list(const Service& service) {
  std::vector<Sighting> sockets;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    const auto address_of = [&](const uint32_t* words) {
      const auto* bytes = reinterpret_cast<const uint8_t*>(words);
      return family == AF_INET ? Address::from_ipv4(bytes) : Address::from_ipv6(bytes);
    };
    constexpr uint32_t states = ((1U << BPF_TCP_NEW_SYN_RECV) - 1) & ~(1U << BPF_TCP_LISTEN | 1U << BPF_TCP_CLOSE);
    netlink_.begin(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
                   inet_diag_req_v2{.sdiag_family = family, .sdiag_protocol = IPPROTO_TCP, .idiag_states = states});
    const int error = netlink_.finish([&](const nlmsghdr& answer) {
      const inet_diag_msg& socket = socket_in(answer);
      const Flow flow{address_of(socket.id.idiag_dst), ntohs(socket.id.idiag_dport), ntohs(socket.id.idiag_sport)};
      // The host's own calls to the service are no phone's.
      if (service.has_address(address_of(socket.id.idiag_src)) && !service.has_address(flow.phone) && !is_probe(flow)) {
        sockets.push_back({flow, is_live(socket), has_finished(socket)});
      }
    });
    if (error != 0) fail("list TCP sockets, which takes the tcp_diag kernel module", error);
  }
  return sockets;
}

bool TcpSockets::has_connection_on(uint16_t port) {
  bool found = false;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    for (const auto end : {&inet_diag_sockid::idiag_sport, &inet_diag_sockid::idiag_dport}) {
      inet_diag_req_v2 request{
          .sdiag_family = family, .sdiag_protocol = IPPROTO_TCP, .idiag_states = 1U << BPF_TCP_ESTABLISHED};
      request.id.*end = htons(port);
      netlink_.begin(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, request);
      const int error = netlink_.finish([&](const nlmsghdr& /*answer*/) { found = true; });
      if (found) return true;
      if (error != 0) fail("list TCP sockets, which takes the tcp_diag kernel module", error);
    }
  }
  return false;
}

// The socket is named by its cookie. By its 5-tuple alone, one that had just closed would leave the listener to be
// found. An IPv4 request also finds a dual-stack socket.
bool TcpSockets::destroy(const Address& service, const Flow& flow, unsigned bound_device) {
  inet_diag_req_v2 request{.sdiag_family = static_cast<uint8_t>(service.is_ipv4() ? AF_INET : AF_INET6),
                           .sdiag_protocol = IPPROTO_TCP,
                           .idiag_states = ~0U};
  request.id.idiag_if = bound_device;
  request.id.idiag_sport = htons(flow.service_port);
  request.id.idiag_dport = htons(flow.phone_port);
  std::memcpy(request.id.idiag_src, service.data(), service.size());
  std::memcpy(request.id.idiag_dst, flow.phone.data(), flow.phone.size());
  request.id.idiag_cookie[0] = request.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  std::optional<inet_diag_msg> socket;
  netlink_.begin(SOCK_DIAG_BY_FAMILY, 0, request);
  int error = netlink_.finish([&](const nlmsghdr& answer) { socket = socket_in(answer); });
  if (socket && is_live(*socket)) {
    std::ranges::copy(socket->id.idiag_cookie, request.id.idiag_cookie);
    netlink_.begin(SOCK_DESTROY, NLM_F_ACK, request);
    error = netlink_.finish();
    if (error == 0) return true;
  }
  if (error != 0 && error != ENOENT && error != ESTALE) fail("close a connection at the drain's deadline", error);
  return false;
}

}  // namespace hover
