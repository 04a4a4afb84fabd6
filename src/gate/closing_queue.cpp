#include "gate/closing_queue.hpp"

namespace hover {

void ClosingQueue::fill(const Census& census) {
  census_ = census;
  next_ = 0;
}

void ClosingQueue::close(size_t most, Instant until, absl::FunctionRef<bool(const Flow&)> due) {
  most = std::min(most, closer_->room());
  std::vector<Sighting> chosen;
  // Polls wait for this, so it passes over only so many at a time.
  for (const size_t end = next_ + std::min(waiting(), Closer::most_pending); chosen.size() < most && next_ < end;) {
    if (const Sighting& socket = census_.live()[next_++]; due(socket.flow)) chosen.push_back(socket);
  }
  closer_->close(tables_.service, chosen, until);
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
