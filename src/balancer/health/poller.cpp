#include "balancer/health/poller.hpp"

namespace hover {
namespace {

// A crash is noticed misses_until_silent * retry_interval after the gate's next turn at any balancer, or with nothing
// to spare after longest_silence. A cut loses packets until the first retry, which also goes by a peer.
constexpr Duration retry_interval = 100ms;
constexpr uint32_t misses_until_detour = 1;
constexpr uint32_t misses_until_silent = 6;
constexpr uint32_t missed_turns_until_silent = 3;
constexpr Duration longest_silence = missed_turns_until_silent * PollSchedule::longest_step;

// After a poll by each of the other ways, one goes to the control port.
constexpr uint32_t ways_in_a_round = 3;

// One may be lost, and the next on its way.
constexpr uint8_t knocks_until_programs_lapse = 3;

// Knocks always leave from the control port, so one that returns brings messages back to that path.
constexpr uint32_t polls_per_knock = 4;

// As shares of the turns in one second. Together with those they make twice the quiet rate.
constexpr double spare_rate = 0.85;
constexpr double spare_burst = 0.15;
constexpr double least_spare_burst = 8;
constexpr double calm_miss_share = 0.05;

// A detoured gate's turns are this much rarer, since each costs a poll by both ways and the relay's work.
constexpr double detour_stretch = 2.5;

// After a gate's next turn.
constexpr Duration proof_grace = 1500ms;

// A gate that is told of a change needs a round trip to fetch it.
constexpr Duration fetch_time = 20ms;

// A change reaches a balancer that is in touch within this time.
constexpr Duration out_of_touch_after = 3s;

// As long as a gate claims a connection that it has aborted.
constexpr Duration time_to_tell_departed = times::time_to_tell_client;

// Of new connections at one gate, between two polls.
constexpr uint32_t largest_burst = 1'000;

// Turns that have fallen behind are made up a little faster than they come due, and never all at once.
constexpr double catch_up_pace = 1.25;
constexpr uint32_t least_turns_per_tick = 16;

}  // namespace

std::optional<Poller::Sent> Poller::Watched::find_sent(uint32_t poll) const {
  return serial - poll < sent.size() ? std::optional(sent.at(poll % sent.size())) : std::nullopt;
}

Condition::Contact Poller::Watched::contact() const {
  if (!unreached) return Condition::Contact::answers;
  const bool speaks = probe_answered && serial - answered <= misses_until_silent;
  return speaks ? Condition::Contact::control_only : Condition::Contact::silent;
}

bool Poller::Watched::probe_is_next() const { return misses % ways_in_a_round == ways_in_a_round - 1; }

// Retries and detours multiply the polls, which would keep a congested network or host congested. So a gate whose
// answers come late, but do come, is given longer.
void Poller::Watched::note_round_trip(Duration took) {
  patience = std::min(std::max(3 * took, patience * 3 / 4), PollSchedule::longest_step);
}

void Poller::follow(SharedSet set, Instant now) {
  const SharedSet before = std::exchange(set_, std::move(set));
  const auto& backends = set_->set.backends;
  gates_.resize(std::max(gates_.size(), backends.size()));
  pending_.resize(gates_.size());
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    Watched& gate = gates_[index];
    const Backend entry = index < backends.size() ? backends[index] : Backend{.state = BackendState::removed};
    const Ipv4 address = entry.is_member() ? entry.address : Ipv4{};
    const BackendId id = backend_id(index);
    // The set says which id a gate stamps with, in case the gate is down. The gate's own answers overrule that.
    if (address != gate.address || (before && before->stamped_id(id) != set_->stamped_id(id)))
      note_kept_id(id, set_->stamped_id(id));
    if (address != gate.address) reassign(id, address, now);
    if (entry.drain != gate.drain) {
      gate.drain = entry.drain;
      gate.drain_began = now;
    }
    if (address && (!before || entry.changed_at > before->version.counter)) claims_.ask_soon(id);
  }
  publish_routes();
}

