#include "gate/standing.hpp"

#include "fleet/base/times.hpp"
#include "fleet/messages/closing_services.hpp"
#include "fleet/records/schema.hpp"
#include "packet/hash.hpp"

namespace hover {
namespace {

// Nobody polls a backend that has left the set, so one that was cut off during its removal must ask.
constexpr Duration forsaken_after = times::gate_forsaken_after;
// A balancer that is cut off does, so a gate also asks while no controller polls it. That is every gate when the
// controllers are down, so it asks seldom, and through no balancer.
constexpr Duration unwatched_after = times::gate_unwatched_after;
// A balancer that is this far behind has no better source than the gates, of which about `helpers` serve it.
constexpr Duration straggling_after = 2s;
constexpr uint32_t helpers = 20;
constexpr int most_unlisted_controllers = 7;
// No entry has this drain, so a quorum says that it stands only of a backend that has left.
constexpr uint64_t departure = UINT64_MAX;

// The signed copies follow. So a damaged file, or another fleet's, counts as none, and a host that has restarted
// can bring a balancer with an older set up to date.
struct StoredHeader {
  static constexpr uint32_t current_format = 0x57484501;  // "WHE", then 1.

  uint32_t format = current_format;
  uint64_t life = 0;
  uint64_t drain_began_ms = 0;  // On the clock of that life.
  Digest check{};               // Of the fields above.
};

StoredHeader checked(StoredHeader header) {
  header.check = {};
  header.check = digest(encode(header));
  return header;
}

Date latest_drain_date(const std::vector<SharedCopy>& copies, Ipv4 member) {
  Date latest;
  for (const SharedCopy& copy : copies)
    latest = std::max(latest, member_key(default_name, member).in(copy->records).drain.date);
  return latest;
}

// Whether another copy has a later request about the removal of a service that the set has as closing or gone.
bool disputes_closing(const std::vector<SharedCopy>& copies, const SignedSet& set) {
  const auto is_disputed = [&](const std::string& service) {
    const auto asked = [&](const SharedCopy& copy) { return service_key(service).in(copy->records).removal.date; };
    return std::ranges::any_of(
        copies, [&](const SharedCopy& copy) { return copy != set.copy && asked(copy) > asked(set.copy); });
  };
  const auto is_closing_disputed = [&](const ServiceEntry& service) {
    return service.stage == ServiceStage::closing && is_disputed(service.name);
  };
  return set.services && (std::ranges::any_of(*set.services, is_closing_disputed) ||
                          std::ranges::any_of(*set.former_doors, is_disputed, &FormerDoors::value_type::second));
}

}  // namespace

Member::Member(Ipv4 self, const FleetConfig& config, const NodeKeys& keys, Channel& channel, ByteView stored,
               uint64_t life, uint64_t seed, Instant now)
    : self_(self),
      config_(config),
      controllers_(config.controllers),
      life_(life),
      channel_(channel),
      own_exchange_(std::make_unique<SetExchange>(channel, keys.set, self)),
      exchange_(*own_exchange_),
      in_force_(in_force(nullptr, config)),
      started_at_(now),
      polled_at_(now),
      watched_at_(now),
      seeker_(self, config, channel, seed),
      services_seeker_(self, config, channel, remix(seed + 4)) {
  StoredHeader header;
  Reader reader(stored);
  reader.read(header);
  if (header.format != StoredHeader::current_format || header.check != checked(header).check) return;
  if (!exchange_.adopt(load_saved_state(reader.rest(), keys.set))) return;
  follow_set(now);
  taken_drain_ = standing_.entry.drain;
  if (header.life != life) return;
  drain_began_ = stored_began_ = Instant(std::chrono::milliseconds(static_cast<int64_t>(header.drain_began_ms)));
  unstored_ = false;
}

Member::Member(const Member& host, Channel& channel, uint64_t life, uint64_t seed, Instant now)
    : self_(channel.address()),
      config_(host.config_),
      controllers_(config_.controllers),
      life_(life),
      channel_(channel),
      exchange_(host.exchange_),
      in_force_(in_force(nullptr, config_)),
      started_at_(now),
      polled_at_(now),
      watched_at_(now),
      seeker_(self_, config_, channel, seed),
      services_seeker_(self_, config_, channel, remix(seed + 4)) {
  follow_set(now);
}

bool Member::handle(const Received& message, Instant now) {
  const Version followed = standing_.version;
  if (!own_exchange_) follow_set(now);
  if (const auto* poll = std::get_if<Poll>(&message.message)) hear(message, *poll, now);
  if (const auto* word = part_of(message.message, &Quorum::drain_stands)) {
    seeker_.take(*word, exchange_.keys(), now);
    services_seeker_.take(*word, exchange_.keys(), now);
  }
  if (std::holds_alternative<Hello>(message.message) && has_cause(now)) seeker_.repeat(message.from);
  if (std::holds_alternative<Hello>(message.message) && message.from == asked_for_news_)
    channel_.send(std::exchange(asked_for_news_, {}), NewsRequest{.since = version()});  // The first was not let in.
  if (!own_exchange_) return standing_.version != followed;
  const bool is_newer = exchange_.handle(message, now);
  if (is_newer && !last_balancer_) last_balancer_ = message.from;
  if (is_newer) follow_set(now);
  return is_newer;
}

void Member::tick(Instant now, bool has_connections) {
  if (own_exchange_) exchange_.tick(now);
  follow_set(now);
  if (own_exchange_) exchange_.offer(controllers_, last_balancer_, now);
  if (own_exchange_ && is_forsaken(now)) ask_for_news(now);
  if (wants_early_word(now, has_connections)) return seeker_.seek(standing_.entry.drain, grace(), now);
  if (!has_connections || due_drain(now) == 0) return;
  if (has_cause(now) || must_close(now)) return seeker_.seek(due_drain(now), drain_deadline(), now);
  if (now < wonder_at_) return;
  wonder_at_ = now + unwatched_after;
  seeker_.seek(departure, drain_deadline(), now, PermitSeeker::Way::direct);
}

// No poll tells a backend that has left of its removal, or of later services. Its host's own calls depend on both.
void Member::ask_for_news(Instant now) {
  if (now < ask_for_news_at_ || version() == Version{} || controllers_.empty()) return;
  ask_for_news_at_ = now + forsaken_after;
  asked_for_news_ = controllers_[(self_.value + now.time_since_epoch() / forsaken_after) % controllers_.size()];
  channel_.send(asked_for_news_, NewsRequest{.since = version()});
}

void Member::hear_of(const DrainAge& age, Instant now) {
  if (is_draining() && age.drain == standing_.entry.drain) age.backdate(drain_began_, now);
}

std::optional<Bytes> Member::take_to_store() {
  // HealthGossip moves a drain's start by a few milliseconds at many polls, which is not worth a write.
  if (!std::exchange(unstored_, false) && stored_began_ - drain_began_ < 1s) return std::nullopt;
  stored_began_ = drain_began_;
  earlier_drain_ = stored_drain();
  taken_drain_ = standing_.entry.drain;
  if (!own_exchange_) return std::nullopt;
  const auto began = std::chrono::ceil<std::chrono::milliseconds>(drain_began_.time_since_epoch());
  Bytes bytes = encode(checked({.life = life_, .drain_began_ms = static_cast<uint64_t>(began.count())}));
  std::ranges::copy(store_saved_state(exchange_.saved_state()), std::back_inserter(bytes));
  return bytes;
}

// A copy that the store has yet to take back may drain this backend, or call its drain off. Meanwhile the gate does
// what is safe either way: it takes no new connections, and ends none.
void Member::follow_set(Instant now) {
  if (SavedState held = exchange_.saved_state(); std::exchange(followed_, held) == held || !exchange_.set()) return;
  const SignedSet& set = *exchange_.set();
  const Backend* found = set.set.find(self_);
  Backend entry = found != nullptr ? *found : Enrolment{}.entry;
  const Backend offered = exchange_.offered_entry(self_).value_or(entry);
  is_disputed_ = offered.state != entry.state || offered.drain != entry.drain;
  if (is_disputed_ && entry.state == BackendState::active) {
    entry.state = BackendState::draining;
    entry.drain = offered.drain;
  }
  if (entry.drain != standing_.entry.drain) drain_began_ = now;
  standing_ = {set.version, entry, set.set.settings.stamps, poll_for(set, entry).concerns};
  seeker_.set_drain_date(latest_drain_date(exchange_.copies(), self_));
  is_closing_disputed_ = disputes_closing(exchange_.copies(), set);
  in_force_ = in_force(&set, config_);
  if (found != nullptr) pool_ = set.terms_of(entry.id).pool;
  spread_ = std::min<Duration>(found != nullptr ? set.terms_of(entry.id).spread_s * 1s : 0s, drain_deadline());
  unstored_ = true;
}

bool Member::is_behind(const Poll& poll) const {
  const Version& mine = standing_.version;
  // A version of another founding's may lack what this gate holds, and only a fetch can show that.
  if (exchange_.has_offers() || (exchange_.set() && !have_same_founding(poll.version, mine))) return true;
  return poll.version > mine && (poll.version.epoch != mine.epoch || poll.concerns > mine.counter);
}

void Member::hear(const Received& message, const Poll& poll, Instant now) {
  // Changes to other backends are no concern of a gate, so 1,800 of them do not fetch each one.
  if (is_behind(poll) || (wants_every_change_ && poll.version > version())) exchange_.heard(message, poll.version, now);
  fetch_for_straggler(message, poll, now);
  const Ipv4 neighbour = message.via ? message.via : message.from;
  seeker_.hear_from(neighbour, now);
  services_seeker_.hear_from(neighbour, now);
  polled_at_ = now;
  is_confirmed_ = is_confirmed_ || (poll.confirmed_life == life_ && !is_behind(poll));
  if (poll.is_controllers) learn_of_controller(message.from);
  const bool is_controllers = std::ranges::count(controllers_, message.from) != 0;
  if (is_controllers) watched_at_ = now;
  has_caught_up_ = has_caught_up_ || is_confirmed_ || (is_controllers && !is_behind(poll));
  if (poll.wants_claims) last_balancer_ = neighbour;
  hear_of(poll.drain, now);
}

// No time makes it forget one, since nobody polls a backend that has left.
void Member::learn_of_controller(Ipv4 controller) {
  if (std::ranges::count(controllers_, controller) != 0) return;
  if (controllers_.size() == config_.controllers.size() + most_unlisted_controllers)
    controllers_.erase(controllers_.end() - most_unlisted_controllers);
  controllers_.push_back(controller);
  seeker_.set_controllers(controllers_);
  services_seeker_.set_controllers(controllers_);
}

// A balancer that is cut off from the controllers and its peers still polls the gates. If it stays behind, some of them
// fetch the set that it lacks, and it takes that from them. Or it would go on sending clients to a drained backend, and
// vouch for the old set to one that has come back with an old disk.
void Member::fetch_for_straggler(const Received& message, const Poll& poll, Instant now) {
  if (now - newer_.heard_at >= straggling_after) {
    if (newer_.version > overdue_.version) overdue_ = newer_;
    if (poll.version > newer_.version) newer_ = {poll.version, message.from, message.via, now};
  }
  if (poll.version >= overdue_.version) {
    overdue_.from = message.from;
    overdue_.via = message.via;
  } else if (poll.wants_claims && poll.version != Version{} &&
             scale(static_cast<uint32_t>(remix(self_.value ^ now.time_since_epoch() / 10s)), poll.members) < helpers) {
    exchange_.heard({.from = overdue_.from, .via = overdue_.via}, overdue_.version, now);
  }
}

// The margin covers a clock that runs fast by twice what NTP will ever slew it.
bool Member::has_drained_for(Duration time, Instant now) const {
  return is_draining() && now - drain_began_ > time + time / 1000;
}

bool Member::is_spreading(Instant now) const {
  return !spares_all() && has_drained_for(grace(), now) && !is_overdue(now);
}

// Asking whether it has left the set comes first, since the seeker holds one word at a time.
bool Member::wants_early_word(Instant now, bool has_connections) const {
  const bool asks_to_close = due_drain(now) != 0 && (has_cause(now) || must_close(now) || now >= wonder_at_);
  if (!is_draining() || spares_all() || (has_connections && asks_to_close)) return false;
  return (has_connections && is_spreading(now)) || (told_drain_ && *told_drain_ != standing_.entry.drain);
}

Instant Member::spread_until(Instant now) const {
  return is_spreading(now) && seeker_.has_word(standing_.entry.drain, now) ? seeker_.good_until() : Instant::min();
}

Instant Member::confirm_closing(uint64_t services, Instant now) {
  if (is_closing_disputed_) return Instant::min();
  services_seeker_.seek(services, of_closing_services * 1s, now);
  return services_seeker_.has_word(services, now) ? services_seeker_.good_until() : Instant::min();
}

std::optional<ConfirmedDrain> Member::confirm_drain(uint64_t told, Instant now) {
  told_drain_ = told;
  if (!is_draining() || spares_all() || !seeker_.has_word(standing_.entry.drain, now)) return std::nullopt;
  return ConfirmedDrain{standing_.entry.drain, std::max(time_to_deadline(now), Duration{}), spread_,
                        seeker_.good_until()};
}

bool Member::is_unwatched(Instant now) const { return now - watched_at_ > times::longest_controller_round; }

bool Member::is_forsaken(Instant now) const { return now - polled_at_ > forsaken_after; }

bool Member::has_cause(Instant now) const {
  return is_overdue(now) || standing_.entry.state == BackendState::abandoned || is_forsaken(now);
}

uint64_t Member::due_drain(Instant now) const {
  if (spares_all()) return 0;
  if (is_overdue(now)) return standing_.entry.drain;
  return has_cause(now) || now - watched_at_ > unwatched_after ? departure : 0;
}

bool Member::must_close(Instant now) const { return due_drain(now) != 0 && seeker_.has_word(due_drain(now), now); }

uint64_t Member::drain(Instant now) const {
  return !is_draining() && must_close(now) ? departure : standing_.entry.drain;
}

std::optional<uint32_t> Member::unconfirmed_ms(Instant now) const {
  if (is_confirmed_) return std::nullopt;
  return std::clamp<int64_t>((now - started_at_) / 1ms, 0, UINT32_MAX);
}

DrainAge Member::drain_age(Instant now) const { return DrainAge::since(standing_.entry.drain, drain_began_, now); }

}  // namespace hover
