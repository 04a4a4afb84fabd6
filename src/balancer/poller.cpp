#include "balancer/poller.hpp"

namespace hover {
namespace {

// A crash is noticed within longest_interval + misses_until_silent * retry_interval, one second, or with nothing to
// spare within longest_interval + longest_silence. A cut loses packets until the first retry, which also goes by a
// peer.
constexpr Duration longest_interval = 400ms;
constexpr Duration retry_interval = 100ms;
constexpr uint32_t misses_until_detour = 1;
constexpr uint32_t misses_until_silent = 6;
constexpr uint32_t missed_turns_until_silent = 3;
constexpr Duration longest_silence = missed_turns_until_silent * longest_interval;

// After a poll by each of the other ways, one goes to the control port.
constexpr uint32_t ways_in_a_round = 3;
constexpr uint32_t answers_until_ailments_lapse = 3;

// As shares of the turns in one second. Together with those they make twice the quiet rate.
constexpr double spare_rate = 0.85;
constexpr double spare_burst = 0.15;
constexpr double least_spare_burst = 8;

// A detoured gate's turns are this much rarer, so that one peer's spare budget can carry all of a balancer's.
constexpr double detour_stretch = 2.5;

// A gate that is told of a change needs a round trip to fetch it.
constexpr Duration fetch_time = 20ms;

// Turns that have fallen behind are made up a little faster than they come due, and never all at once.
constexpr double catch_up_pace = 1.25;
constexpr uint32_t least_turns_per_tick = 16;

// This keeps the answers within the socket's buffer when thousands of gates have snapshots to send. A gate
// has one page on its way at most, and then goes to the back of the queue.
constexpr uint32_t max_hurried = 256;

}  // namespace

// A poll that only brought the link up, and is being followed by another, was not missed.
bool Poller::Watched::overdue() const { return misses > 1 && !queued && !hurried; }

std::optional<Poller::Sent> Poller::Watched::find_sent(uint32_t poll) const {
  return serial - poll < sent.size() ? std::optional(sent.at(poll % sent.size())) : std::nullopt;
}

Condition::Contact Poller::Watched::contact() const {
  if (!unreached) return Condition::Contact::answers;
  const bool speaks = probe_answered && serial - answered <= misses_until_silent;
  return speaks ? Condition::Contact::control_only : Condition::Contact::silent;
}

bool Poller::Watched::probe_is_next() const {
  return hears_data_port && misses % ways_in_a_round == ways_in_a_round - 1;
}

// A gate that answers on its control port with no checkup is 0.3.0's.
void Poller::Watched::note_checkup_or_none(uint32_t poll, bool was_probe) {
  answers_since_checkup = checked == poll ? 0 : answers_since_checkup + 1;
  if (answers_since_checkup == answers_until_ailments_lapse) ailments.clear();
  if (was_probe && checked != poll) hears_data_port = false;
}

// Retries and detours multiply the polls, which would keep a congested network or host congested. So a gate whose
// answers come late, but do come, is given longer.
void Poller::Watched::note_round_trip(Duration took) {
  patience = std::min(std::max(3 * took, patience * 3 / 4), longest_interval);
}

// Every 100 ms up to 10 nodes, rising to 400 ms at 40, so a small fleet finds a cut sooner.
Duration Poller::interval() const {
  const auto nodes = static_cast<int>(std::max(members_.size(), peers_.count() + 1));
  return std::clamp<Duration>(nodes * 10ms, retry_interval, longest_interval);
}

void Poller::follow(SharedSet set, Instant now) {
  const SharedSet before = std::exchange(set_, std::move(set));
  const auto& backends = set_->set.backends;
  gates_.resize(std::max(gates_.size(), backends.size()));
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    Watched& gate = gates_[index];
    const Backend entry = index < backends.size() ? backends[index] : Backend{.state = BackendState::removed};
    const Ipv4 address = entry.is_member() ? entry.address : Ipv4{};
    if (address != gate.address) {
      if (member_at(gate.address) == backend_id(index)) members_.erase(gate.address);
      if (address) members_[address] = backend_id(index);
      claims_.forget(backend_id(index));
      health_.forget(backend_id(index));
      hurried_ -= gate.hurried ? 1 : 0;
      connections_ -= gate.connections;
      gate = {.address = address, .serial = gate.serial, .answered = gate.serial, .reached = gate.serial};
    }
    if (entry.drain != gate.drain) {
      gate.drain = entry.drain;
      gate.drain_began = now;
    }
    if (!before || entry.changed_at > before->version.counter) gate.turn_at = now;
  }
  claims_complete_at_ = Instant::min();
  publish_routes();
}

