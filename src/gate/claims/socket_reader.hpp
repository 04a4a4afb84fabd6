#pragma once

#include <deque>

#include "gate/claims/claims.hpp"

namespace hover {

// Reads the kernel's sockets for the table of connections, which so gets their numbers and hears when they have gone.
//
// A socket is read as soon as a notice or a dump tells of it. It is read again every two seconds while its numbers
// move, and seldom once they have stopped.
class SocketReader {
 public:
  SocketReader(const GateView& gate, Host& host, Claims& claims) : gate_(gate), host_(host), claims_(claims) {}

  // Call it before answering a poll, so that new claims have their numbers. Like tick(), it takes a millisecond or two
  // at most.
  void read_new(Instant now);
  void tick(Duration elapsed, Instant now);

  [[nodiscard]] const ConnectionTable& table() const { return claims_.table(); }
  // Whether it has work for an early tick.
  [[nodiscard]] bool is_busy() const { return claims_.has_unread() || !early_.empty(); }
  // Whether it has read every socket of a dump.
  [[nodiscard]] bool lists_all() const { return lists_all_; }

 private:
  using Line = ConnectionTable::Line;
  using Queue = std::deque<std::pair<Instant, Line>>;

  void read(std::span<const Line> lines, bool is_first, Instant now);

  GateView gate_;
  Host& host_;
  Claims& claims_;
  Queue early_;                  // Lines whose notices came before their sockets, and when to read them again.
  Queue moving_;                 // The same for those that changed at their last reading.
  std::vector<bool> is_moving_;  // By line.
  size_t next_swept_ = 0;
  double sweeps_due_ = 0;
  bool lists_all_ = false;
};

}  // namespace hover