// The id has become a member's, another member's or nobody's.
void Poller::reassign(BackendId id, Ipv4 address, Instant now) {
  Watched& gate = gates_[index_of(id)];
  if (member_at(gate.address) == id) members_.erase(gate.address);
  if (address) members_[address] = id;
  const Ipv4 node = set_->node_of(address);
  nodes_.remove(gate.node, id);
  if (node) nodes_.add(node, id);
  const bool departs = !address;
  claims_.reset(id, bool{address}, departs);
  departed_.erase(id);
  if (departs) departed_[id] = {gate.address, now + time_to_tell_departed};
  health_.forget(id);
  gossip_.forget(id);
  paths_.reassign(id, address, node);
  cuts_.drop(id);
  tables_.is_overdue[index_of(id)].set(false);
  gate = {.address = address, .node = node, .serial = gate.serial, .answered = gate.serial, .reached = gate.serial};
  if (!address) return;
  gate.joined_at = now;
  members_since_ = set_->version;
}

void Poller::tick(Duration elapsed, Instant now) {
  poll_schedule_.resize(members_.size(), peers_.count() + 1, peers_.watchers(now) + 1);
  const double turns_per_second = poll_schedule_.turns_per_second();
  spare_.resize(spare_rate * turns_per_second, std::max(spare_burst * turns_per_second, least_spare_burst));
  spare_.earn(elapsed);
  calm_.resize(calm_miss_share * turns_per_second, std::max(calm_miss_share * turns_per_second, least_spare_burst));
  calm_.earn(elapsed);
  relayed_.earn(elapsed);
  laggards_.tick(interval(), now, health_.directory().entrances());
  poll_schedule_.advance(elapsed, gates_.size(), [&](BackendId id) {
    // A node's members share the turn of its first, so that their polls share datagrams.
    const std::span<const BackendId> together = nodes_.on(gates_[index_of(id)].node);
    if (together.empty() || together.front() != id) return;
    for (const BackendId member : together) {
      gates_[index_of(member)].has_turn = true;
      pending_[index_of(member)] = 1;
    }
  });
  auto turns =
      std::max(least_turns_per_tick, static_cast<uint32_t>(catch_up_pace * turns_per_second * (elapsed / 1.0s)));

  for (const BackendId id : paths_.take_summoned()) poll_by(id, now);

  any_silent_ = false;
  for (size_t scanned = 0, index = last_turn_; scanned < gates_.size(); ++scanned) {
    if (++index >= gates_.size()) index = 0;
    if (pending_[index] == 0) continue;
    Watched& gate = gates_[index];
    if (!gate.address || (!gate.has_turn && gate.retry_at == Instant::max())) {
      pending_[index] = 0;
    } else if (gate.has_turn && now >= gate.rests_until && turns > 0) {
      last_turn_ = index;
      turns -= std::min(turns, take_turns_on(gate.node, now));
    } else if (now >= gate.retry_at) {
      retry(backend_id(index), now);
    }
    any_silent_ = any_silent_ || gate.silent();
  }
  absl::erase_if(departed_, [&](const auto& entry) {
    if (now >= entry.second.until) claims_.forget(entry.first);
    return now >= entry.second.until;
  });
  claims_.tick(now, [&](BackendId id) { return gates_[index_of(id)].silent(); });
  poll_queued(now);
  if (routes_stale_) publish_routes();
}

uint32_t Poller::take_turns_on(Ipv4 node, Instant now) {
  uint32_t taken = 0;
  for (const BackendId member : nodes_.on(node)) {
    if (!gates_[index_of(member)].has_turn || now < gates_[index_of(member)].rests_until) continue;
    take_turn(member, now);
    ++taken;
  }
  return taken;
}

// A lost knock counts as a missed poll, so the poll that follows it goes by a peer too.
void Poller::watch_for_cuts(Duration elapsed, Instant now) {
  const CutWatch::Findings findings = cuts_.tick(elapsed, now);
  for (const BackendId id : findings.to_knock) send_knock(gates_[index_of(id)].node);
  for (const BackendId id : findings.overdue) {
    ++gates_[index_of(id)].direct_misses;
    paths_.suspect(id);
    note_overdue(id);
    poll_by(id, now);
  }
}