void Poller::tick(Duration elapsed, Instant now) {
  const double turns_per_second = static_cast<double>(members_.size()) * (1.0s / interval());
  spare_.resize(spare_rate * turns_per_second, std::max(spare_burst * turns_per_second, least_spare_burst));
  spare_.earn(elapsed);
  auto turns =
      std::max(least_turns_per_tick, static_cast<uint32_t>(catch_up_pace * turns_per_second * (elapsed / 1.0s)));

  claims_complete_at_ = now;
  any_silent_ = false;
  for (size_t scanned = 0, index = last_turn_; scanned < gates_.size(); ++scanned) {
    if (++index >= gates_.size()) index = 0;
    Watched& gate = gates_[index];
    if (!gate.address) continue;
    if (now >= gate.turn_at && turns > 0) {
      --turns;
      last_turn_ = index;
      take_turn(backend_id(index), now);
    } else if (now >= gate.retry_at) {
      retry(backend_id(index), now);
    }
    claims_complete_at_ = std::min(claims_complete_at_, gate.complete_at);
    any_silent_ = any_silent_ || gate.silent();
  }
  poll_queued(now);
  if (routes_stale_) publish_routes();
}

// None while the direct way works.
Ipv4 Poller::relay_for(BackendId id, Instant now) const {
  const Watched& gate = gates_[index_of(id)];
  if (gate.direct_misses < misses_until_detour) return {};
  const bool relay_works = gate.misses < 2 && peers_.reaches(gate.via, id, now);
  return relay_works ? gate.via : peers_.relay_for(id, gate.serial / 2, now);
}

// With nothing to spare for trying both ways, turns try each in turn.
void Poller::take_turn(BackendId id, Instant now) {
  Watched& gate = gates_[index_of(id)];
  if (gate.probe_is_next()) return poll(id, probe, now);
  const Ipv4 relay = relay_for(id, now);
  const bool paid_for_both = gate.via && gate.misses == 0;  // By the longer wait for this turn.
  if (!relay || paid_for_both || (!gate.unreached && spare_.spend())) return poll(id, {true, relay}, now);
  poll(id, gate.misses % ways_in_a_round == 1 ? Ways{false, relay} : Ways{}, now);
}

void Poller::retry(BackendId id, Instant now) {
  if (!spare_.has(2)) return;
  const Ways ways = gates_[index_of(id)].probe_is_next() ? probe : Ways{true, relay_for(id, now)};
  if (spare_.spend(ways.relay ? 2 : 1)) poll(id, ways, now);
}

std::optional<uint16_t> Poller::relay_poll(Ipv4 peer, Ipv4 gate) {
  if (!spare_.spend_share(peer, 2)) return std::nullopt;
  const auto id = member_at(gate);
  return id && gates_[index_of(*id)].hears_data_port ? data_port : control_port;
}

void Poller::poll(BackendId id, Ways ways, Instant now) {
  Watched& gate = gates_[index_of(id)];
  hurried_ -= std::exchange(gate.hurried, false) ? 1 : 0;
  Poll request = poll_for(*set_, set_->set.backends[index_of(id)]);
  request.serial = ++gate.serial;
  request.members = members_.size();
  request.drain = DrainAge::since(gate.drain, gate.drain_began, now);
  request.wants_claims = true;
  request.cursor = gate.cursor;
  if (ways.direct && gate.hears_data_port && !ways.is_probe) {
    channel_.send_to_data_port(gate.address, request);
  } else if (ways.direct) {
    channel_.send(gate.address, request);
  }
  if (ways.relay) channel_.send(gate.address, request, ways.relay);

  const bool has_missed_turns = gate.misses >= missed_turns_until_silent && now - gate.asked_at >= longest_silence;
  gate.unreached = gate.unreached || gate.misses >= misses_until_silent || has_missed_turns;
  if (gate.contact() != health_.of(id).contact) {
    gate.via = {};
    note_contact(id, health_.of(id));
  }
  ++gate.direct_misses;
  if (++gate.misses == 1) gate.asked_at = now;
  gate.sent.at(gate.serial % gate.sent.size()) = {now, ways.is_probe};
  const Duration wait = gate.misses == 1 ? std::max(gate.patience, retry_interval) : retry_interval;
  gate.retry_at = gate.unreached ? Instant::max() : now + wait;
  gate.turn_at = now + std::max(wait, interval());
}

