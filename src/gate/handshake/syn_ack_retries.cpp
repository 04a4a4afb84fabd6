#include "gate/handshake/syn_ack_retries.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <utility>

#include "packet/gate/handshake/handshake.hpp"
#include "packet/gate/tcp/judge.hpp"

namespace hover {
namespace {

// After 1, 3, 7, 15 and 31 s, as Linux does, and then on for as long as the cookie is good.
constexpr Duration first_wait = 1s;
// From this long after a SYN's last answer, a balancer may be about to give its next copy to another backend.
constexpr uint32_t sole_answer_ms = 2'500;
constexpr Duration time_to_open = 50ms;
constexpr Duration longest_tick = 200ms;
constexpr Duration longest_restart = 31s;  // Of a server.
constexpr double unearned_per_second = 20;
constexpr double earned_by_handshake = 1.0 / 3;  // Enough for a radio that loses one ACK in four.

constexpr size_t most_overdue = 65'536;

// The programs report this many SYNs a second, and two more for each that led to a connection.
constexpr double unearned_notices_per_second = 2'000;
constexpr double most_saved_notices = 2'000;

// A look is a flood's if so many of its SYNs came in the last second, or of its repeats are overdue. SYNs with any
// other share the last of the budget. There are spare notices for those with other options, and as many for those from
// familiar networks.
constexpr size_t least_flood = 500;
constexpr double spare_notices_per_second = 200;
constexpr double repeats_kept_from_flood = 20;
constexpr uint32_t least_crowd = 32;

// At about 2 microseconds each, a tenth of a core.
constexpr uint32_t waits_per_tick = 5'000;

// A Linux NAT follows another backend's answer only if nothing has passed since the SYN's copy. Clients send copies a
// little after whole seconds, so a late repeat waits until it is clear of those.
Duration wait_for_lull(uint32_t age_ms) {
  constexpr uint32_t lull_from_ms = 400;
  constexpr uint32_t lull_ms = 400;
  const uint32_t since_lull_ms = (age_ms - lull_from_ms) % 1000;
  return age_ms >= sole_answer_ms && since_lull_ms >= lull_ms ? (1000 - since_lull_ms) * 1ms : 0ms;
}

uint64_t sender_of(const Flow& flow) { return flow.client.is_ipv4() ? flow.client.tail : flow.client.head; }

constexpr auto length_of = [](const auto& backlog) { return backlog.second.size(); };

}  // namespace

SynAckRetries::SynAckRetries(const GateView& gate, Host& host) : gate_(gate), host_(host) {
  const uint64_t clock_ms = host.clock_ms();
  absl::flat_hash_set<std::pair<Flow, uint32_t>> seated;
  const auto resume = [&](const Seat& waiting, Seat* seat) {
    const auto began_ms = static_cast<int64_t>(clock_ms - waiting.handshake.age_ms(clock_ms));
    carry_on(admit(waiting, seat, Instant{began_ms * 1ms}), waiting.repeats);
    seated.emplace(waiting.flow, waiting.syn.isn);
  };
  for (Seat& seat : std::span(gate.room->seats(), RetryQueue::seats_for(gate.layout.rows)))
    seat.handshake ? resume(seat, &seat) : free_seats_.push_back(&seat);
  // A gate of 0.5.0 has no waiting room, and leaves only these.
  for (const Notice& notice : gate.tables->recent_answers.notices) {
    if (notice.kind != Notice::Kind::answered || seated.contains({notice.flow, notice.syn.isn})) continue;
    if (const Seat waiting = seat_for(notice); waiting.handshake) resume(waiting, take_seat(waiting));
  }
}

// A repeat may have gone unsent with the last process, so the next is early. But it keeps to the backoff: a quarter of
// its wait must have passed, so no number of restarts adds a repeat to a cookie's life.
void SynAckRetries::carry_on(Due due, uint8_t repeats) {
  if (repeats == 0) return put_off(due);
  const Duration wait = first_wait * (1 << std::min<int>(repeats, 16));
  const Duration least_age = wait - first_wait + wait / 4;
  due.at += least_age - first_wait;
  due.next_wait = 2 * wait;
  due.known.age_ms(host_.clock_ms()) * 1ms >= least_age ? put_off(due) : queue_.push(due);
}

void SynAckRetries::take(const Notice& notice, Instant now, bool earns) {
  if (notice.kind == Notice::Kind::answered) {
    RecentAnswers& recent = gate_.tables->recent_answers;
    recent.notices[recent.next++ % RecentAnswers::size] = notice;
    const Seat waiting = seat_for(notice);
    const Due due = admit(waiting, waiting.handshake ? take_seat(waiting) : nullptr, now);
    ++fresh_[due.look];
    return queue_.push(due);
  }
  if (const auto open = by_network_.find(network_of(notice.flow));
      open == by_network_.end() || open->second < least_flood)
    gate_.room->familiar.add(gate_.tables->key, notice.flow.client);
  queue_.push(Due{.at = now + time_to_open, .flow = notice.flow, .syn = notice.syn, .has_earned = earns});
  if (earns) ++opened_since_tick_;
  if (asked_.erase({notice.flow, notice.syn.isn}) != 0) budget_ += 1;
}

uint32_t SynAckRetries::network_of(const Flow& flow) const {
  return FamiliarNetworks::bit_for(gate_.tables->key, flow.client);
}

bool SynAckRetries::is_familiar(const Flow& flow) const {
  return gate_.room->familiar.include(gate_.tables->key, flow.client);
}

Seat SynAckRetries::seat_for(const Notice& notice) {
  const FlowHash hash = hash_flow(gate_.tables->key, notice.flow);
  return {notice.flow, notice.syn, find_handshake(gate_, hash, notice.syn, host_.clock_ms())};
}

// Each that is admitted is dismissed once, when it will be repeated no more.
SynAckRetries::Due SynAckRetries::admit(const Seat& waiting, Seat* seat, Instant began) {
  // A flood can finish a handshake from its own network, and would then use up what is kept for all familiar ones.
  if (++by_network_[network_of(waiting.flow)] == least_flood)
    gate_.room->familiar.remove(gate_.tables->key, waiting.flow.client);
  Look look{waiting.syn.offer, is_familiar(waiting.flow) ? Source::familiar : Source::strange};
  if (++unfinished_[sender_of(waiting.flow)] > least_crowd) look.source = Source::crowded;
  return {began + first_wait, 2 * first_wait, waiting.flow, waiting.syn, false, look, began, waiting.handshake, seat};
}

void SynAckRetries::dismiss(const Due& due) {
  if (--unfinished_[sender_of(due.flow)] == 0) unfinished_.erase(sender_of(due.flow));
  if (--by_network_[network_of(due.flow)] == 0) by_network_.erase(network_of(due.flow));
  if (due.seat == nullptr) return;
  due.seat->handshake = {};
  free_seats_.push_back(due.seat);
}

// Null if every seat's handshake is being repeated on time. This one is then repeated only by this process.
Seat* SynAckRetries::take_seat(const Seat& waiting) {
  while (free_seats_.empty() && !overdue_.empty()) drop_oldest_of_longest();
  if (free_seats_.empty()) return nullptr;
  Seat* seat = free_seats_.back();
  free_seats_.pop_back();
  *seat = {waiting.flow, waiting.syn};
  std::atomic_signal_fence(std::memory_order_release);  // In case the process is killed half way.
  seat->handshake = waiting.handshake;
  return seat;
}

void SynAckRetries::tick(Duration elapsed, Instant now) {
  const double seconds = elapsed / 1.0s;
  const double opened = std::exchange(opened_since_tick_, 0);
  // A storm earns more in one tick than can be saved. What came during a pause is no such storm.
  const double earned = opened * earned_by_handshake;
  const double fresh = elapsed > longest_tick ? earned * (longest_tick / 1.0s) / seconds : earned;
  budget_ = std::min(budget_ + unearned_per_second * seconds + earned, most_saved + fresh);
  watch_vacancies(elapsed);
  find_floods();
  allow_notices(seconds, opened);
  gate_.tables->waits.set(waits_per_tick);

  if (!floods_.empty() && budget_ < most_saved / 2) repeat_one_familiar(now);
  while (!queue_.empty() && queue_.top().at <= now) {
    const Due due = queue_.top();
    queue_.pop();
    if (!waits_for_lull(due, now)) attend_to(due, now);
  }
  // By turns it is the youngest of all, so that a flood delays no client that comes after it, and the youngest with the
  // rarest look, so that a flood delays no client that it does not imitate.
  const auto youngest_in = [](const auto& backlog) { return backlog.second.rbegin()->first; };
  while (!overdue_.empty() && budget_ >= most_saved / 2)
    repeat_youngest(sent_ % 2 == 0 ? std::ranges::max_element(overdue_, {}, youngest_in) : shortest_backlog(), now);
}

// A first repeat that is on time is the likeliest to reach a real client, so the others leave it half of the budget.
void SynAckRetries::attend_to(const Due& due, Instant now) {
  const bool is_first = due.next_wait == 2 * first_wait;
  const bool is_floods = due.next_wait != Duration{} && floods_.contains(due.look);
  const bool is_affordable = is_first && budget_ >= 1 + (is_floods ? repeats_kept_from_flood : 0);
  // Looking for a socket takes a system call. A flood's handshake that must wait is looked at only if its turn comes.
  const Handshake cached = is_floods && !is_affordable ? unfinished(due) : pending(due);
  if (due.next_wait == Duration{}) return;
  if (is_first && --fresh_[due.look] == 0) fresh_.erase(due.look);
  asked_.erase({due.flow, due.syn.isn});
  if (!cached) {
    dismiss(due);
  } else if (is_affordable) {
    repeat(due, cached, now);
  } else {
    put_off(due);
  }
}

// Queues it again if it does. A process whose ticks are far apart might miss every lull, so it waits only once.
bool SynAckRetries::waits_for_lull(Due due, Instant now) {
  if (due.next_wait == Duration{} || std::exchange(due.has_waited, true)) return false;
  const Handshake cached = unfinished(due);
  const uint64_t clock_ms = host_.clock_ms();
  const Duration wait = cached ? wait_for_lull(cached.age_ms(clock_ms)) : Duration{};
  if (wait == Duration{}) return false;
  // No copy follows a later SYN.
  if (find_rival(gate_, hash_flow(gate_.tables->key, due.flow), due.syn.isn, cached.age_ms(clock_ms), clock_ms))
    return false;
  due.at = now + wait;
  queue_.push(due);
  return true;
}

// A flood's first repeats spend the budget as it comes, and no overdue repeat would go until 12 s after its end.
void SynAckRetries::repeat_one_familiar(Instant now) {
  const auto length_if_familiar = [](const auto& backlog) {
    return backlog.first.source == Source::familiar ? length_of(backlog) : least_flood;
  };
  const auto rarest = std::ranges::min_element(overdue_, {}, length_if_familiar);
  if (rarest != overdue_.end() && length_if_familiar(*rarest) < least_flood && budget_ >= 1 + repeats_kept_from_flood)
    repeat_youngest(rarest, now);
}

void SynAckRetries::find_floods() {
  floods_.clear();
  for (const auto& [look, syns] : fresh_) {
    if (syns >= least_flood) floods_.insert(look);
  }
  for (const auto& [look, backlog] : overdue_) {
    if (backlog.size() >= least_flood) floods_.insert(look);
  }
  std::array<uint64_t, 4> offers{};
  for (const Look look : floods_) offers.at(look.offer / 64) |= uint64_t{1} << look.offer % 64;
  for (size_t word = 0; word < offers.size(); ++word) gate_.tables->flood_offers[word].set(offers.at(word));
}

// A finished handshake earns its notice back.
void SynAckRetries::allow_notices(double seconds, double opened) const {
  GateTables& tables = *gate_.tables;
  tables.syn_notices.set(static_cast<uint32_t>(
      std::min(tables.syn_notices.left() + unearned_notices_per_second * seconds, most_saved_notices) + 2 * opened));
  for (Credit* spare : {&tables.rare_notices, &gate_.room->familiar_notices}) {
    const double unearned = std::min(spare->left() + spare_notices_per_second * seconds, spare_notices_per_second);
    spare->set(static_cast<uint32_t>(unearned + opened));
  }
}

void SynAckRetries::put_off(Due due) {
  if (due.look.source == Source::familiar && !is_familiar(due.flow)) due.look.source = Source::strange;
  overdue_[due.look].emplace(due.rank, due);
  if (++overdue_count_ > most_overdue) drop_oldest_of_longest();
}

void SynAckRetries::drop_oldest_of_longest() {
  const auto longest = std::ranges::max_element(overdue_, {}, length_of);
  dismiss(take_overdue(longest, longest->second.begin()));
}

SynAckRetries::Backlogs::iterator SynAckRetries::shortest_backlog() {
  return std::ranges::min_element(overdue_, {}, length_of);
}

SynAckRetries::Due SynAckRetries::take_overdue(Backlogs::iterator backlog, Backlog::iterator which) {
  const Due due = backlog->second.extract(which).mapped();
  if (backlog->second.empty()) overdue_.erase(backlog);
  --overdue_count_;
  return due;
}

void SynAckRetries::repeat_youngest(Backlogs::iterator backlog, Instant now) {
  Due due = take_overdue(backlog, std::prev(backlog->second.end()));
  if (due.next_wait == 2 * first_wait) due.rank = Instant::min();
  const Handshake cached = pending(due);
  cached ? repeat(due, cached, now) : dismiss(due);
}

// The handshake, unless the tables show that it has ended.
Handshake SynAckRetries::unfinished(const Due& due) {
  const uint64_t clock_ms = host_.clock_ms();
  const FlowHash hash = hash_flow(gate_.tables->key, due.flow);
  const Handshake cached = find_handshake(gate_, hash, due.syn, clock_ms);
  return !cached && was_pushed_out(due.known, hash, clock_ms) ? due.known : cached;
}

// The handshake, if its SYN-ACK is worth repeating.
Handshake SynAckRetries::pending(const Due& due) {
  const uint64_t clock_ms = host_.clock_ms();
  const FlowHash hash = hash_flow(gate_.tables->key, due.flow);
  const bool repeats = due.next_wait != Duration{};
  const Handshake cached = unfinished(due);
  if (!cached) return {};

  const Address service = address_for(gate_, due.flow);
  const SocketView socket = host_.socket(service, due.flow);
  end_handshake(gate_, socket, hash, clock_ms);
  // The kernel dropped the ACK, so the connection that was counted is not there, and only a socket dump can say so.
  // Its next try will pass for a new connection, so this one earns nothing.
  if (!repeats && socket.state == SocketState::none) {
    gate_.tables->lost_notice.set(1);
    dropped_.push_back(due.flow);
    budget_ -= due.has_earned ? earned_by_handshake : 0;
  }
  // Another client's socket that has proved nothing may be contested, which takes this one's ACKs.
  if (socket.state == SocketState::open && (socket.client_isn() == due.syn.isn || socket.bytes_acked != 0)) return {};
  if (!repeats || !service) return {};
  if (!has_lost_server(due.flow, socket)) return cached;
  gate_.spend(hash, cached.cookie, clock_ms);
  forget_handshake(gate_, hash, due.syn.isn, clock_ms);
  host_.send_to_client(service, due.flow, reset_for(cached.cookie + 1));
  return {};
}

// A connected client outlasts a restart of its server. So a door that is found with no listener is watched from then
// on.
bool SynAckRetries::has_lost_server(const Flow& flow, const SocketView& socket) {
  if (socket.state != SocketState::none || socket.listener != Listener::none) return false;
  Flow anyone = flow;
  anyone.client_port = 0;  // No socket has that, so a look finds the listener.
  return vacancies_.try_emplace(door_key(flow), Vacancy{anyone}).first->second.lasted > longest_restart;
}

void SynAckRetries::watch_vacancies(Duration elapsed) {
  if (unfinished_.empty()) return vacancies_.clear();
  for (auto& [door, vacancy] : vacancies_) vacancy.lasted += elapsed;
  absl::erase_if(vacancies_, [&](const auto& vacant) {
    const Flow& flow = vacant.second.flow;
    const Address service = address_for(gate_, flow);
    return !service || host_.socket(service, flow).listener != Listener::none;
  });
}

// For one that the cache lacks. A handshake that has finished has spent its cookie.
bool SynAckRetries::was_pushed_out(const Handshake& known, FlowHash hash, uint64_t clock_ms) const {
  return known.left_ms(clock_ms) != 0 && gate_.syns(hash).may_have_lost(hash, clock_ms) &&
         !gate_.is_spent(hash, known.cookie, clock_ms);
}

void SynAckRetries::repeat(Due due, const Handshake& cached, Instant now) {
  const GateTables& tables = *gate_.tables;
  const FlowHash hash = hash_flow(tables.key, due.flow);
  if (cached.state() == Handshake::State::answered) {
    gate_.syns(hash).change(cached, cached.in(Handshake::State::repeated, cached.word));
  }
  const Address service = address_for(gate_, due.flow);
  Syn syn = due.syn;
  syn.offer = cached.offer();
  const uint64_t clock_ms = host_.clock_ms();
  // A copy of its SYN may have had another answer since, if that is long ago or the cache has lost it.
  const bool may_invite = takes_clients(gate_, due.flow, clock_ms) && cached.age_ms(clock_ms) < sole_answer_ms &&
                          find_cookie(gate_, hash, cached.cookie, clock_ms) &&
                          !find_rival(gate_, hash, syn.isn, cached.age_ms(clock_ms), clock_ms);
  host_.send_to_client(service, due.flow,
                       may_invite ? syn_ack_for(tables, hash, service.is_ipv4(), syn, cached.cookie)
                                  : question_about(tables, hash, cached));
  budget_ -= 1;
  ++sent_;
  if (due.seat != nullptr) ++due.seat->repeats;
  host_.reply_ways().relays_to(due.flow.client).note_repeat(due.flow.called, due.flow.service_port);
  asked_.emplace(due.flow, syn.isn);
  due.at = now + due.next_wait;
  due.next_wait *= 2;
  due.has_waited = false;
  due.known = cached;
  queue_.push(due);
}

}  // namespace hover
