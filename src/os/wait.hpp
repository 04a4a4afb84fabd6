// What an event loop sleeps on.
#pragma once

#include <array>
#include <initializer_list>
#include <mutex>
#include <optional>

#include "fleet/time.hpp"
#include "os/fd.hpp"

namespace hover {

// Counts the time that the host is suspended too, so a sleep looks like the pause that it is.
[[nodiscard]] Instant now();

// Sleeps until one of up to 8 descriptors is readable, or for `timeout`. Bit i of the result: the i-th is readable.
// Negative descriptors are ignored.
unsigned wait_exactly(std::initializer_list<int> fds, Duration timeout);
// The same, with the timeout rounded up to whole milliseconds.
unsigned wait_readable(std::initializer_list<int> fds, Duration timeout);

// Rations a packet loop's wake-ups, since waking costs more than a packet does.
//
// A quiet loop takes each packet as it comes. One that is woken more often than once an `interval` rests between its
// turns, and then takes what has gathered. One that has a backlog never rests. No rest is longer than `interval`.
class Pacer {
 public:
  using Pair = std::array<int, 2>;

  explicit Pacer(Duration interval) : interval_(interval) {}

  // Call after each turn, with the most packets that it read from one descriptor and the most that it could have.
  void note_turn(Instant began, size_t packets, size_t limit);

  // As wait_readable() on all three in order, but during a rest only `urgent` wakes it. After a rest `packets` are
  // reported as readable without asking.
  [[nodiscard]] unsigned wait(Pair packets, int urgent) const;

  [[nodiscard]] Instant rest_ends_at() const { return rest_ends_at_; }

 private:
  Duration interval_;
  Instant rest_ends_at_;
};

// A mutex for many short holds. Sleeping and being woken takes longer than a hold does, and once threads queue up
// asleep the mutex is mostly held by nobody. So a thread first spins.
class SpinningMutex {
 public:
  void lock();
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

// Lets one thread wake another.
class Doorbell {
 public:
  Doorbell();
  void ring() const;
  void clear() const;
  [[nodiscard]] int fd() const { return fd_.get(); }

 private:
  Fd fd_;
};

// Turns SIGTERM, SIGINT and SIGHUP into events. Make it before any thread, so that they all inherit the mask.
class Signals {
 public:
  enum class Request : uint8_t { stop, reload };

  Signals();
  [[nodiscard]] std::optional<Request> take() const;
  [[nodiscard]] int fd() const { return fd_.get(); }

 private:
  Fd fd_;
};

}  // namespace hover