void Poller::take(Ipv4 from, const Checkup& checkup) {
  const auto id = member_at(from);
  if (!id) return;
  Watched& gate = gates_[index_of(*id)];
  if (!after(checkup.serial, gate.answered) || after(checkup.serial, gate.serial)) return;
  gate.checked = checkup.serial;
  gate.answers_since_checkup = 0;  // Its own answer may be lost.
  gate.ailments = checkup.ailments;
  tables_.set_sealing(*id, checkup.sealing);
  if (std::exchange(gate.hears_data_port, true)) return;
  gate.first_data_poll = gate.serial + 1;
  enqueue(*id);
}

void Poller::take(const Received& message, const PollAnswer& answer, Instant now) {
  const auto id = member_at(message.from);
  if (!id) return;
  Watched& gate = gates_[index_of(*id)];
  const std::optional<Sent> sent = gate.find_sent(answer.serial);
  // A serial that has yet to be used is from a poll by an earlier process, which the gate got late.
  const bool is_news = after(answer.serial, gate.answered) && !after(answer.serial, gate.serial);
  if (is_news) gate.note_checkup_or_none(answer.serial, sent && sent->is_probe);
  const bool by_phones_way = !(sent && sent->is_probe && gate.hears_data_port);
  if (by_phones_way) note_way(gate, message.via);
  const GateStatus& status = answer.status;
  // A probe's answer may have overtaken this one.
  if (by_phones_way && after(answer.serial, gate.reached) && !after(answer.serial, gate.serial)) {
    gate.reached = answer.serial;
    if (gate.first_data_poll && !after(*gate.first_data_poll, gate.reached)) gate.first_data_poll.reset();
    note_reached(*id, status, now);
    if (!message.via) gate.note_round_trip(sent ? now - sent->at : longest_interval);
    if (!is_news) note_contact(*id, health_.of(*id));
  }
  if (!is_news) return;
  gate.answered = answer.serial;
  hurried_ -= std::exchange(gate.hurried, false) ? 1 : 0;
  // If the poll before it was answered too, the gate is only slow.
  if (!by_phones_way) gate.probe_answered = gate.reached + 1 != answer.serial;
  note_contact(*id, {{}, true, status.accepting && !gate.first_data_poll, status.listening, gate.ailments});
  if (gate.drain != 0 && gate.drain == status.drain.drain) status.drain.backdate(gate.drain_began, now);
  connections_ -= std::exchange(gate.connections, status.connections);
  connections_ += gate.connections;
  claims_.expect(connections_);
  note_claims(*id, answer);
  poll_queued(now);
}

void Poller::note_reached(BackendId id, const GateStatus& status, Instant now) {
  Watched& gate = gates_[index_of(id)];
  gate.unreached = gate.probe_answered = false;
  gate.misses = 0;
  const Backend& entry = set_->set.backends[index_of(id)];
  const bool about_to_accept = entry.state == BackendState::active && status.applied < entry.changed_at;
  gate.retry_at = about_to_accept ? now + fetch_time : Instant::max();
  const auto rest = std::chrono::duration_cast<Duration>(interval() * (gate.via ? detour_stretch : 1));
  if (gate.turn_at > now || gate.via) gate.turn_at = gate.sent.at(gate.serial % gate.sent.size()).at + rest;
}

void Poller::note_contact(BackendId id, Condition condition) {
  condition.contact = gates_[index_of(id)].contact();
  routes_stale_ = routes_stale_ || condition.contact != health_.of(id).contact;
  health_.set(set_->set.backends[index_of(id)], std::move(condition));
}

