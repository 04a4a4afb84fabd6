#include "os/sockets/hello_port.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <sstream>

#include "os/sockets/socket.hpp"

namespace hover {
namespace {

constexpr int greatest_hop_limit = 255;

Fd bind_everywhere(int family, uint16_t port) {
  Fd bound(checked(socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a UDP socket"));
  set_option(bound.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (family == AF_INET6) set_option(bound.get(), IPPROTO_IPV6, IPV6_V6ONLY, 1);
  // Both families' addresses have the port in the same place, and mean "any" by zeros.
  const sockaddr_in6 any{.sin6_family = static_cast<sa_family_t>(family), .sin6_port = htons(port)};
  checked(bind(bound.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any),
          fmt::format("bind UDP port {}", port));
  return bound;
}

ino_t inode_of(int fd) {
  struct stat facts{};
  checked(fstat(fd, &facts), "describe a socket");
  return facts.st_ino;
}

}  // namespace

HelloPort::HelloPort(int family, uint16_t port, uint16_t answering_port)
    : family_(family), port_(port), in_(bind_everywhere(family, port)), out_(bind_everywhere(family, answering_port)) {
  const bool ipv4 = family == AF_INET;
  const int level = ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  set_option(fd(), level, ipv4 ? IP_PKTINFO : IPV6_RECVPKTINFO, 1);
  set_option(fd(), level, ipv4 ? IP_RECVTTL : IPV6_RECVHOPLIMIT, 1);
  set_option(out_.get(), level, ipv4 ? IP_TTL : IPV6_UNICAST_HOPS, greatest_hop_limit);
}

HelloPort::Hello HelloPort::receive() {
  bytes_ = {buffer_.data(), buffer_.size()};
  msghdr message{&peer_, sizeof peer_, &bytes_, 1, notes_.data(), notes_.size()};
  const ssize_t size = recvmsg(fd(), &message, 0);
  if (size <= 0) return {};
  bytes_.iov_len = size;
  Hello hello{std::span(buffer_).first(size)};
  const auto* peer = reinterpret_cast<const uint8_t*>(&peer_);
  hello.source = family_ == AF_INET ? Address::from_ipv4(peer + offsetof(sockaddr_in, sin_addr))
                                    : Address::from_ipv6(peer + offsetof(sockaddr_in6, sin6_addr));
  for (cmsghdr* note = CMSG_FIRSTHDR(&message); note != nullptr; note = CMSG_NXTHDR(&message, note)) {
    if (note->cmsg_type == (family_ == AF_INET ? IP_PKTINFO : IPV6_PKTINFO)) {
      asked_at_ = note;
    } else {
      std::memcpy(&hello.hop_limit, CMSG_DATA(note), sizeof hello.hop_limit);
    }
  }
  return hello;
}

void HelloPort::answer() {
  peer_.sin6_port = htons(port_);
  const msghdr message{&peer_, sizeof peer_, &bytes_, 1, asked_at_, asked_at_->cmsg_len};
  std::ignore = sendmsg(out_.get(), &message, 0);  // The router asks again.
}

bool others_listen_on(std::initializer_list<uint16_t> ports, std::span<const int> own, Ipv4 ignored) {
  const std::string at_ignored = fmt::format("{:08X}:", htonl(ignored.value));
  for (const char* table : {"/proc/self/net/udp", "/proc/self/net/udp6"}) {
    std::ifstream rows(table);
    for (std::string row; std::getline(rows, row);) {
      std::istringstream words(row);
      std::array<std::string, 10> columns;
      for (std::string& column : columns) words >> column;
      const std::string& local = columns[1];
      const std::string& inode = columns[9];
      const auto is_this = [&](int fd) { return std::to_string(inode_of(fd)) == inode; };
      const auto is_at = [&](uint16_t port) { return local.ends_with(fmt::format(":{:04X}", port)); };
      if (std::ranges::any_of(ports, is_at) && !local.starts_with(at_ignored) && std::ranges::none_of(own, is_this))
        return true;
    }
  }
  return false;
}

}  // namespace hover
