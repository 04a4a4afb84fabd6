// Socket calls that sockets of every kind share.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "os/fd.hpp"
#include "packet/address.hpp"

namespace hover {

[[nodiscard]] inline sockaddr_in socket_address(Ipv4 address, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address.value)}};
}

// `what` completes the error's "cannot ...".
void set_option(int socket, int level, int option, const auto& value, std::string_view what = "set a socket option") {
  checked(setsockopt(socket, level, option, &value, sizeof value), what);
}

}  // namespace hover