// Where polls go missing all round, one more is no sign of a crash.
void Poller::note_overdue(BackendId id) {
  if (calm_.is_ample() && !paths_.is_sick(id) && !gates_[index_of(id)].via) tables_.is_overdue[index_of(id)].set(true);
}

// None while the direct way works.
Ipv4 Poller::relay_for(BackendId id, Instant now) const {
  const Watched& gate = gates_[index_of(id)];
  if (gate.direct_misses < misses_until_detour) return {};
  const bool relay_works = gate.misses < 2 && peers_.reaches(gate.via, id, now);
  return relay_works ? gate.via : peers_.relay_for(id, gate.serial / 2, now);
}

void Poller::plan_retry(BackendId id, Instant at) {
  gates_[index_of(id)].retry_at = at;
  pending_[index_of(id)] = 1;
}

// Never faster than retries go, which is the pace of a small fleet's turns.
void Poller::poll_by(BackendId id, Instant at) {
  const Watched& gate = gates_[index_of(id)];
  plan_retry(id, std::min(gate.retry_at, std::max(at, gate.polled_at() + retry_interval)));
}

// With nothing to spare for trying both ways, turns try each in turn.
void Poller::take_turn(BackendId id, Instant now) {
  const Watched& gate = gates_[index_of(id)];
  if (gate.probe_is_next()) return poll(id, probe, now);
  const Ipv4 relay = relay_for(id, now);
  const bool paid_for_both = gate.via && gate.misses == 0;  // By the longer wait for this turn.
  if (!relay || paid_for_both || (!gate.unreached && spare_.spend())) return poll(id, {true, relay}, now);
  poll(id, gate.misses % ways_in_a_round == 1 ? Ways{false, relay} : Ways{}, now);
}

// Gates whose trouble is known leave half of the budget to those whose trouble is new.
void Poller::retry(BackendId id, Instant now) {
  const Watched& gate = gates_[index_of(id)];
  const bool is_known = gate.unreached || gossip_.is_lost(id) || ((gate.via || paths_.is_sick(id)) && gate.misses == 0);
  if (!spare_.has(2) || (is_known && !spare_.is_ample())) return;
  const Ways ways = gate.probe_is_next() ? probe : Ways{true, relay_for(id, now)};
  if (spare_.spend(ways.relay ? 2 : 1)) poll(id, ways, now);
}

void Poller::prompt(Ipv4 address) {
  for (const BackendId id : members_at(address)) {
    const Watched& gate = gates_[index_of(id)];
    plan_retry(id, std::min(gate.retry_at, gate.polled_at() + (gate.unreached ? 0s : poll_schedule_.step())));
  }
}

// A gate that peers have given up gets no SYNs until it answers here. When thousands are lost at once, one balancer's
// budget would take many seconds to find them all silent.
void Poller::take(const Hints& news) {
  for (const Hints::Hint& hint : news.hints) {
    if (index_of(hint.gate) >= gates_.size() || !gates_[index_of(hint.gate)].address) continue;
    if (gossip_.hear(hint)) prompt(gates_[index_of(hint.gate)].address);
    note_contact(hint.gate, health_.of(hint.gate));
  }
}

// Where polls go missing all round, more of them would only add to the trouble. Where only some peers are cut off, this
// balancer's own polls are answered, and it is their one way to the gates.
bool Poller::may_relay_poll(Ipv4 peer) {
  return (calm_.is_ample() && relayed_.spend_share(peer)) || spare_.spend_share(peer, 2);
}

KnownPath Poller::path_to(Ipv4 address) const {
  const std::span<const BackendId> members = members_at(address);
  if (members.empty()) return {};
  const Watched& gate = gates_[index_of(members.front())];
  return {gate.detour(), gate.was_reached && !gate.unreached};
}

