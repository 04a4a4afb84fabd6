#include "gate/reminders.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "packet/gate/handshake.hpp"
#include "packet/gate/release.hpp"

namespace hover {
namespace {

// After 1, 3, 7, 15 and 31 s, as Linux does, and then on for as long as the cookie is good.
constexpr Duration first_wait = 1s;
constexpr Duration time_to_open = 50ms;
constexpr Duration longest_tick = 200ms;
constexpr double unearned_per_second = 20;
constexpr double earned_by_handshake = 1.0 / 3;  // Enough for a radio that loses one ACK in four.

constexpr size_t most_overdue = 65'536;

// The programs report this many SYNs a second, and two more for each that led to a connection.
constexpr double unearned_notices_per_second = 2'000;
constexpr double most_saved_notices = 2'000;

// An offer is a flood's if so many of its SYNs came in the last second, or of its repeats are overdue. SYNs with any
// other share some more notices, and the last of the budget.
constexpr size_t least_flood = 500;
constexpr double rare_notices_per_second = 200;
constexpr double repeats_kept_from_flood = 20;

// At about 2 microseconds each, a tenth of a core.
constexpr uint32_t waits_per_tick = 5'000;

}  // namespace

Reminders::Reminders(const GateView& gate, Host& host) : gate_(gate), host_(host) {
  for (const Notice& notice : gate.tables->recent_answers.notices) {
    if (notice.kind == Notice::Kind::answered) expect(notice, Instant::min(), Instant::min());
  }
}

void Reminders::take(const Notice& notice, Instant now, bool earns) {
  if (notice.kind == Notice::Kind::answered) {
    RecentAnswers& recent = gate_.tables->recent_answers;
    recent.notices[recent.next++ % RecentAnswers::size] = notice;
    return expect(notice, now + first_wait, now);
  }
  queue_.push({now + time_to_open, {}, notice.flow, notice.syn, earns});
  if (earns) ++opened_since_tick_;
  if (asked_.erase({notice.flow, notice.syn.isn}) != 0) budget_ += 1;
}

void Reminders::expect(const Notice& notice, Instant at, Instant rank) {
  const FlowHash hash = hash_flow(gate_.tables->key, notice.flow);
  const Handshake known = gate_.syns(hash).find(Handshake::named(hash, notice.syn.isn), host_.clock_ms());
  queue_.push({at, 2 * first_wait, notice.flow, notice.syn, false, rank, known});
  ++fresh_.at(notice.syn.offer);
}

void Reminders::tick(Duration elapsed, Instant now) {
  const double seconds = elapsed / 1.0s;
  const double opened = std::exchange(opened_since_tick_, 0);
  // A storm earns more in one tick than can be saved. What came during a pause is no such storm.
  const double earned = opened * earned_by_handshake;
  const double fresh = elapsed > longest_tick ? earned * (longest_tick / 1.0s) / seconds : earned;
  budget_ = std::min(budget_ + unearned_per_second * seconds + earned, most_saved + fresh);
  allow_notices(seconds, opened);
  gate_.tables->waits.set(waits_per_tick);

  // A first repeat that is on time is the likeliest to reach a real phone, so the others leave it half of the budget.
  while (!queue_.empty() && queue_.top().at <= now) {
    const Due due = queue_.top();
    queue_.pop();
    if (due.next_wait == 2 * first_wait) --fresh_.at(due.syn.offer);
    if (due.next_wait != Duration{}) asked_.erase({due.flow, due.syn.isn});
    const Handshake cached = pending(due);
    if (!cached) continue;
    if (due.next_wait == 2 * first_wait &&
        budget_ >= 1 + (gate_.tables->is_floods(due.syn) ? repeats_kept_from_flood : 0)) {
      repeat(due, cached, now);
    } else {
      put_off(due);
    }
  }
  while (!overdue_.empty() && budget_ >= most_saved / 2) {
    Due due = take_overdue();
    if (due.next_wait == 2 * first_wait) due.rank = Instant::min();
    if (const Handshake cached = pending(due)) repeat(due, cached, now);
  }
}

void Reminders::allow_notices(double seconds, double opened) {
  GateTables& tables = *gate_.tables;
  tables.syn_notices.set(static_cast<uint32_t>(
      std::min(tables.syn_notices.left() + unearned_notices_per_second * seconds, most_saved_notices) + 2 * opened));

  std::array<uint64_t, 4> floods{};
  const auto weigh = [&](size_t offer, size_t syns) {
    if (syns >= least_flood) floods.at(offer / 64) |= uint64_t{1} << offer % 64;
  };
  for (size_t offer = 0; offer < fresh_.size(); ++offer) weigh(offer, fresh_.at(offer));
  for (const auto& [offer, backlog] : overdue_) weigh(offer, backlog.size());
  for (size_t word = 0; word < floods.size(); ++word) tables.flood_offers[word].set(floods.at(word));
  // A finished handshake earns its notice back.
  const double rare = std::min(tables.rare_notices.left() + rare_notices_per_second * seconds, rare_notices_per_second);
  tables.rare_notices.set(static_cast<uint32_t>(rare + opened));
}

void Reminders::put_off(const Due& due) {
  overdue_[due.syn.offer].emplace(due.rank, due);
  if (++overdue_count_ <= most_overdue) return;
  Backlog& longest = std::ranges::max_element(overdue_, {}, [](const auto& one) { return one.second.size(); })->second;
  longest.erase(longest.begin());
  --overdue_count_;
}

// By turns it is the youngest of all, so that a flood delays no phone that comes after it, and the youngest with the
// rarest offer, so that a flood delays no phone whose SYN it does not imitate.
Reminders::Due Reminders::take_overdue() {
  const auto chosen =
      sent_ % 2 == 0
          ? std::ranges::max_element(overdue_, {}, [](const auto& one) { return one.second.rbegin()->first; })
          : std::ranges::min_element(overdue_, {}, [](const auto& one) { return one.second.size(); });
  Backlog& backlog = chosen->second;
  const Due due = backlog.extract(std::prev(backlog.end())).mapped();
  if (backlog.empty()) overdue_.erase(chosen);
  --overdue_count_;
  return due;
}

// The handshake, if its SYN-ACK is worth repeating.
Handshake Reminders::pending(const Due& due) {
  const uint64_t clock_ms = host_.clock_ms();
  const FlowHash hash = hash_flow(gate_.tables->key, due.flow);
  const bool repeats = due.next_wait != Duration{};
  Handshake cached = find_handshake(gate_, hash, due.syn, clock_ms);
  if (!cached && was_pushed_out(due.known, hash, clock_ms)) cached = due.known;
  if (!cached) return {};

  const Address& service = gate_.tables->service.address_for(due.flow);
  const SocketView socket = host_.socket(service, due.flow);
  end_handshake(gate_, socket, hash, clock_ms);
  // The kernel dropped the ACK, so the connection that was counted is not there, and only a census can say so.
  // Its next try will pass for a new connection, so this one earns nothing.
  if (!repeats && socket.state == SocketState::none) {
    gate_.tables->lost_notice.set(1);
    budget_ -= due.has_earned ? earned_by_handshake : 0;
  }
  // Another phone's socket that has proved nothing may be contested, which takes this one's ACKs.
  if (socket.state == SocketState::open && (socket.phone_isn() == due.syn.isn || socket.bytes_acked != 0)) return {};
  return repeats && service ? cached : Handshake{};
}

// For one that the cache lacks. A handshake that has finished has spent its cookie.
bool Reminders::was_pushed_out(const Handshake& known, FlowHash hash, uint64_t clock_ms) const {
  return known.left_ms(clock_ms) != 0 && gate_.syns(hash).may_have_lost(hash, clock_ms) &&
         !gate_.is_spent(hash, known.cookie, clock_ms);
}

void Reminders::repeat(const Due& due, const Handshake& cached, Instant now) {
  const GateTables& tables = *gate_.tables;
  const FlowHash hash = hash_flow(tables.key, due.flow);
  if (cached.state() == Handshake::State::answered) {
    gate_.syns(hash).change(cached, cached.in(Handshake::State::repeated, cached.word));
  }
  const Address& service = tables.service.address_for(due.flow);
  Syn syn = due.syn;
  syn.offer = cached.offer();
  const uint64_t clock_ms = host_.clock_ms();
  // Without the cache, a copy of its SYN may have had another answer since.
  const bool may_invite = takes_phones(tables, due.flow.service_port, clock_ms) &&
                          find_cookie(gate_, hash, cached.cookie, clock_ms) &&
                          !find_rival(gate_, hash, syn.isn, cached.age_ms(clock_ms), clock_ms);
  host_.send_to_phone(service, due.flow,
                      may_invite ? syn_ack_for(tables, hash, service.is_ipv4(), syn, cached.cookie)
                                 : question_about(tables, hash, cached));
  budget_ -= 1;
  ++sent_;
  asked_.emplace(due.flow, syn.isn);
  queue_.push({now + due.next_wait, 2 * due.next_wait, due.flow, due.syn, false, due.rank, cached});
}

}  // namespace hover
