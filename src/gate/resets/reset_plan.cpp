#include "gate/resets/reset_plan.hpp"

namespace hover {
namespace {

constexpr uint8_t passes_if_unheard = 4;
constexpr uint8_t most_passes = 8;
// If a pass finds that one in so many was missed, about one in a million is missed by this pass too.
constexpr uint32_t tried_per_tolerated_miss = 1'000;
// Times the passes so far. The last challenges come in meanwhile, and one brief loss cannot take every try.
constexpr Duration rest = 1s;

bool is_odd(uint32_t line) { return line % 2 != 0; }

}  // namespace

void HeldLines::amend(const Amendment& amendment) {
  const auto& [line, entry] = amendment;
  if (line >= entries_.size()) {
    entries_.resize(line + 1);
    has_moved_.resize(line + 1);
  }
  const ListEntry former = std::exchange(entries_[line], entry);
  connections_.at(line % 2) += (entry ? 1 : 0) - (former ? 1 : 0);
  has_moved_[line] = former.flow == entry.flow && (has_moved_[line] || former != entry);
}

void HeldLines::correct(uint32_t line, const Orphan& orphan) {
  entries_[line] = {orphan.flow, orphan.ack, orphan.seq};
  has_moved_[line] = true;
}

ResetPlan::Mark& ResetPlan::mark_of(uint32_t line) {
  if (line >= marks_.size()) marks_.resize(lines_.size());
  return marks_[line];
}

bool ResetPlan::is_in_pass(bool is_odd) const {
  return (is_odd == has_odd_lines_) == (pass_ == 0) || (pass_ > 1 && !has_partner_);
}

bool ResetPlan::is_due(uint32_t line) {
  return is_in_pass(is_odd(line)) && lines_[line] && mark_of(line).tries <= pass_ &&
         (!takes_only_moved_ || lines_.has_moved(line));
}

// A line that is taken ahead of its pass counts as tried in that one.
uint32_t ResetPlan::choose(uint32_t line) {
  const bool is_early = !is_in_pass(is_odd(line));
  mark_of(line) = {.tries = static_cast<uint8_t>(pass_ + (is_early ? 2 : 1))};
  tried_ += is_early ? 0 : 1;
  return line;
}

// Moves the cursor to the next line of the pass, if there is one.
bool ResetPlan::seek() {
  for (;; cursor_ = 0) {
    for (; cursor_ < lines_.size(); ++cursor_) {
      if (is_due(cursor_)) return true;
    }
    if (!std::exchange(takes_only_moved_, false)) return false;
  }
}

std::optional<uint32_t> ResetPlan::next() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    if (mark_of(waiting_.front()).is_waiting) return choose(waiting_.front());
  }
  return !rests_until_ && seek() ? std::optional(choose(cursor_)) : std::nullopt;
}

void ResetPlan::tick(Instant now) {
  if (!rests_until_ && !seek()) rests_until_ = now + (pass_ + 1) * rest;
  if (is_done_ || !rests_until_ || (now < *rests_until_ && (pass_ != 0 || has_partner_))) return;
  is_done_ = !needs_another_pass();
  if (is_done_) return;
  ++pass_;
  rests_until_.reset();
  cursor_ = tried_ = found_ = 0;
  takes_only_moved_ = is_repeating();
}

bool ResetPlan::needs_another_pass() const {
  const int passes = pass_ + 1;
  if (!is_repeating()) return true;
  if (!has_heard_answer_) return passes < passes_if_unheard;
  return passes < most_passes && found_ > tried_ / tried_per_tolerated_miss;
}

ResetPlan::Answer ResetPlan::hear(uint32_t line) {
  Mark& mark = mark_of(line);
  if (mark.tries != 0) {
    has_heard_answer_ = true;
    if (mark.tries == pass_ + 1 && !mark.was_found) ++found_;
    mark.was_found = true;
  }
  if (mark.tries != 0 || is_done_) return Answer::now;
  if (!mark.is_waiting && (is_in_pass(is_odd(line)) || !has_partner_)) {
    mark.is_waiting = true;
    waiting_.push_back(line);
  }
  return Answer::later;
}

uint32_t ResetPlan::untold() const {
  if (rests_until_) return waiting_.size();
  uint32_t lines = 0;
  for (const bool odd : {false, true})
    lines += is_in_pass(odd) || (pass_ == 0 && !has_partner_) ? lines_.connections(odd) : 0;
  return std::max(lines, tried_ + 1) - tried_;
}

}  // namespace hover