uint8_t Poller::message_path_to(Ipv4 address) const {
  const std::span<const BackendId> members = members_at(address);
  return members.empty() ? 0 : gates_[index_of(members.front())].message_path;
}

void Poller::poll(BackendId id, Ways ways, Instant now) {
  Watched& gate = gates_[index_of(id)];
  Poll request = poll_for(*set_, set_->set.backends[index_of(id)]);
  request.serial = ++gate.serial;
  request.members = members_.size();
  request.doors_behind = laggards_.doors_behind(id);
  request.clears = true;
  request.doors_left_behind = laggards_.doors_left_behind(id);
  request.drain = DrainAge::since(gate.drain, gate.drain_began, now);
  request.sealing = tables_.sealing(id);
  if (is_confirmed(gate) && gate.lacks_confirmation) request.confirmed_life = gate.life;
  claims_.fill(id, request);
  paths_.note_poll(id, request.serial);
  cuts_.drop(id);
  // What looks like a cut may be one dead link, which the polls' ports happen to choose.
  if ((gate.via || gate.misses >= ways_in_a_round) && ways.direct && !ways.is_probe)
    gate.message_path = gate.message_path % (path_count - 1) + 1;
  if (!gate.via && gate.message_path != 0 && gate.serial % polls_per_knock == 0) send_knock(gate.node);
  if (ways.direct) channel_.send(gate.address, request, {}, ways.is_probe ? Aim::control_path : Aim::data_path);
  if (ways.relay) channel_.send(gate.address, request, ways.relay, Aim::data_path);
  if (gate.misses != 0 && gate.misses % ways_in_a_round == 0) knock(gate);

  const bool has_missed_turns = gate.misses >= missed_turns_until_silent && now - gate.asked_at >= longest_silence;
  gate.unreached = gate.unreached || gate.misses >= misses_until_silent || has_missed_turns;
  if (gate.contact() != health_.of(id).contact) {
    note_contact(id, health_.of(id));
    gossip_.see(id, health_.of(id));
  }
  // A gate's programs outlive its process, so its packets keep to the last way that worked while that way is there.
  const bool relay_is_out = gate.unreached && gate.via && !peers_.can_relay(gate.via, now);
  if (std::exchange(gate.relay_is_out, relay_is_out) != relay_is_out) routes_stale_ = true;
  tally_.sent += gate.unreached ? 0 : 1;
  if (!gate.unreached && gate.misses != 0) {
    note_overdue(id);
    paths_.suspect(id);
    std::ignore = calm_.spend();
  }
  gate.has_turn = gate.said_hello = false;
  ++gate.direct_misses;
  if (++gate.misses == 1) gate.asked_at = now;
  gate.sent.at(gate.serial % gate.sent.size()) = {now, ways.is_probe};
  const Duration wait = gate.misses == 1 ? std::max(gate.patience, retry_interval) : retry_interval;
  plan_retry(id, now + (gate.unreached ? poll_schedule_.step() : wait));
  gate.rests_until = now + std::max(wait, poll_schedule_.step());
}

// A gate's programs outlive its process, but may never have heard of this balancer. A knock goes with one poll in
// several, so the pace of the polls bounds it. A budget of its own would leave gates untried, and they would seem dead.
void Poller::knock(Watched& gate) {
  if (gate.knocks_in_hand == 1) routes_stale_ = true;
  if (gate.knocks_in_hand != 0) --gate.knocks_in_hand;
  send_knock(gate.node);
}

void Poller::send_knock(Ipv4 gate) {
  channel_.send(gate, Knock::between(tables_.key, tables_.self, gate), {}, Aim::data_path);
}

bool Poller::take_knock(Ipv4 source, ByteView datagram) {
  if (datagram.size() < Knock::read_size || !Knock::is_in(datagram.data(), tables_.key, tables_.self, source))
    return false;
  for (const BackendId id : nodes_.on(source)) {
    Watched& gate = gates_[index_of(id)];
    cuts_.note_returned(id);
    gate.message_path = 0;
    if (gate.misses < ways_in_a_round) continue;
    if (std::exchange(gate.knocks_in_hand, knocks_until_programs_lapse) == 0) routes_stale_ = true;
  }
  return true;
}

