#include "os/wait.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

namespace hover {
namespace {

constexpr int free_turns = 8;  // Enough for a handshake and a first message.
constexpr Duration longest_spin = 20us;

}  // namespace

unsigned wait_exactly(std::initializer_list<int> fds, Duration timeout) {
  std::array<pollfd, 8> watched{};
  size_t count = 0;
  for (const int fd : fds) watched.at(count++) = {.fd = fd, .events = POLLIN};
  timeout = std::max(timeout, Duration{});
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
  ppoll(watched.data(), count, &limit, nullptr);
  unsigned readable = 0;
  for (size_t i = 0; i < count; ++i) readable |= (watched[i].revents != 0 ? 1U : 0U) << i;
  return readable;
}

Instant now() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

unsigned wait_readable(std::initializer_list<int> fds, Duration timeout) {
  return wait_exactly(fds, std::chrono::ceil<std::chrono::milliseconds>(timeout));
}

// A token bucket: each turn moves the end of the rest on by one interval, from no further back than the free turns.
void Pacer::note_turn(Instant began, size_t packets, size_t limit) {
  if (packets == 0) return;
  const Instant rested = began - free_turns * interval_;
  rest_ends_at_ = packets == limit ? rested : std::clamp(rest_ends_at_, rested, began) + interval_;
}

unsigned Pacer::wait(Pair packets, int urgent) const {
  const Duration rest = rest_ends_at_ - now();
  if (rest <= Duration{}) return wait_readable({packets[0], packets[1], urgent}, 1h);
  return wait_exactly({-1, -1, urgent}, rest) | 0b11;
}

void SpinningMutex::lock() {
  if (mutex_.try_lock()) return;
  for (const Instant until = now() + longest_spin; now() < until;) {
    if (mutex_.try_lock()) return;
  }
  mutex_.lock();
}

Doorbell::Doorbell() : fd_(checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "make an eventfd")) {}

void Doorbell::ring() const { eventfd_write(fd(), 1); }

void Doorbell::clear() const {
  eventfd_t rings = 0;
  eventfd_read(fd(), &rings);
}

Signals::Signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  fd_ = Fd(checked(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "make a signalfd"));
}

std::optional<Signals::Request> Signals::take() const {
  signalfd_siginfo info{};
  if (read(fd(), &info, sizeof info) != sizeof info) return std::nullopt;
  return info.ssi_signo == SIGHUP ? Request::reload : Request::stop;
}

}  // namespace hover
