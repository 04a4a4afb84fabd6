#include "balancer/paths/path_ledger.hpp"

#include <algorithm>
#include <utility>

#include "packet/tcp/numbers.hpp"

namespace hover {
namespace {

bool covers(const PathFaults& whole, const PathFaults& part) {
  return (part.dead_paths & ~whole.dead_paths) == 0 && (part.loss_percent == 0 || whole.loss_percent != 0) &&
         (!part.loses_large || whole.loses_large);
}

}  // namespace

void PathLedger::note_poll(uint32_t serial, const SentCounts& sent) {
  if (poll_) return;
  poll_ = serial;
  at_poll_ = sent;
}

std::optional<Deliveries> PathLedger::settle(uint32_t serial, const ArrivalCounts& arrived, const SentCounts& sent) {
  const std::optional<uint32_t> poll = std::exchange(poll_, std::nullopt);
  const SentCounts sent_before = std::exchange(at_answer_, sent);
  const ArrivalCounts before = std::exchange(arrived_, arrived);
  const SentCounts were_due = std::exchange(at_poll_before_, at_poll_);
  latecomers_ = 0;
  const bool are_whole = before.counts.size() == path_counters && arrived.counts.size() == path_counters;
  if (!poll || after(*poll, serial) || !are_whole || before.series != arrived.series) return std::nullopt;
  Deliveries deliveries;
  for (uint32_t counter = 0; counter < path_counters; ++counter) {
    const uint8_t expected = at_poll_.at(counter) - sent_before.at(counter);
    const uint8_t came = arrived.counts[counter] - before.counts[counter];
    const uint8_t most_in_time = sent.at(counter) - were_due.at(counter);
    latecomers_ += came - std::min(came, most_in_time);
    deliveries.at(counter) = {expected, static_cast<uint32_t>(expected - std::min(came, expected))};
  }
  return deliveries;
}

void FaultMemory::note_trial(const PathFaults& found, Instant now) {
  const PathFaults confirmed = in_both(std::exchange(last_, found), found);
  if (confirmed && !held_) hold_.begin(now);
  const bool is_news = !covers(held_, confirmed);
  const bool persists = held_ && covers(found, held_);
  held_ = persists || hold_.lasts(now) ? in_either(held_, confirmed) : confirmed;
  if (held_ && (is_news || persists || !hold_.lasts(now))) hold_.prolong(now);
}

bool FaultMemory::is_unsure() const { return !covers(held_, last_); }

}  // namespace hover
