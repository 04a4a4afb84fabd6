#include "os/tcp_call.hpp"

#include <poll.h>

#include <cstring>

#include "os/socket.hpp"

namespace hover {

int call_and_hang_up(const Address& address, uint16_t port, Duration timeout) {
  const Fd fd(socket(address.is_ipv4() ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto call = [&](const auto& name) {
    return connect(fd.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
  };
  sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(port)};
  std::memcpy(&ipv6.sin6_addr, &address, sizeof address);
  if (!fd) return errno;
  if ((address.is_ipv4() ? call(socket_address({load32(address.data())}, port)) : call(ipv6)) != 0 &&
      errno != EINPROGRESS) {
    return errno;
  }
  pollfd waiting{fd.get(), POLLOUT, 0};
  int error = ETIMEDOUT;
  socklen_t size = sizeof error;
  if (poll(&waiting, 1, static_cast<int>(timeout / 1ms)) == 1)
    getsockopt(fd.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

}  // namespace hover