void Poller::note_way(Watched& gate, Ipv4 via) {
  if (!via) gate.direct_misses = 0;
  if (via == gate.via || (via && gate.direct_misses <= misses_until_detour)) return;
  gate.via = via;
  routes_stale_ = true;
}

void Poller::note_claims(BackendId id, const PollAnswer& answer) {
  Watched& gate = gates_[index_of(id)];
  const ClaimPage& page = answer.claims;
  if (page.follows != gate.cursor) return;
  claims_.apply(id, page);
  gate.cursor = page.next;
  if (page.kind == PageKind::delta || !page.more) gate.has_all_claims = true;
  if (page.more) return enqueue(id);
  if (const auto sent = gate.find_sent(answer.serial)) gate.complete_at = sent->at;
}

// A gate that wakes says hello to each poll of its backlog, and one more poll answers them all.
void Poller::hurry(Ipv4 address, Instant now) {
  if (const auto id = member_at(address); id && !gates_[index_of(*id)].hurried) enqueue(*id);
  poll_queued(now);
}

void Poller::enqueue(BackendId id) {
  if (!std::exchange(gates_[index_of(id)].queued, true)) queue_.push_back(id);
}

void Poller::poll_queued(Instant now) {
  for (; !queue_.empty() && hurried_ < max_hurried; queue_.pop_front()) {
    Watched& gate = gates_[index_of(queue_.front())];
    if (!std::exchange(gate.queued, false)) continue;
    poll(queue_.front(), gate.probe_answered ? probe : Ways{true, relay_for(queue_.front(), now)}, now);
    gate.hurried = true;
    ++hurried_;
  }
}

void Poller::excuse_misses() {
  for (Watched& gate : gates_) {
    if (gate.unreached) continue;
    gate.misses = 0;
    if (!gate.via) gate.direct_misses = 0;
    gate.retry_at = Instant::max();
  }
}

void Poller::start_over(Instant now) {
  excuse_misses();
  for (Watched& gate : gates_) {
    gate.answered = gate.reached = gate.serial;
    gate.has_all_claims = false;
    gate.turn_at = now;
  }
}

bool Poller::caught_up(bool needed) const {
  return std::ranges::all_of(gates_, [&](const Watched& gate) {
    const bool tried = !gate.first_data_poll || gate.unreached;
    return !gate.address || (gate.has_all_claims && tried) || gate.silent() || (needed && gate.overdue());
  });
}

bool Poller::send(BackendId backend, const Message& message, bool is_repeat) {
  if (index_of(backend) >= gates_.size() || !gates_[index_of(backend)].address) return false;
  const Watched& gate = gates_[index_of(backend)];
  if (is_repeat && gate.hears_data_port && !gate.via && !gate.unreached) {
    channel_.send_to_data_port(gate.address, message);
  } else {
    channel_.send(gate.address, message, gate.via);
  }
  return true;
}

std::optional<BackendId> Poller::member_at(Ipv4 address) const {
  const auto found = members_.find(address);
  return found == members_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<Reach> Poller::reach() const {
  std::vector<Reach> pages;
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    if (index % Reach::max_bits == 0) pages.push_back({backend_id(index)});
    if (index % 8 == 0) pages.back().bits.push_back(0);
    const Watched& gate = gates_[index];
    if (health_.of(backend_id(index)).heard && gate.direct_misses <= misses_until_detour)
      pages.back().bits.back() |= 1 << index % 8;
  }
  return pages;
}

void Poller::describe(BalancerLoad& load) const {
  load.silent_backends = std::ranges::count_if(gates_, &Watched::silent);
  load.detoured_backends = std::ranges::count_if(gates_, [](const Watched& gate) { return bool{gate.via}; });
}

void Poller::publish_routes() {
  routes_stale_ = false;
  for (size_t index = 0; index < gates_.size(); ++index) {
    const Watched& gate = gates_[index];
    const Route route{gate.via ? gate.via : gate.address, gate.unreached, bool{gate.via}};
    if (tables_.routes[index].get() != route.pack()) tables_.routes[index].set(route.pack());
  }
}

}  // namespace hover
