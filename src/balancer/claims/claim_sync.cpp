#include "balancer/claims/claim_sync.hpp"

namespace hover {
namespace {

// This keeps the answers within the socket's buffer when thousands of gates have snapshots to send. A gate
// has one poll's pages on their way at most, and then goes to the back of the queue.
constexpr uint32_t max_hurried = 1024;

// A tick reads every answer that has come, and lookups wait meanwhile. So many pages take about 10 ms.
constexpr uint32_t pages_per_tick = 1'024;
constexpr uint32_t least_pages_per_tick = 32;

}  // namespace

void ClaimSync::reset(BackendId id, bool is_member, bool keeps_claims) {
  gates_.resize(std::max<size_t>(gates_.size(), index_of(id) + 1));
  Source& gate = gates_[index_of(id)];
  if (!keeps_claims || !gate.cursor.is_complete()) index_.forget(id);
  end_hurry(gate);
  gate = {.complete_at = is_member ? Instant::min() : Instant::max()};
  if (is_member) index_.await(id);
  complete_at_ = heard_at_ = Instant::min();
}

void ClaimSync::fill(BackendId id, Poll& poll) {
  Source& gate = gates_[index_of(id)];
  end_hurry(gate);
  poll.wants_claims = poll.reads_numbers = true;
  poll.cursor = gate.cursor;
  poll.early_pages = early_pages_;
  gate.last_poll = poll.serial;
}

void ClaimSync::take(BackendId id, const PollAnswer& answer, std::optional<Instant> asked_at) {
  Source& gate = gates_[index_of(id)];
  const bool ends_stream = gate.pages_awaited > 1 && answer.serial == gate.last_poll;
  end_hurry(gate);
  const ClaimPage& page = answer.claims;
  if (!apply(id, page)) {
    if (ends_stream && page.follows.log != 0) ask_soon(id);  // An early page was lost or overtaken.
  } else if (page.more) {
    ask_soon(id);
  } else if (asked_at) {
    gate.complete_at = *asked_at;
  }
}

// Returns false if it is not the gate's next page.
bool ClaimSync::apply(BackendId id, const ClaimPage& page) {
  Source& gate = gates_[index_of(id)];
  if (page.follows != gate.cursor || page.next.log == 0 || !index_.apply(id, page)) return false;
  gate.cursor = page.next;
  gate.has_more = page.more;
  if (page.next.is_complete()) gate.has_enough = true;
  return true;
}

void ClaimSync::tick(Instant now, absl::FunctionRef<bool(BackendId)> is_excused) {
  complete_at_ = heard_at_ = now;
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    const Instant at = gates_[index].complete_at;
    complete_at_ = std::min(complete_at_, at);
    if (at < heard_at_ && !is_excused(backend_id(index))) heard_at_ = at;
  }
}

// A rescue costs about what a page does. A flood's lookups find no owner, so it cannot hold the claims back.
void ClaimSync::make_way_for(uint32_t rescues) {
  pages_left_ = pages_per_tick - std::min(2 * rescues, pages_per_tick - least_pages_per_tick);
}

void ClaimSync::start_over() {
  for (Source& gate : gates_) gate.has_enough = false;
}

void ClaimSync::ask_soon(BackendId id) {
  Source& gate = gates_[index_of(id)];
  if (gate.queued) return;
  gate.queued = !gate.has_enough;
  queues_.at(*gate.queued).push_back(id);
}

bool ClaimSync::has_room(bool urgent) const {
  return hurried_[0] + hurried_[1] < max_hurried && (urgent || (pages_left_ > 0 && !has_urgent()));
}

std::optional<BackendId> ClaimSync::take_queued() {
  for (const bool urgent : {true, false}) {
    std::deque<BackendId>& queue = queues_.at(urgent);
    while (!queue.empty() && has_room(urgent)) {
      const BackendId id = queue.front();
      queue.pop_front();
      if (gates_[index_of(id)].queued == urgent) return id;  // Otherwise it has been reset.
    }
  }
  return std::nullopt;
}

// The gates that have more to tell share the room, so a few dense ones fill it as thousands of small ones do.
uint8_t ClaimSync::spare_pages(BackendId id) const {
  if (!gates_[index_of(id)].has_more) return 0;
  const size_t sharing = gates_hurried_ + queues_[0].size() + queues_[1].size() + 1;
  return std::clamp<size_t>(max_hurried / sharing, 1, ClaimPage::max_early + 1) - 1;
}

void ClaimSync::begin_hurry(Source& gate) {
  gate.hurried = std::exchange(gate.queued, std::nullopt);
  gate.pages_awaited = std::exchange(early_pages_, 0) + 1;
  hurried_.at(gate.hurried.value()) += gate.pages_awaited;
  ++gates_hurried_;
  pages_left_ -= *gate.hurried ? 0 : std::min<uint32_t>(gate.pages_awaited, pages_left_);
}

void ClaimSync::end_hurry(Source& gate) {
  const auto urgent = std::exchange(gate.hurried, std::nullopt);
  if (!urgent) return;
  hurried_.at(*urgent) -= std::exchange(gate.pages_awaited, 0);
  --gates_hurried_;
}

}  // namespace hover
