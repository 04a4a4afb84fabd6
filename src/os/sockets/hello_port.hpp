#pragma once

#include <netinet/in.h>

#include <array>
#include <span>

#include "os/fd.hpp"
#include "packet/address.hpp"

namespace hover {

// Receives BFD's datagrams on all of this host's addresses of one family, and answers them as BFD requires: from the
// address that was asked, from another port, and with the greatest hop limit. Never blocks.
class HelloPort {
 public:
  struct Hello {
    std::span<uint8_t> bytes;  // Valid until the next receive(). Empty if nothing was waiting.
    Address source;
    int hop_limit = 0;
  };

  // `family` is AF_INET or AF_INET6. A routing daemon can still bind the port. Throws Error.
  HelloPort(int family, uint16_t port, uint16_t answering_port);

  [[nodiscard]] Hello receive();

  // Sends the last hello's bytes, as they are now, to the same port on its source.
  void answer();

  [[nodiscard]] int fd() const { return in_.get(); }

 private:
  int family_;
  uint16_t port_;
  Fd in_;
  Fd out_;
  sockaddr_in6 peer_{};  // Or a sockaddr_in.
  std::array<uint8_t, 64> buffer_{};
  alignas(cmsghdr) std::array<uint8_t, 128> notes_{};
  iovec bytes_{};
  cmsghdr* asked_at_ = nullptr;
};

// Whether a process other than this one has a UDP socket on one of `ports`, at any address but `ignored`. `own` are
// this process's sockets on them.
[[nodiscard]] bool others_listen_on(std::initializer_list<uint16_t> ports, std::span<const int> own, Ipv4 ignored);

}  // namespace hover
