#pragma once

#include "fleet/base/time.hpp"
#include "gate/drain/closing_queue.hpp"
#include "gate/handshake/syn_sweep.hpp"

namespace hover {

// Finds out when a draining backend is empty for good, and at the deadline makes it so.
//
// With SYNs refused, and a SYN cache that is empty and has lost nothing, no cookie is accepted. A backend that is found
// empty after that stays so.
class Drain {
 public:
  Drain(const GateView& gate, Claims& claims, Host& host) : gate_(gate), host_(host), doomed_(gate, claims, host) {}

  // `drain` names the drain, or is zero. Call it once the gate refuses SYNs. Nothing more is closed for an earlier one.
  void follow(uint64_t drain);

  // The deadline has passed, by a word that is good until `close_until`.
  void tick(Instant close_until, Duration elapsed, Instant now);

  void note_answered(const Flow& flow) { syns_.note_answered(flow); }

  void begin_socket_dump() { socket_dump_is_final_ = opens_nothing_; }
  void finish_socket_dump(const SocketDump& socket_dump);
  // So many sockets are away after the deadline. Each is to be closed as soon as it is restored.
  void watch_for(size_t sockets) { awaited_ = sockets; }

  // Whether another socket dump could end it.
  [[nodiscard]] bool needs_socket_dump() const {
    return opens_nothing_ && (!is_empty() || awaited_ != 0) && !is_closing();
  }
  [[nodiscard]] bool must_close() const { return must_close_; }
  [[nodiscard]] bool is_closing() const { return must_close_ && (doomed_.waiting() != 0 || doomed_.pending() != 0); }
  [[nodiscard]] bool may_hold_connections() const { return drain_ != 0 && !is_empty() && handshakes_ == 0; }

  // At least 1 while the cache may have lost one.
  [[nodiscard]] uint32_t handshakes() const { return handshakes_; }
  [[nodiscard]] uint64_t closed() const { return doomed_.closed(); }

 private:
  // A listing can skip a socket when others come and go beside it.
  [[nodiscard]] bool is_empty() const { return empty_socket_dumps_ >= 2; }
  void count_handshakes();
  void forget_handshakes();

  GateView gate_;
  SynSweep syns_{gate_};
  Host& host_;
  uint64_t drain_ = 0;
  uint32_t ticks_ = 0;  // Of this drain.
  uint32_t handshakes_ = 0;
  Instant count_at_;
  bool must_close_ = false;
  bool opens_nothing_ = false;
  bool socket_dump_is_final_ = false;
  uint32_t empty_socket_dumps_ = 0;
  size_t awaited_ = 0;
  ClosingQueue doomed_;  // It is filled before the deadline, since listing a dense backend takes seconds.
};

}  // namespace hover
