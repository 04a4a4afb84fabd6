#include "os/linux_host.hpp"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "os/fd.hpp"
#include "os/time_wait.hpp"

namespace hover {
namespace {

// An IPv4 request also finds a dual-stack socket. With no exact match, the kernel gives the listener.
inet_diag_req_v2 request_for(const Service& service, const Flow& flow) {
  inet_diag_req_v2 request{.sdiag_family = static_cast<uint8_t>(flow.phone.is_ipv4() ? AF_INET : AF_INET6),
                           .sdiag_protocol = IPPROTO_TCP,
                           .idiag_states = ~0U};
  request.id.idiag_sport = htons(flow.service_port);
  request.id.idiag_dport = htons(flow.phone_port);
  std::memcpy(request.id.idiag_src, service.address_for(flow).data(), flow.phone.size());
  std::memcpy(request.id.idiag_dst, flow.phone.data(), flow.phone.size());
  request.id.idiag_cookie[0] = request.id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  return request;
}

const inet_diag_msg& socket_in(const nlmsghdr& answer) {
  return *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&answer));
}

SocketState state_of(const inet_diag_msg& socket) {
  switch (socket.idiag_state) {
    case TCP_LISTEN:
      return SocketState::listening;
    case TCP_SYN_RECV:
      return SocketState::handshake;
    case TCP_TIME_WAIT:
      return SocketState::time_wait;
    case TCP_CLOSE:
      return SocketState::none;
    default:
      return SocketState::open;
  }
}

// Any error but "no such socket" is fatal, because it must not be taken to mean that. A restart loses nothing.
std::optional<inet_diag_msg> find_socket(Netlink& netlink, const Service& service, const Flow& flow) {
  std::optional<inet_diag_msg> socket;
  netlink.begin(SOCK_DIAG_BY_FAMILY, 0, request_for(service, flow));
  const int error = netlink.finish([&](const nlmsghdr& answer) { socket = socket_in(answer); });
  if (error != 0 && error != ENOENT) fail("ask the kernel about a socket", error);
  return socket;
}

}  // namespace

SocketState LinuxHost::socket_state(const Flow& flow) {
  const auto socket = find_socket(netlink_, service_, flow);
  return socket ? state_of(*socket) : SocketState::none;
}

std::vector<Flow> LinuxHost::open_sockets() {
  std::vector<Flow> flows;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    const auto address_of = [&](const uint32_t* words) {
      const auto* bytes = reinterpret_cast<const uint8_t*>(words);
      return family == AF_INET ? Address::from_ipv4(bytes) : Address::from_ipv6(bytes);
    };
    constexpr uint32_t unwanted = 1U << TCP_LISTEN | 1U << TCP_TIME_WAIT | 1U << TCP_CLOSE;
    netlink_.begin(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
                   inet_diag_req_v2{.sdiag_family = family, .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~unwanted});
    const int error = netlink_.finish([&](const nlmsghdr& answer) {
      const inet_diag_msg& socket = socket_in(answer);
      const Flow flow{address_of(socket.id.idiag_dst), ntohs(socket.id.idiag_dport), ntohs(socket.id.idiag_sport)};
      if (state_of(socket) != SocketState::time_wait && service_.has_address(address_of(socket.id.idiag_src)) &&
          service_.has_port(flow.service_port)) {
        flows.push_back(flow);
      }
    });
    if (error != 0) fail("list TCP sockets, which takes the tcp_diag kernel module", error);
  }
  return flows;
}

// The socket is named by its cookie. By its 5-tuple alone, one that had just closed would leave the listener to be
// found.
void LinuxHost::destroy_socket(const Flow& flow) {
  const auto socket = find_socket(netlink_, service_, flow);
  if (!socket || state_of(*socket) != SocketState::open) return;
  inet_diag_req_v2 request = request_for(service_, flow);
  std::ranges::copy(socket->id.idiag_cookie, request.id.idiag_cookie);
  netlink_.begin(SOCK_DESTROY, NLM_F_ACK, request);
  const int error = netlink_.finish();
  if (error != 0 && error != ENOENT && error != ESTALE) {
    spdlog::error("cannot close a connection at the drain's deadline: {}", std::generic_category().message(error));
  }
}

void LinuxHost::leave_time_wait(const Flow& flow, uint32_t sent_next, uint32_t received_next) {
  try {
    make_time_wait(service_, flow, sent_next, received_next, tun_);
  } catch (const Error& error) {
    spdlog::error("a late handshake may be reset: {}", error.what());
  }
}

}  // namespace hover
