#include "balancer/paths/cut_watch.hpp"

namespace hover {
namespace {

// With the poll that follows a lost knock, these add up to under 0.5 s for a way that carries 100 packets a second.
constexpr uint32_t packets_per_knock = 35;
constexpr Duration knock_interval = 350ms;
constexpr Duration look_interval = 30ms;
constexpr Duration least_patience = 50ms;

}  // namespace

void CutWatch::watch(BackendId id, Duration patience, Instant now) {
  ways_.resize(std::max<size_t>(ways_.size(), index_of(id) + 1));
  ways_[index_of(id)] = {.due_at = now + knock_interval,
                         .patience = std::max(patience, least_patience),
                         .samples_left = table_.to(id).samples.left()};
}

void CutWatch::drop(BackendId id) {
  if (index_of(id) < ways_.size()) ways_[index_of(id)] = {};
}

void CutWatch::note_returned(BackendId id) {
  if (index_of(id) >= ways_.size()) return;
  Way& way = ways_[index_of(id)];
  if (std::exchange(way.awaits_knock, false)) way.due_at = way.knocked_at + knock_interval;
}

CutWatch::Findings CutWatch::tick(Duration elapsed, Instant now) {
  knocks_.earn(elapsed);
  Findings findings;
  for (size_t index = 0; index < ways_.size(); ++index) {
    Way& way = ways_[index];
    if (now < way.due_at) continue;
    if (way.awaits_knock) {
      findings.overdue.push_back(backend_id(index));
      way = {};
      continue;
    }
    // Packets are no longer counted once the samples have run out, but then the way is busy.
    const uint32_t left = table_.to(backend_id(index)).samples.left();
    if ((left == 0 || left + packets_per_knock <= way.samples_left) && knocks_.spend()) {
      findings.to_knock.push_back(backend_id(index));
      way = {now + way.patience, now, way.patience, left, true};
    } else {
      way.due_at = now + look_interval;
    }
  }
  return findings;
}

}  // namespace hover
