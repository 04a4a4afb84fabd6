#pragma once

#include <absl/functional/function_ref.h>

#include "gate/claims/claims.hpp"

namespace hover {

// Hands the live sockets of a socket dump to the host's Closer, longest silent first, and tells the claims of those
// that it has closed. Its owner decides when, and how many.
class ClosingQueue {
 public:
  ClosingQueue(const GateView& gate, Claims& claims, Host& host)
      : gate_(gate), claims_(claims), host_(host), closer_(host.make_closer()) {}

  // In place of those that are waiting.
  void fill(const SocketDump& socket_dump);
  // Hands over up to `most`. The socket dump is out of date, so it passes over each that is no longer `due`.
  void close(size_t most, Instant until, absl::FunctionRef<bool(const Flow&)> due);
  // Hands over the share for `elapsed`, at the pace of a deadline, which closes them all within a few seconds.
  void close_all_soon(Duration elapsed, Instant until);
  // Call it at each tick.
  void note_closed();
  // Empties the queue. Nothing is closed after this returns.
  void stop();

  [[nodiscard]] size_t listed() const { return socket_dump_.live().size(); }
  [[nodiscard]] size_t waiting() const { return listed() - next_; }
  // Handed over, and still counted by the claims.
  [[nodiscard]] size_t pending() const { return closer_->pending(); }
  [[nodiscard]] uint64_t closed() const { return closed_; }

 private:
  GateView gate_;
  Claims& claims_;
  Host& host_;
  std::unique_ptr<Closer> closer_;
  SocketDump socket_dump_;
  size_t next_ = 0;
  uint64_t closed_ = 0;
};

}  // namespace hover
