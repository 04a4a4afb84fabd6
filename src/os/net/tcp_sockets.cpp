#include "os/net/tcp_sockets.hpp"

#include <linux/bpf.h>  // The one header of the kernel's that names TCP's states.
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "os/fd.hpp"
#include "os/net/routing.hpp"
#include "os/wait.hpp"
#include "packet/gate/tcp/examination.hpp"

namespace hover {
namespace {

const inet_diag_msg& socket_in(const nlmsghdr& answer) {
  return *static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&answer));
}

Address address_in(uint8_t family, const uint32_t* words) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(words);
  return family == AF_INET ? Address::from_ipv4(bytes) : Address::from_ipv6(bytes);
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

bool still_reads(const nlmsghdr& answer) {
  constexpr uint8_t reading_is_shut = 1;  // RCV_SHUTDOWN
  const nlattr* shut = find_attribute<inet_diag_msg>(answer, INET_DIAG_SHUTDOWN);
  return shut != nullptr && (mnl_attr_get_u8(shut) & reading_is_shut) == 0;
}

uint32_t silence_in(const nlmsghdr& answer) {
  const nlattr* attribute = find_attribute<inet_diag_msg>(answer, INET_DIAG_INFO);
  if (attribute == nullptr) return 0;
  tcp_info info{};
  std::memcpy(&info, mnl_attr_get_payload(attribute),
              std::min<size_t>(sizeof info, mnl_attr_get_payload_len(attribute)));
  return std::min(info.tcpi_last_data_recv, info.tcpi_last_data_sent);
}

struct DestroyRequest {
  nlmsghdr header;
  inet_diag_req_v2 body;
};

// The socket is named by its cookie. By its 5-tuple alone, one that had just closed would leave the listener to be
// found. An IPv4 request also finds a dual-stack socket.
DestroyRequest request_to_destroy(const Address& service, const SocketEntry& socket, uint32_t number) {
  DestroyRequest request{{sizeof request, SOCK_DESTROY, NLM_F_REQUEST, number},
                         {.sdiag_family = static_cast<uint8_t>(service.is_ipv4() ? AF_INET : AF_INET6),
                          .sdiag_protocol = IPPROTO_TCP,
                          .idiag_states = ~0U}};
  inet_diag_sockid& id = request.body.id;
  id.idiag_if = socket.bound_device;
  id.idiag_sport = htons(socket.flow.service_port);
  id.idiag_dport = htons(socket.flow.client_port);
  std::memcpy(id.idiag_src, service.data(), service.size());
  std::memcpy(id.idiag_dst, socket.flow.client.data(), socket.flow.client.size());
  std::ranges::copy(socket.cookie, id.idiag_cookie);
  return request;
}

SocketEntry entry_of(const nlmsghdr& answer, const Flow& flow, bool with_silence) {
  const inet_diag_msg& socket = socket_in(answer);
  return {flow,
          is_live(socket),
          has_finished(socket),
          has_finished(socket) && still_reads(answer),
          with_silence ? silence_in(answer) : 0,
          socket.id.idiag_if,
          {socket.id.idiag_cookie[0], socket.id.idiag_cookie[1]}};
}

}  // namespace

TcpSockets::TcpSockets() : netlink_(NETLINK_SOCK_DIAG) {}