void Poller::take(const Received& message, const PollAnswer& answer, Instant now) {
  const auto id = member_at(message.from);
  if (!id) return;
  if (answer.is_early_page) return claims_.take_early(*id, answer.claims);
  Watched& gate = gates_[index_of(*id)];
  const std::optional<Sent> sent = gate.find_sent(answer.serial);
  // A serial that has yet to be used is from a poll by an earlier process, which the gate got late.
  const bool is_news = after(answer.serial, gate.answered) && !after(answer.serial, gate.serial);
  const bool by_clients_way = !(sent && sent->is_probe);
  if (by_clients_way) note_way(gate, message.via);
  paths_.count_answer(*id, answer, gate.direct_misses > ways_in_a_round);
  const GateStatus& status = answer.status;
  // A probe's answer may have overtaken this one.
  if (by_clients_way && after(answer.serial, gate.reached) && !after(answer.serial, gate.serial)) {
    gate.reached = answer.serial;
    health_.note_lag(*id, gate.serial - answer.serial);
    note_reached(*id, status, now);
    if (!message.via) gate.note_round_trip(sent ? now - sent->at : PollSchedule::longest_step);
    if (!is_news) note_contact(*id, health_.of(*id));
  }
  if (!is_news) return;
  gate.answered = answer.serial;
  gate.said_hello = false;
  // If the poll before it was answered too, the gate is only slow.
  if (!by_clients_way) gate.probe_answered = gate.reached + 1 != answer.serial;
  if (answer.checkup) {
    gate.ailments = answer.checkup->ailments;
    tables_.set_sealing(*id, answer.checkup->sealing);
  }
  if (status.id) note_kept_id(*id, status.id);
  note_life(gate, status, now);
  shares_.note_opened(*id, status.opened, status.answered, now);
  laggards_.note_served(*id, status.served, status.maybe_served);
  laggards_.note_replies(*id, status.doors_that_reply);
  note_status(*id, status, by_clients_way);
  if (gate.drain != 0 && gate.drain == status.drain.drain) status.drain.backdate(gate.drain_began, now);
  const bool came_directly = by_clients_way && !message.via;
  if (const auto again_at = paths_.take(*id, answer, came_directly, gate.patience, now)) poll_by(*id, *again_at);
  if (came_directly && answer.arrivals) cuts_.watch(*id, gate.patience, now);
  claims_.take(*id, answer, sent ? std::optional(sent->at) : std::nullopt);
  poll_queued(now);
}

void Poller::note_reached(BackendId id, const GateStatus& status, Instant now) {
  Watched& gate = gates_[index_of(id)];
  regained_ += gate.unreached ? 1 : 0;
  ++tally_.answered;
  if (!gate.unreached && gate.misses > 1) tally_.lost += gate.misses - 1;
  gate.was_reached = true;
  tables_.is_overdue[index_of(id)].set(false);
  gate.unreached = gate.probe_answered = false;
  gate.misses = gate.knocks_in_hand = 0;
  const Backend& entry = set_->set.backends[index_of(id)];
  const bool about_to_accept = entry.state == BackendState::active && status.applied < entry.changed_at;
  const auto detoured = [&](Duration rest) {
    return gate.polled_at() + std::chrono::duration_cast<Duration>(rest * detour_stretch);
  };
  plan_retry(id, about_to_accept ? now + fetch_time : gate.via ? detoured(poll_schedule_.step()) : Instant::max());
  gate.rests_until = gate.via ? detoured(poll_schedule_.round()) : gate.polled_at() + poll_schedule_.step();
  gate.proven_until = std::max(gate.rests_until, now + poll_schedule_.round()) + proof_grace;
}

