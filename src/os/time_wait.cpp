#include "os/time_wait.hpp"

#include <netinet/tcp.h>
#include <sys/utsname.h>

#include <cstring>

#include "fleet/build_packet.hpp"
#include "os/socket.hpp"

namespace hover {
namespace {

// Calls bind() or connect().
int with_address(auto call, int socket, const Address& address, uint16_t port) {
  const auto call_with = [&](const auto& name) {
    return call(socket, reinterpret_cast<const sockaddr*>(&name), sizeof name);
  };
  if (address.is_ipv4()) return call_with(socket_address({load32(address.data())}, port));
  sockaddr_in6 name{.sin6_family = AF_INET6, .sin6_port = htons(port)};
  std::memcpy(&name.sin6_addr, address.data(), address.size());
  return call_with(name);
}

void set_next(int socket, int queue, uint32_t next) {
  set_option(socket, IPPROTO_TCP, TCP_REPAIR_QUEUE, queue);
  set_option(socket, IPPROTO_TCP, TCP_QUEUE_SEQ, next);
}

}  // namespace

bool linux_numbers_follow_time_wait() {
  utsname system{};
  checked(uname(&system), "read the kernel's version");
  return strverscmp(system.release, "6.10") >= 0;
}

// In repair mode, which is meant for restoring checkpoints, a socket binds beside the listener, connects with no SYN,
// and takes its FIN for sent. If the gate dies here, it vanishes as silently.
void make_time_wait(const Service& service, const Flow& flow, uint32_t sent_next, uint32_t received_next,
                    const TunQueue& tun) {
  const Fd socket(
      checked(::socket(flow.phone.is_ipv4() ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a TCP socket"));
  set_option(socket.get(), IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_ON, "repair a socket, which takes CAP_NET_ADMIN");
  set_next(socket.get(), TCP_RECV_QUEUE, received_next - 1);
  set_next(socket.get(), TCP_SEND_QUEUE, sent_next - 1);

  checked(with_address(bind, socket.get(), service.address_for(flow), flow.service_port),
          "bind to the service's port, which below 1024 takes CAP_NET_BIND_SERVICE");
  checked(with_address(connect, socket.get(), flow.phone, flow.phone_port), "connect a repaired socket");
  checked(shutdown(socket.get(), SHUT_WR), "shut a socket down");

  Segment fin = from_phone(service, flow, received_next - 1, tcp::fin | tcp::ack);
  fin.ack = sent_next;
  if (!tun.write(build_segment(fin))) fail("write to the TUN device");
}

}  // namespace hover
