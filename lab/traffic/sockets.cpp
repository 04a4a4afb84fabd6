#include "lab/traffic/sockets.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <thread>

#include "lab/fleet/steady_time.hpp"
#include "os/sockets/socket.hpp"

namespace hover::lab {

size_t connection_capacity() {
  constexpr rlim_t reserve = 64;
  constexpr rlim_t most = 20'000;
  rlimit limit{};
  checked(getrlimit(RLIMIT_NOFILE, &limit), "read the descriptor limit");
  limit.rlim_cur = limit.rlim_max;
  checked(setrlimit(RLIMIT_NOFILE, &limit), "raise the descriptor limit");
  return std::min(limit.rlim_max, most) - reserve;
}

void set_abortive_close(const Fd& socket, bool abortive) {
  set_option(socket.get(), SOL_SOCKET, SO_LINGER, linger{.l_onoff = abortive, .l_linger = 0});
}

bool send_some(const Fd& socket, std::string& bytes) {
  if (bytes.empty()) return true;
  const ssize_t sent = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN;
  bytes.erase(0, sent);
  // Most connections are quiet most of the time, and a million buffers would add up.
  if (bytes.empty()) bytes.shrink_to_fit();
  return true;
}

Epoll::Epoll(Duration gathering_time)
    : set_(checked(epoll_create1(EPOLL_CLOEXEC), "create an epoll set")), gathering_time_(gathering_time) {}

std::span<const epoll_event> Epoll::wait(Micros timeout) {
  if (busy_) std::this_thread::sleep_until(returned_at_ + gathering_time_);
  const Instant began = steady_now();
  timeout = std::max<Micros>(timeout, 0);
  const timespec limit{.tv_sec = timeout / one_second, .tv_nsec = timeout % one_second * 1000};
  const int count = epoll_pwait2(set_.get(), ready_.data(), static_cast<int>(ready_.size()), &limit, nullptr);
  returned_at_ = steady_now();
  busy_ = count > 0 && count < std::ssize(ready_) && returned_at_ - began < gathering_time_;
  if (count < 0 && errno == EINTR) return {};
  return std::span(ready_).first(checked(count, "wait for sockets"));
}

void Epoll::control(int operation, const Fd& socket, uint32_t events, uint64_t key) {
  epoll_event event{.events = events, .data = {.u64 = key}};
  checked(epoll_ctl(set_.get(), operation, socket.get(), &event), "watch a socket");
}

}  // namespace hover::lab
