#include "os/sockets/tcp_call.hpp"

#include <poll.h>

#include <cstring>

#include "os/sockets/socket.hpp"

namespace hover {

int call_and_hang_up(const Address& address, uint16_t port, Duration timeout, const Address& from) {
  const Fd fd(socket(address.is_ipv4() ? AF_INET : AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto with_name = [&](auto act, const Address& host, uint16_t at) {
    const sockaddr_in ipv4 = socket_address({load32(host.data())}, at);
    sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(at)};
    std::memcpy(&ipv6.sin6_addr, &host, sizeof host);
    return host.is_ipv4() ? act(fd.get(), reinterpret_cast<const sockaddr*>(&ipv4), sizeof ipv4)
                          : act(fd.get(), reinterpret_cast<const sockaddr*>(&ipv6), sizeof ipv6);
  };
  if (!fd || (from && with_name(bind, from, 0) != 0)) return errno;
  if (with_name(connect, address, port) != 0 && errno != EINPROGRESS) return errno;
  pollfd waiting{fd.get(), POLLOUT, 0};
  int error = ETIMEDOUT;
  socklen_t size = sizeof error;
  if (poll(&waiting, 1, static_cast<int>(timeout / 1ms)) == 1)
    getsockopt(fd.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

}  // namespace hover