void Poller::note_vouched(Instant time, Instant now) {
  vouched_at_ = std::max(vouched_at_, time);
  health_.set_out_of_touch(vouched_at_ < now - out_of_touch_after);
}

// The gate and its balancers each remember a confirmation, so it outlasts a restart of either's process.
//
// A boot needs confirming because its disk may lack a drain that the last boot took. If no controller reached the last
// one when it fell silent, it took none that this balancer lacks, and so the confirmation passes on.
void Poller::note_life(Watched& gate, const GateStatus& status, Instant now) {
  if (std::exchange(gate.life, status.life) != status.life) {
    if (!gate.is_unwatched || !is_confirmed(gate)) gate.confirmed_after = Instant::max();
    gate.life_heard_at = now;
  }
  // The gate's clock may run a little fast.
  const Instant began = status.unconfirmed_ms ? now - *status.unconfirmed_ms * 998us : Instant::min();
  gate.confirmed_after = std::min(gate.confirmed_after, began);
  gate.is_unwatched = status.is_unwatched;
  gate.lacks_confirmation = status.unconfirmed_ms.has_value();
  wants_vouch_ = wants_vouch_ || (!is_confirmed(gate) && vouched_at_ >= now - out_of_touch_after);
}

void Poller::note_status(BackendId id, const GateStatus& status, bool by_clients_way) {
  const Watched& gate = gates_[index_of(id)];
  const uint32_t cap = set_->terms_of(id).max_connections;
  const Condition told{.heard = true,
                       .accepting = status.accepting && gate.was_reached,
                       .listening = status.listening,
                       .unconfirmed = !is_confirmed(gate),
                       .is_booked = status.is_booked,
                       .is_near_cap = cap != 0 && uint64_t{status.connections} + largest_burst > cap,
                       .ailments = gate.ailments};
  if (by_clients_way && gate.was_reached) gossip_.see(id, told);
  note_contact(id, told);
}

void Poller::note_contact(BackendId id, Condition condition) {
  condition.contact = gates_[index_of(id)].contact();
  condition.doubted = gossip_.is_lost(id);
  routes_stale_ = routes_stale_ || condition.contact != health_.of(id).contact;
  health_.set(set_->set.backends[index_of(id)], std::move(condition));
}

void Poller::note_way(Watched& gate, Ipv4 via) {
  if (!via) gate.direct_misses = 0;
  // A full link loses polls too, and a detour would only fill another.
  const uint32_t tolerated = paths_.load().may_be_full() ? 2 * misses_until_silent : misses_until_detour;
  if (via == gate.via || (via && gate.direct_misses <= tolerated)) return;
  gate.via = via;
  routes_stale_ = true;
}

// A gate that wakes says hello to each poll of its backlog, and one more poll answers them all.
void Poller::take_hello(const Received& message, Instant now) {
  for (const BackendId id : nodes_.on(message.from)) {
    Watched& gate = gates_[index_of(id)];
    if (gate.said_hello) continue;
    if (!message.via) note_way(gate, {});
    poll_by_any_way(id, now);
    gate.said_hello = true;
    poll_queued(now);
  }
}

void Poller::poll_by_any_way(BackendId id, Instant now) {
  poll(id, gates_[index_of(id)].probe_answered ? probe : Ways{true, relay_for(id, now)}, now);
}

void Poller::poll_queued(Instant now) {
  claims_.ask_queued([&](BackendId id) { poll_by_any_way(id, now); });
}

void Poller::excuse_misses() {
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    Watched& gate = gates_[index];
    if (gate.unreached) continue;
    if (std::exchange(gate.misses, 0) != 0) plan_retry(backend_id(index), gate.polled_at() + poll_schedule_.step());
    if (!gate.via) gate.direct_misses = 0;
  }
}

void Poller::start_over() {
  excuse_misses();
  claims_.start_over();
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    Watched& gate = gates_[index];
    gate.answered = gate.reached = gate.serial;
    if (gate.address) claims_.ask_soon(backend_id(index));
  }
}