SocketDump TcpSockets::list(const HeldAddresses& held, bool with_silences) {
  const uint8_t extras = with_silences ? 1 << (INET_DIAG_INFO - 1) : 0;
  std::vector<SocketEntry> sockets;
  std::vector<Address> self_called;
  const std::vector<Address> hosts_own = host_addresses();
  // A call from one of the host's addresses is a container's, after NAT, unless the host has its other end too.
  std::set<std::pair<uint16_t, uint16_t>> callers;  // Their own ports, and those that they have called.
  std::vector<std::pair<Address, SocketEntry>> from_host;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    constexpr uint32_t states = ((1U << BPF_TCP_NEW_SYN_RECV) - 1) & ~(1U << BPF_TCP_LISTEN | 1U << BPF_TCP_CLOSE);
    netlink_.begin(
        SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
        inet_diag_req_v2{
            .sdiag_family = family, .sdiag_protocol = IPPROTO_TCP, .idiag_ext = extras, .idiag_states = states});
    const int error = netlink_.finish([&](const nlmsghdr& answer) {
      const inet_diag_msg& socket = socket_in(answer);
      const Address own = address_in(family, socket.id.idiag_src);
      const Flow flow{address_in(family, socket.id.idiag_dst), ntohs(socket.id.idiag_dport),
                      ntohs(socket.id.idiag_sport), held.called_at(own)};
      if (held.contains(flow.client)) callers.emplace(flow.service_port, flow.client_port);
      if (!held.contains(own) || is_probe(flow)) return;
      const SocketEntry entry = entry_of(answer, flow, with_silences);
      if (held.contains(flow.client) || std::ranges::find(hosts_own, flow.client) != hosts_own.end()) {
        from_host.emplace_back(own, entry);
      } else {
        sockets.push_back(entry);
      }
    });
    if (error != 0) fail("list TCP sockets, which takes the tcp_diag kernel module", error);
  }
  for (const auto& [own, entry] : from_host) {
    const Flow& flow = entry.flow;
    if (!held.contains(flow.client) && !callers.contains({flow.client_port, flow.service_port})) {
      sockets.push_back(entry);
    } else if (entry.live && std::ranges::count(self_called, own) == 0) {
      self_called.push_back(own);
    }
  }
  SocketDump socket_dump(std::move(sockets));
  socket_dump.self_called = std::move(self_called);
  return socket_dump;
}

std::vector<TcpSockets::Connection> TcpSockets::connections_on(uint16_t port) {
  constexpr uint8_t retransmit_timer = 1;  // See sock_diag(7).
  std::vector<Connection> found;
  for (const uint8_t family : {AF_INET, AF_INET6}) {
    for (const auto end : {&inet_diag_sockid::idiag_sport, &inet_diag_sockid::idiag_dport}) {
      inet_diag_req_v2 request{
          .sdiag_family = family, .sdiag_protocol = IPPROTO_TCP, .idiag_states = 1U << BPF_TCP_ESTABLISHED};
      request.id.*end = htons(port);
      netlink_.begin(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, request);
      const int error = netlink_.finish([&](const nlmsghdr& answer) {
        const inet_diag_msg& socket = socket_in(answer);
        found.push_back({address_in(family, socket.id.idiag_src), address_in(family, socket.id.idiag_dst),
                         ntohs(socket.id.idiag_sport), ntohs(socket.id.idiag_dport),
                         socket.idiag_timer == retransmit_timer && socket.idiag_retrans != 0, socket.id.idiag_if});
      });
      if (error != 0) fail("list TCP sockets, which takes the tcp_diag kernel module", error);
    }
  }
  return found;
}

std::vector<Flow> TcpSockets::destroy(const HeldAddresses& held, std::span<const SocketEntry> sockets, Instant until) {
  std::vector<DestroyRequest> requests;
  requests.reserve(sockets.size());
  for (const SocketEntry& socket : sockets)
    requests.push_back(request_to_destroy(held.address_for(socket.flow), socket, requests.size()));
  if (requests.empty()) return {};
  requests.back().header.nlmsg_flags |= NLM_F_ACK;
  const std::vector<int> errors = netlink_.send_all(requests, until);
  std::vector<Flow> destroyed;
  for (size_t i = 0; i < errors.size(); ++i) {
    if (errors[i] == 0) destroyed.push_back(sockets[i].flow);
    if (errors[i] != 0 && errors[i] != ENOENT && errors[i] != ESTALE) fail("close a connection", errors[i]);
  }
  return destroyed;
}

}  // namespace hover
