#include "gate/resets/reset_checks.hpp"

namespace hover {
namespace {

constexpr Duration answer_life = 1s;
constexpr Duration repeat_after = AskResetCheck::patience + 50ms;
constexpr Duration doubt_life = 1s;

}  // namespace

void ResetChecks::add(uint32_t line, const Flow& flow) {
  if (batches_.empty() || batches_.back().question.serial != 0 ||
      batches_.back().lines.size() == AskResetCheck::max_flows)
    batches_.emplace_back();
  batches_.back().lines.push_back(line);
  batches_.back().question.flows.push_back(flow);
}

std::vector<AskResetCheck> ResetChecks::take_questions(Instant now) {
  for (; !doubted_.empty() && doubted_.front().ask_at <= now && batches_.size() < most_batches / 2;
       doubted_.pop_front())
    add(doubted_.front().line, doubted_.front().flow);
  std::vector<AskResetCheck> due;
  for (Batch& batch : batches_) {
    if (now >= batch.good_until) {
      batch.question.serial = ++serial_;
      batch.good_until = now + answer_life;
      batch.answer.reset();
    } else if (batch.answer || now < batch.ask_at) {
      continue;
    }
    batch.ask_at = now + repeat_after;
    due.push_back(batch.question);
  }
  return due;
}

void ResetChecks::take(const ResetCheck& answer) {
  for (Batch& batch : batches_) {
    if (batch.question.serial == answer.serial) batch.answer = answer;
  }
}

std::vector<std::pair<uint32_t, Flow>> ResetChecks::take_cleared(size_t enough, Instant now) {
  std::vector<std::pair<uint32_t, Flow>> cleared;
  std::erase_if(batches_, [&](const Batch& batch) {
    if (!batch.answer || now >= batch.good_until || cleared.size() >= enough) return false;
    for (size_t place = 0; place < batch.lines.size(); ++place) {
      if ((batch.answer->in_use >> place & 1) != 0) continue;
      if ((batch.answer->in_doubt >> place & 1) != 0) {
        doubted_.push_back({now + doubt_life, batch.lines[place], batch.question.flows[place]});
      } else {
        cleared.emplace_back(batch.lines[place], batch.question.flows[place]);
      }
    }
    return true;
  });
  return cleared;
}

}  // namespace hover
