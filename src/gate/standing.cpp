#include "gate/standing.hpp"

namespace hover {
namespace {

struct StoredStanding {
  static constexpr uint32_t current_format = 0x57484501;  // "WHE", then 1.

  uint32_t format = current_format;
  Enrolment standing;
  uint64_t life = 0;
  int64_t drain_began = 0;  // On the clock of that life.
};

}  // namespace

Member::Member(Ipv4 self, const FleetConfig& config, const NodeKeys& keys, Channel& channel, ByteView stored,
               uint64_t life, uint64_t /*seed*/, Instant now)
    : self_(self), config_(config), life_(life), exchange_(channel, keys.set), in_force_(in_force(nullptr, config)) {
  const auto kept = decode<StoredStanding>(stored);
  if (!kept || kept->format != StoredStanding::current_format) return;
  standing_ = kept->standing;
  drain_began_ = kept->life == life ? Instant(Duration(kept->drain_began)) : now;
}

bool Member::handle(const Received& message, Instant now) {
  if (const auto* poll = std::get_if<Poll>(&message.message)) hear(message, *poll, now);
  if (const auto* request = std::get_if<SetRequest>(&message.message)) exchange_.serve(message, *request);
  const auto* part = std::get_if<SetPart>(&message.message);
  if (part == nullptr || !exchange_.take(message, *part, now)) return false;
  apply(*exchange_.set(), now);
  return true;
}

void Member::tick(Instant now) { exchange_.tick(now); }

std::optional<Bytes> Member::take_to_store() {
  if (!std::exchange(unstored_, false)) return std::nullopt;
  return encode(
      StoredStanding{.standing = standing_, .life = life_, .drain_began = drain_began_.time_since_epoch().count()});
}

void Member::apply(const SignedSet& set, Instant now) {
  if (set.version <= standing_.version) return;
  const Backend* found = set.set.find(self_);
  const Backend entry = found != nullptr ? *found : Enrolment{}.entry;
  if (entry.drain != standing_.entry.drain) drain_began_ = now;
  standing_ = {set.version, entry, set.set.settings.stamps};
  in_force_ = in_force(&set, config_);
  unstored_ = true;
}

bool Member::is_behind(const Poll& poll) const {
  const Version& mine = standing_.version;
  return poll.version > mine && (poll.version.epoch != mine.epoch || poll.concerns > mine.counter);
}

void Member::hear(const Received& message, const Poll& poll, Instant now) {
  // Changes to other backends are no concern of a gate, so 1,800 of them do not fetch each one.
  if (is_behind(poll) || !exchange_.set()) exchange_.heard(message, poll.version, now);
  if (poll.version > newest_poll_.version) newest_poll_ = poll;
  in_touch_until_ = now + 1s;
  if (is_draining() && poll.drain.drain == standing_.entry.drain) poll.drain.backdate(drain_began_, now);
}

bool Member::must_close(Instant now) const {
  if (now >= in_touch_until_ || is_behind(newest_poll_)) return false;
  // The margin covers a clock that runs fast by twice what NTP will ever slew it.
  return is_draining() && now - drain_began_ > drain_deadline() + drain_deadline() / 1000;
}

DrainAge Member::drain_age(Instant now) const { return DrainAge::since(standing_.entry.drain, drain_began_, now); }

}  // namespace hover
