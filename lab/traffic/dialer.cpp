#include "lab/traffic/dialer.hpp"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sched.h>

#include <bit>

#include "lab/check/marks.hpp"
#include "lab/fleet/role.hpp"
#include "lab/scenario/random.hpp"
#include "lab/traffic/sockets.hpp"
#include "os/sockets/socket.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t first_port = 1024;
constexpr uint32_t port_count = 65536 - first_port;
constexpr int keepalive_seconds = 10;
// The most that Linux allows, so that a client outlasts a long pause of its backend.
constexpr int keepalive_probes = 127;
constexpr int bind_attempts = 10'000;

in6_addr parse_ipv6(std::string_view text) {
  in6_addr address{};
  inet_pton(AF_INET6, std::string(text).c_str(), &address);
  return address;
}

// Calls bind or connect with an address of the right family. An IPv4 address is the last 32 bits of `address`.
template <typename Call>
int with_address(Call call, const Fd& socket, bool ipv6, const in6_addr& address, uint16_t port) {
  const sockaddr_in four{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {address.s6_addr32[3]}};
  const sockaddr_in6 six{.sin6_family = AF_INET6, .sin6_port = htons(port), .sin6_addr = address};
  return ipv6 ? call(socket.get(), reinterpret_cast<const sockaddr*>(&six), sizeof six)
              : call(socket.get(), reinterpret_cast<const sockaddr*>(&four), sizeof four);
}

bool bind_to(const Fd& socket, FlowId flow) {
  static const in6_addr prefix = parse_ipv6(client_prefix6);
  in6_addr address = prefix;
  address.s6_addr32[3] = htonl(address_tail_of(flow));
  if (with_address(bind, socket, is_ipv6(flow), address, port_of(flow)) == 0) return true;
  if (errno != EADDRINUSE) fail("bind a phone's address");
  return false;
}

void connect_to_service(const Fd& socket, bool ipv6, int service) {
  const auto address = std::bit_cast<in6_addr>(service_address(ipv6, service));
  if (with_address(connect, socket, ipv6, address, vip_port) < 0 && errno != EINPROGRESS) fail("dial the service");
}

}  // namespace

void enter_client_namespace(bool timestamps) {
  checked(setns(timestamps ? with_timestamps_fd : without_timestamps_fd, CLONE_NEWNET), "enter the phones' namespace");
}

// The call fails only on a connection that is over already, which then has nothing to send.
void vanish(Fd socket) {
  const int on = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on);
}

Dialer::Dialer(int router, int worker, const ServicePlan& services, std::optional<int> only_service)
    : router_(router), worker_(worker), services_(services), only_service_(only_service) {
  enter_client_namespace(true);
}

FlowId Dialer::free_flow(Handset handset, FlowId reuse, const std::function<bool(FlowId)>& is_taken) {
  FlowId flow = reuse == 0 ? next_flow(handset) : reuse;
  const auto is_wanted = [&] { return !only_service_ || services_.of_flow(flow) == *only_service_; };
  for (int attempt = 0; !is_wanted() || is_taken(flow); ++attempt) {
    if (attempt == bind_attempts * services_.count())
      throw Error("the phones have run out of ports; lower the rate of new connections");
    flow = next_flow(handset);
  }
  return flow;
}

Line Dialer::dial(Handset handset, FlowId reuse) {
  Line line{open_socket(handset)};
  line.flow = free_flow(handset, reuse, [&](FlowId flow) { return !bind_to(line.socket, flow); });
  connect_to_service(line.socket, handset.ipv6, services_.of_flow(line.flow));
  return line;
}

Fd Dialer::open_socket(Handset handset) {
  if (std::exchange(in_timestamps_namespace_, handset.timestamps) != handset.timestamps) {
    enter_client_namespace(handset.timestamps);
  }
  Fd socket(checked(::socket(handset.ipv6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "open a socket"));
  set_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_abortive_close(socket, true);
  if (handset.keepalive) {
    // The router takes the timestamp off each probe.
    set_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket.get(), IPPROTO_TCP, TCP_KEEPIDLE, keepalive_seconds);
    set_option(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, keepalive_seconds);
    set_option(socket.get(), IPPROTO_TCP, TCP_KEEPCNT, keepalive_probes);
  }
  return socket;
}

// Workers start at different ports, because the kernel searches all the sockets of a port at each bind. The first
// addresses of a block are left for `hover-lab exec`.
FlowId Dialer::next_flow(Handset handset) {
  constexpr uint32_t max_workers = (client_block_size / addresses_per_worker) - 2;
  const uint32_t serial = serial_++;
  const uint32_t first_address =
      client_block(router_, handset.timestamps) + ((1 + worker_ % max_workers) * addresses_per_worker);
  const uint64_t port = (Random(router_, worker_).below(port_count) + (serial / addresses_per_worker)) % port_count;
  return flow_id(handset.ipv6, first_address + (serial % addresses_per_worker),
                 static_cast<uint16_t>(first_port + port));
}

}  // namespace hover::lab
