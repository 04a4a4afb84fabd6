#pragma once

// The socket calls that clients and chat servers share.

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>

#include "fleet/base/time.hpp"
#include "lab/check/records.hpp"
#include "os/fd.hpp"

namespace hover::lab {

// Raises this process's descriptor limit as far as it goes, and returns how many connections fit under it.
[[nodiscard]] size_t connection_capacity();

// An abortive close leaves no orphan behind to keep its namespace alive, which is right for a process that is killed.
void set_abortive_close(const Fd& socket, bool abortive);

// Sends as much of `bytes` as fits, and removes that from it. False if the connection has failed.
[[nodiscard]] bool send_some(const Fd& socket, std::string& bytes);

// An epoll set whose members are known by a number.
class Epoll {
 public:
  static constexpr size_t most_events = 512;

  // While events come less than `gathering_time` apart, each wait lets that much time pass since the last.
  explicit Epoll(Duration gathering_time);

  void add(const Fd& socket, uint32_t events, uint64_t key) { control(EPOLL_CTL_ADD, socket, events, key); }
  void change(const Fd& socket, uint32_t events, uint64_t key) { control(EPOLL_CTL_MOD, socket, events, key); }
  // The events stay valid until the next call.
  [[nodiscard]] std::span<const epoll_event> wait(Micros timeout);

 private:
  void control(int operation, const Fd& socket, uint32_t events, uint64_t key);

  Fd set_;
  Duration gathering_time_;
  Instant returned_at_;
  bool busy_ = false;
  std::array<epoll_event, most_events> ready_{};
};

}  // namespace hover::lab
