#include "os/linux_host.hpp"

#include <linux/bpf.h>  // The one header of the kernel's that names TCP's states.
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "os/fd.hpp"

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
    case BPF_TCP_LISTEN:
      return SocketState::listening;
    case BPF_TCP_SYN_RECV:
      return SocketState::handshake;
    case BPF_TCP_TIME_WAIT:
      return SocketState::time_wait;
    case BPF_TCP_CLOSE:
      return SocketState::none;
    default:
      return SocketState::open;
  }
}

// All zero for a socket that has only its name left.
tcp_info info_in(const nlmsghdr& answer) {
  const mnl_attr_cb_t copy = [](const nlattr* attribute, void* info) {
    const size_t size = std::min<size_t>(mnl_attr_get_payload_len(attribute), sizeof(tcp_info));
    if (mnl_attr_get_type(attribute) == INET_DIAG_INFO) std::memcpy(info, mnl_attr_get_payload(attribute), size);
    return MNL_CB_OK;
  };
  tcp_info info{};
  mnl_attr_parse(&answer, sizeof(inet_diag_msg), copy, &info);
  return info;
}

SocketFacts facts_in(const nlmsghdr& answer) {
  constexpr uint8_t window_probe_timer = 4;  // See sock_diag(7).
  const inet_diag_msg& socket = socket_in(answer);
  const tcp_info info = info_in(answer);
  const auto is_in = [&](auto... states) { return ((socket.idiag_state == states) || ...); };
  const bool finishing = is_in(BPF_TCP_FIN_WAIT1, BPF_TCP_CLOSING, BPF_TCP_LAST_ACK);
  const bool awaits_window = socket.idiag_timer == window_probe_timer;
  return {.state = state_of(socket),
          .sent_fin = (finishing && info.tcpi_notsent_bytes == 0) || is_in(BPF_TCP_FIN_WAIT2),
          .received_fin = is_in(BPF_TCP_CLOSE_WAIT, BPF_TCP_CLOSING, BPF_TCP_LAST_ACK),
          .awaits_window = awaits_window,
          .orphan_backoffs = finishing && socket.idiag_inode == 0 && !awaits_window ? info.tcpi_backoff : uint8_t{0},
          .unacknowledged = socket.idiag_wqueue - std::min(socket.idiag_wqueue, info.tcpi_notsent_bytes)};
}

// Any error but "no such socket" is fatal, because it must not be taken to mean that. A restart loses nothing.
void ask(Netlink& netlink, const inet_diag_req_v2& request, const Netlink::Visitor& visit) {
  netlink.begin(SOCK_DIAG_BY_FAMILY, 0, request);
  const int error = netlink.finish(visit);
  if (error != 0 && error != ENOENT) fail("ask the kernel about a socket", error);
}

std::optional<inet_diag_msg> find_socket(Netlink& netlink, const Service& service, const Flow& flow) {
  std::optional<inet_diag_msg> socket;
  ask(netlink, request_for(service, flow), [&](const nlmsghdr& answer) { socket = socket_in(answer); });
  return socket;
}

}  // namespace

SocketState LinuxHost::socket_state(const Flow& flow) {
  const auto socket = find_socket(netlink_, service_, flow);
  return socket ? state_of(*socket) : SocketState::none;
}

SocketFacts LinuxHost::socket_facts(const Flow& flow) {
  inet_diag_req_v2 request = request_for(service_, flow);
  request.idiag_ext = 1U << (INET_DIAG_INFO - 1);
  SocketFacts facts;
  ask(netlink_, request, [&](const nlmsghdr& answer) { facts = facts_in(answer); });
  return facts;
}

std::vector<Flow> LinuxHost::open_sockets() {
  std::vector<Flow> flows;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    const auto address_of = [&](const uint32_t* words) {
      const auto* bytes = reinterpret_cast<const uint8_t*>(words);
      return family == AF_INET ? Address::from_ipv4(bytes) : Address::from_ipv6(bytes);
    };
    constexpr uint32_t unwanted = 1U << BPF_TCP_LISTEN | 1U << BPF_TCP_TIME_WAIT | 1U << BPF_TCP_CLOSE;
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
