#include "fleet/upgrade/dialect.hpp"

namespace hover::upgrade {
namespace {

// A poll may go by two ways at once, and statuses come in bursts.
constexpr uint32_t polls_without_knock = 2;
constexpr uint32_t statuses_per_knock = 8;
// Mere loss must not add to the work of relays.
constexpr uint32_t polls_without_relayed_knock = 12;

// A healthy 0.5.0 gate sends a checkup to a poll that wants no claims if its serial is one more than a multiple of 16.
constexpr uint32_t checkup_serial = 0xffff'fff1;

// An ailing one sends a checkup with every answer, and some may be lost.
constexpr uint8_t answers_until_ailments_lapse = 3;

}  // namespace

void Dialect::meet(uint64_t offer) { release_ = is_old(offer) ? Release::old : Release::current; }

void Dialect::hear_stranger(uint64_t offer) {
  if (release_ == Release::unknown && !is_old(offer)) release_ = Release::current;
}

std::optional<std::vector<OldMessage>> Dialect::translate(const Message& message) const {
  if (release_ == Release::current) return std::nullopt;
  std::vector<OldMessage> messages = write_old(message);
  if (release_ == Release::unknown && messages.empty()) return std::nullopt;

  // A controller needs a checkup for the gate's release, and a balancer for its sealing. A balancer that has none of
  // the gate's claims has not been polling it, and may have missed a change.
  const auto* poll = std::get_if<Poll>(&message);
  if (poll == nullptr || release_ != Release::old) return messages;
  if (!checkup_ || (poll->wants_claims && poll->cursor.log == 0)) {
    Poll extra = *poll;
    extra.serial = checkup_serial;
    extra.wants_claims = false;
    messages.insert(messages.begin(), write_old(extra).front());
  }
  return messages;
}

bool Dialect::must_knock_after(const Message& message, bool is_relayed) {
  if (std::holds_alternative<Poll>(message))
    return ++unanswered_ > (is_relayed ? polls_without_relayed_knock : polls_without_knock);
  return std::holds_alternative<Status>(message) && ++unanswered_ % statuses_per_knock == 0;
}

bool Dialect::complete(uint8_t type, uint64_t session, Message& message) {
  unanswered_ = 0;
  auto* answer = std::get_if<PollAnswer>(&message);
  if (answer == nullptr || !is_old(session)) return true;
  if (type == old_checkup_type) {
    checkup_ = std::move(answer->checkup);
    answers_without_checkup_ = 0;
    return false;
  }
  if (answer->serial == checkup_serial) return false;
  if (checkup_ && answers_without_checkup_++ == answers_until_ailments_lapse) checkup_->ailments.clear();
  answer->checkup = checkup_;
  return true;
}

}  // namespace hover::upgrade
