#include "gate/drain/closing_queue.hpp"

namespace hover {
namespace {

// The resets are spread out, and with them the clients' return.
constexpr Duration closing_time = 4s;
constexpr size_t least_closed_at_once = 16;

}  // namespace

void ClosingQueue::fill(const SocketDump& socket_dump) {
  socket_dump_ = socket_dump;
  next_ = 0;
}

void ClosingQueue::close(size_t most, Instant until, absl::FunctionRef<bool(const Flow&)> due) {
  most = std::min(most, closer_->room());
  std::vector<SocketEntry> chosen;
  // Polls wait for this, so it passes over only so many at a time.
  for (const size_t end = next_ + std::min(waiting(), Closer::most_pending); chosen.size() < most && next_ < end;) {
    if (const SocketEntry& socket = socket_dump_.live()[next_++]; due(socket.flow)) chosen.push_back(socket);
  }
  closer_->close(HeldAddresses(gate_), chosen, until);
}

// The kernel would also destroy a socket that has entered TIME_WAIT since the socket dump, whose client may yet need
// its last ACK again. Such a one has given notice of its FIN, so only those that have are looked at afresh.
void ClosingQueue::close_all_soon(Duration elapsed, Instant until) {
  const size_t due = std::max<size_t>(listed() * elapsed / closing_time, least_closed_at_once);
  close(due, until, [&](const Flow& flow) {
    return claims_.is_open(flow) || host_.socket(address_for(gate_, flow), flow).state != SocketState::time_wait;
  });
}

// The notices of so many resets may be lost, and one whose server had sent a FIN would then pass for an orderly end.
void ClosingQueue::note_closed() {
  for (const Flow& flow : closer_->take_closed()) {
    claims_.take({.flow = flow, .kind = Notice::Kind::aborted});
    ++closed_;
  }
}

void ClosingQueue::stop() {
  closer_->stop();
  fill({});
}

}  // namespace hover