bool Poller::caught_up(bool needed, bool is_overdue) const {
  const bool hurries = needed && std::ranges::any_of(gates_, &Watched::was_reached);
  return std::ranges::all_of(members_, [&](const auto& member) {
    const BackendId id = member.second;
    const Watched& gate = gates_[index_of(id)];
    const bool tried = gate.was_reached || gate.unreached;
    // A poll that only brought the link up, and is being followed by another, was not missed.
    const bool overdue = gate.misses > 1 && !gate.said_hello && !claims_.is_queued(id) && !claims_.is_hurried(id);
    const bool has_enough = claims_.has_enough(id) || (is_overdue && claims_.is_in_snapshot(id));
    return (has_enough && tried) || gate.silent() || (hurries && overdue);
  });
}

bool Poller::has_only_missed(BackendId id) const {
  return index_of(id) < gates_.size() && gates_[index_of(id)].misses > 1 && !health_.of(id).heard;
}

bool Poller::send(BackendId backend, const Message& message, Aim aim) {
  if (index_of(backend) >= gates_.size() || !gates_[index_of(backend)].address) return false;
  channel_.send(gates_[index_of(backend)].address, message, {}, aim);
  return true;
}

void Poller::tell(BackendId backend, const Orphan& orphan) {
  const Query query{.orphans = {orphan}};
  if (const auto found = departed_.find(backend); found != departed_.end())
    return channel_.send(found->second.address, query, {}, Aim::data_path);
  send(backend, query);
}

std::optional<BackendId> Poller::member_at(Ipv4 address) const {
  const auto found = members_.find(address);
  return found == members_.end() ? std::nullopt : std::optional(found->second);
}

std::span<const BackendId> Poller::members_at(Ipv4 address) const {
  if (!is_alias(address)) return nodes_.on(address);
  const auto found = members_.find(address);
  return found != members_.end() ? std::span(&found->second, 1) : std::span<const BackendId>();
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

size_t Poller::unreached() const { return std::ranges::count_if(gates_, &Watched::unreached); }

Losses Poller::losses() const {
  Losses losses{members_since_};
  for (uint32_t index = 0; index < gates_.size() && losses.gates.size() < Losses::max_gates; ++index) {
    if (gates_[index].unreached) losses.gates.push_back(backend_id(index));
  }
  return losses;
}

std::vector<BackendId> Poller::unproven(Instant now) const {
  std::vector<BackendId> ids;
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    const Watched& gate = gates_[index];
    if (gate.address && (gate.unreached || now >= gate.proven_until)) ids.push_back(backend_id(index));
  }
  return ids;
}

void Poller::describe(BalancerLoad& load) const {
  load.silent_backends = std::ranges::count_if(gates_, &Watched::silent);
  load.detoured_backends =
      std::ranges::count_if(gates_, [](const Watched& gate) { return gate.detour() && !gate.silent(); });
}

void Poller::note_kept_id(BackendId member, std::optional<BackendId> kept) {
  const auto found = kept_ids_.find(member);
  if (kept.value_or(member) == (found != kept_ids_.end() ? found->second : member)) return;
  kept_ids_.erase(member);
  if (kept && *kept != member) kept_ids_[member] = *kept;
  routes_stale_ = true;
}

void Poller::publish_routes() {
  routes_stale_ = false;
  std::vector<bool> contested(max_backends);
  for (const auto& [member, kept] : kept_ids_) {
    contested[index_of(kept)] = true;
    routes_published_ = std::max<size_t>(routes_published_, index_of(kept) + 1);
  }
  const Watched nobody;
  for (size_t index = 0; index < std::max(gates_.size(), routes_published_); ++index) {
    const Watched& gate = index < gates_.size() ? gates_[index] : nobody;
    const Route route{gate.detour() ? gate.detour() : gate.node, gate.unreached, bool{gate.detour()},
                      gate.unreached && gate.knocks_in_hand != 0, contested[index]};
    if (tables_.routes[index].get() != route.pack()) tables_.routes[index].set(route.pack());
  }
}

}  // namespace hover
