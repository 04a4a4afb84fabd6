#include "gate/drain.hpp"

#include <algorithm>
#include <utility>

namespace hover {
namespace {

constexpr Duration count_interval = 1s;
constexpr Duration draining_count_interval = 100ms;

// The resets are spread out, and with them the phones' return.
constexpr Duration closing_time = 4s;
constexpr size_t least_closed_at_once = 16;
constexpr size_t most_closed_at_once = 4096;  // Polls and lookups wait meanwhile.

}  // namespace

void Drain::follow(uint64_t drain) {
  if (std::exchange(drain_, drain) == drain) return;
  ticks_ = 0;
  count_at_ = {};
  must_close_ = opens_nothing_ = census_is_final_ = false;
  empty_censuses_ = 0;
  doomed_ = {};
}

std::vector<Flow> Drain::tick(Instant close_until, Duration elapsed, Instant now) {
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
  return is_closing() ? close_some(elapsed, close_until) : std::vector<Flow>{};
}

void Drain::count_handshakes() {
  const uint64_t clock_ms = host_.clock_ms();
  handshakes_ = 0;
  for (SynRow& row : std::span(gate_.syn_rows(), gate_.layout.rows)) handshakes_ += row.sweep(clock_ms);
  if (handshakes_ == 0 && clock_ms < gate_.tables->unsure_until_ms.get()) handshakes_ = 1;
}

void Drain::forget_handshakes() {
  gate_.tables->unsure_until_ms.set(0);
  for (SynRow& row : std::span(gate_.syn_rows(), gate_.layout.rows)) row.clear();
}

void Drain::finish_census(std::span<const Sighting> sockets) {
  if (!census_is_final_) return;
  empty_censuses_ = std::ranges::none_of(sockets, &Sighting::live) ? empty_censuses_ + 1 : 0;
  doomed_.clear();
  for (const Sighting& socket : sockets) {
    if (must_close_ && socket.live) doomed_.push_back(socket.flow);
  }
  all_doomed_ = doomed_.size();
}

std::vector<Flow> Drain::close_some(Duration elapsed, Instant until) {
  const size_t due =
      std::clamp<size_t>(all_doomed_ * elapsed / closing_time, least_closed_at_once, most_closed_at_once);
  std::vector<Flow> closed;
  for (size_t done = 0; done < due && !doomed_.empty() && !host_.has_passed(until); ++done, doomed_.pop_back()) {
    const Flow& flow = doomed_.back();
    if (host_.destroy_socket(gate_.tables->service.address_for(flow), flow)) closed.push_back(flow);
  }
  closed_ += closed.size();
  return closed;
}

}  // namespace hover
