#include "lab/bench/whole_path/chat_server.hpp"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include "lab/bench/running_gate.hpp"
#include "os/sockets/socket.hpp"

namespace hover::lab {
namespace {

// The gate has yet to give the host this address.
Fd bind_datagrams(const Address& address) {
  Fd bound(checked(socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a UDP socket"));
  set_option(bound.get(), IPPROTO_IP, IP_FREEBIND, 1);
  const sockaddr_in6 name{
      .sin6_family = AF_INET6, .sin6_port = htons(site::quic_port), .sin6_addr = std::bit_cast<in6_addr>(address)};
  checked(bind(bound.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "bind the QUIC server");
  return bound;
}

void echo_datagrams(int fd, std::span<uint8_t> buffer) {
  for (sockaddr_in6 client{};;) {
    auto* name = reinterpret_cast<sockaddr*>(&client);
    socklen_t name_size = sizeof client;
    const ssize_t size = recvfrom(fd, buffer.data(), buffer.size(), 0, name, &name_size);
    if (size < 0) return;
    sendto(fd, buffer.data(), size, 0, name, name_size);
  }
}

}  // namespace

void wait_its_turn(pid_t thread) {
  const sched_param none{};
  checked(sched_setscheduler(thread, SCHED_BATCH, &none), "set a thread's policy");
}

ChatServer::ChatServer(uint16_t port, bool with_quic)
    : listener_(checked(socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a TCP socket")) {
  set_option(listener_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(listener_.get(), SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = 10});
  const sockaddr_in6 any{.sin6_family = AF_INET6, .sin6_port = htons(port)};
  checked(bind(listener_.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind the server");
  checked(listen(listener_.get(), SOMAXCONN), "listen");
  for (const Address& address : {Address::of(site::service), site::service_ipv6}) {
    if (with_quic) datagrams_.push_back(bind_datagrams(address));
  }
  thread_ = std::jthread([this] { serve(); });
}

ChatServer::~ChatServer() { shutdown(listener_.get(), SHUT_RDWR); }

clockid_t ChatServer::clock() {
  clockid_t clock = 0;
  if (const int error = pthread_getcpuclockid(thread_.native_handle(), &clock)) fail("find a thread's clock", error);
  return clock;
}

// With a table of descriptors to itself it has the whole limit, and its connections are closed when it returns.
void ChatServer::serve() {
  unshare(CLONE_FILES);
  wait_its_turn();
  const Fd poller(epoll_create1(EPOLL_CLOEXEC));
  const auto watch = [&](int fd) {
    epoll_event event{EPOLLIN, {.fd = fd}};
    epoll_ctl(poller.get(), EPOLL_CTL_ADD, fd, &event);
  };
  watch(listener_.get());
  for (const Fd& bound : datagrams_) watch(bound.get());
  std::vector<uint8_t> buffer(1 << 17);
  for (std::array<epoll_event, 64> events{};;) {
    const int count = epoll_wait(poller.get(), events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      const int fd = event.data.fd;
      if (fd != listener_.get()) {
        std::ranges::count(datagrams_, fd, &Fd::get) != 0 ? echo_datagrams(fd, buffer) : answer(fd, buffer);
        continue;
      }
      if ((event.events & EPOLLHUP) != 0) return;
      for (int client = 0; (client = accept4(fd, nullptr, nullptr, SOCK_CLOEXEC)) >= 0;) watch(client);
    }
  }
}

void ChatServer::answer(int client, std::span<uint8_t> buffer) {
  const ssize_t size = recv(client, buffer.data(), buffer.size(), 0);
  const auto request = static_cast<Request>(buffer[0]);
  const auto send_copies = [&](size_t copies, ssize_t bytes) {
    while (copies > 0 && send(client, buffer.data(), bytes, MSG_NOSIGNAL) == bytes) --copies;
  };
  if (size <= 0) {
    close(client);
  } else if (request == Request::upload) {
    uploaded_ += size;
  } else if (request == Request::download) {
    send_copies(bulk_size / buffer.size(), std::ssize(buffer));
  } else {
    send_copies(request == Request::two_echoes ? 2 : 1, size);
  }
}

}  // namespace hover::lab
