#include "gate/drain/drain.hpp"

#include <algorithm>
#include <utility>

namespace hover {
namespace {

constexpr Duration count_interval = 1s;
constexpr Duration draining_count_interval = 100ms;

}  // namespace

void Drain::follow(uint64_t drain) {
  if (std::exchange(drain_, drain) == drain) return;
  ticks_ = 0;
  count_at_ = {};
  must_close_ = opens_nothing_ = socket_dump_is_final_ = false;
  empty_socket_dumps_ = 0;
  awaited_ = 0;
  doomed_.stop();
}

void Drain::tick(Instant close_until, Duration elapsed, Instant now) {
  must_close_ = now < close_until;
  ++ticks_;
  if (now >= count_at_) {
    count_at_ = now + (drain_ != 0 && !is_empty() ? draining_count_interval : count_interval);
    if (must_close_ && !opens_nothing_) forget_handshakes();
    count_handshakes();
    // By the second tick, a SYN that another core was answering as the drain began is in the cache.
    const bool opened_nothing = std::exchange(opens_nothing_, drain_ != 0 && ticks_ > 1 && handshakes_ == 0);
    if (opens_nothing_ && !opened_nothing) forget_handshakes();  // Those that it does not wait for.
  }
  if (must_close_) doomed_.close_all_soon(elapsed, close_until);
  doomed_.note_closed();
}

void Drain::count_handshakes() {
  const uint64_t clock_ms = host_.clock_ms();
  handshakes_ = drain_ != 0 ? syns_.sweep_all(clock_ms) : syns_.sweep_quickly(clock_ms);
  if (handshakes_ == 0 && clock_ms < gate_.tables->unsure_until_ms.get()) handshakes_ = 1;
}

void Drain::forget_handshakes() {
  gate_.tables->unsure_until_ms.set(0);
  for (SynRow& row : std::span(gate_.syn_rows(), gate_.layout.rows)) row.clear();
}

void Drain::finish_socket_dump(const SocketDump& socket_dump) {
  if (!socket_dump_is_final_) return;
  empty_socket_dumps_ = socket_dump.is_empty() ? empty_socket_dumps_ + 1 : 0;
  if (!is_closing()) doomed_.fill(socket_dump);
}

}  // namespace hover
