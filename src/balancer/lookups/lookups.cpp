#include "balancer/lookups/lookups.hpp"

#include "balancer/lookups/tracking.hpp"

namespace hover {
namespace {

using Candidate = Inquiry::Candidate;

// A lookup outlasts a small fleet's poll interval, so that a connection too new to have been claimed is still found. It
// waits longer for a live gate's answer, or for the rest of an orphan's proof, which needs every gate's next turn.
constexpr Duration round_time = 35ms;
constexpr uint8_t usual_rounds = 17;
constexpr uint8_t most_rounds = 60;
constexpr uint8_t weak_owner_rounds = 3;
constexpr uint8_t rounds_until_long_shot = 4;
constexpr std::array<uint8_t, Inquiry::max_asks> rounds_until_ask = {0, 1, 12};  // From a candidate's first.
constexpr size_t max_rounds_per_tick = 2'048;
constexpr size_t max_orphans_rounds_per_tick = 1'024;
constexpr Duration longest_gathering = 50ms;
constexpr Duration longest_idle_tick = 20ms;  // A thread that comes later has no time to spare.

// By then the client has sent the packet again, and its connection may have ended. Only a pause holds one so long.
constexpr Duration longest_hold = 3s;

// How soon a copy of the same packet may reopen a question that every gate has answered with no.
constexpr Duration reopen_after = 150ms;

// Questions a second beyond those that begin a lookup: to a gate that has been asked already, to the rest of a bucket's
// claimants for an orphan's proof, and to those for any other packet, which may end a handshake with no cookie.
constexpr double repeats_per_second = 2'000;
constexpr double proofs_per_second = 20'000;
constexpr double long_shots_per_second = 1'000;
// And to a less likely gate while a live one has yet to answer. In an overload every answer is that late.
constexpr double impatient_questions_per_second = 2'000;
// With less left, as in a flood, a bucket's claimants are not even counted.
constexpr double least_to_widen = 64;
// Questions a second to peers. They are spared while so many lookups have nothing to speak for them, as in a flood.
constexpr double recalls_per_second = 2'000;
constexpr size_t most_unknown_to_recall = 256;
// As long as a rebooted gate claims the connections that it has a record of.
constexpr Duration reboot_remembered_for = times::time_to_tell_client;

// A packet that an heir has been shown needs a lookup only if the will lacks it, and one that a silent host claims only
// if that host is about to answer. They get one while fewer orphans than this are waiting.
constexpr size_t most_long_odds_orphans = 1'024;

// Fair shares. An upload brings a whole window of packets in one round trip, and an abort a burst of RSTs.
// A flow is sure of room for the first few packets of its first few lookups in each second.
constexpr size_t packets_per_lookup = 8;
constexpr uint8_t sure_lookups_per_flow = 2;
constexpr size_t lookups_per_gate = 1'024;
constexpr uint8_t lookups_per_flow_per_second = 32;
// A transfer that is fast both ways leaps beyond its entry more often than that. So the flows whose gates confirm their
// leaps, or are silent and cannot, share this many more lookups.
constexpr double leaps_per_second = 5'000;
constexpr size_t flow_slots = 1 << 16;

// A question's serial is its lookup's key and an edition, which tells its answers from those to an earlier one.
constexpr int edition_bits = 8;

// Packets share a lookup only if they are of one kind and close in both numbers, and so of one connection.
// One number alone proves too little for that: of a burst of RSTs, only the last may be exact.
uint64_t key_for(const Arrival& arrival) {
  const Lookup question = lookup_for(arrival.packet);
  if (question.proof == Proof::seq) return remix(arrival.hash.bits + question.seq + 1) >> edition_bits;
  const uint32_t numbers = question.ack >> 20 << 14 | question.seq >> 20 << 2 | static_cast<uint32_t>(question.proof);
  return remix(remix(arrival.hash.bits) + numbers) >> edition_bits;
}

// A 5-tuple's next connection has the last one's key once in 4,096, but starts 64 KiB or more further on.
bool may_be_of_another_connection(const Lookup& question, const Packet& packet) {
  const auto is_near = [](uint32_t one, uint32_t other) { return between(one - UINT16_MAX, other, one + UINT16_MAX); };
  return question.proof == Proof::seq_and_ack && !is_near(question.seq, packet.seq) &&
         !is_near(question.ack, packet.ack);
}

bool is_tracked_to_silent_gate(const TableView& view, const Arrival& arrival) {
  const Tracked entry = find_tracked(view, arrival.hash, Numbers::of(arrival.packet));
  return entry && !arrival.bounced && view.tables().route(entry.backend()).silent;
}

// Whether the packet seems to be from the middle of a connection that some gate has had.
bool was_open(const Inquiry& inquiry) {
  return inquiry.expects_reply() && !inquiry.ends_handshake() && inquiry.any(&Candidate::has_evidence);
}

}  // namespace

Lookups::Lookups(const TableView& view, const ClaimIndex& claims, Poller& poller, const Peers& peers, Channel& channel,
                 Outbox& outbox)
    : view_(view),
      claims_(claims),
      poller_(poller),
      peers_(peers),
      channel_(channel),
      outbox_(outbox),
      rooms_{Room{4'096, 2 << 20}, Room{32'768, 12 << 20}},
      by_gate_(max_backends),
      by_flow_(flow_slots),
      repeats_(repeats_per_second),
      impatience_(impatient_questions_per_second),
      proofs_(proofs_per_second),
      long_shots_(long_shots_per_second),
      recalls_(recalls_per_second),
      leaps_(leaps_per_second) {}

// Only a client's first segment matches a cookie, so an earlier segment begins the lookup anew. So does one that finds
// the lookup waiting on past its questions.
void Lookups::hold(SlowTask slow_task, const Arrival& arrival, ByteView bytes, Instant now) {
  uint64_t key = key_for(arrival);
  auto found = pending_.find(key);
  while (found != pending_.end() && may_be_of_another_connection(found->second.inquiry.question(), arrival.packet))
    found = pending_.find(key = remix(key + 1) >> edition_bits);
  if (found == pending_.end()) {
    if (const Drop refusal = begin(key, slow_task, arrival, bytes, now, now); refusal != Drop::none)
      outbox_.drops.count(refusal);
    return;
  }
  Pending& pending = found->second;
  const bool earlier = after(pending.inquiry.question().seq, arrival.packet.seq);
  const bool stalled = pending.rounds >= usual_rounds && !pending.inquiry.all_answered();
  if ((earlier || stalled) && begin(key, slow_task, arrival, bytes, now, now) == Drop::none) return;
  join(pending, slow_task, arrival, bytes, now);
}

// RSTs count apart, since those of an aborted call can be followed at once by the next call's handshake.
uint8_t& Lookups::lookups_begun(FlowHash hash, bool is_reset) {
  return by_flow_[(hash.low() + (is_reset ? 1 : 0)) % flow_slots];
}

// Takes over the packets of any lookup with this key, unless it is refused.
Drop Lookups::begin(uint64_t key, SlowTask slow_task, const Arrival& arrival, ByteView bytes, Instant came_at,
                    Instant now) {
  uint8_t& begun = lookups_begun(arrival.hash, arrival.packet.has(tcp::rst));
  if (begun == lookups_per_flow_per_second) {
    ++begun;
    locate(arrival);
  }
  const bool is_over_share = begun > lookups_per_flow_per_second;
  if (is_over_share && !(is_tracked_to_silent_gate(view_, arrival) && leaps_.spend())) return Drop::over_budget;

  Pending fresh{.inquiry = Inquiry(poller_),
                .service = arrival.packet.destination,
                .began = now,
                .posed_at = now,
                .is_extra = begun >= sure_lookups_per_flow};
  Inquiry& inquiry = fresh.inquiry;
  inquiry.pose(view_, arrival, next_serial(key));
  inquiry.gather(view_, claims_);
  const bool claimed = inquiry.any(&Candidate::claims);
  const auto is_rival = [&](const Candidate& candidate) { return candidate.claims && !is_silent(candidate.gate); };
  if (slow_task == SlowTask::doubt && claimed && !inquiry.any(is_rival) && !inquiry.ends_handshake()) return Drop::none;

  fresh.reserved = claimed || inquiry.ends_handshake() || arrival.bounced;
  if (is_of_lost_backend(inquiry)) {
    if (!admit_orphan(fresh)) return Drop::no_owner;
    fresh.is_orphan = true;
  }
  const auto candidates = inquiry.candidates();
  if (!candidates.empty()) fresh.likeliest = std::ranges::max(candidates, {}, &Candidate::has_evidence).gate;
  if (const Drop refusal = admit(fresh, slow_task, arrival.to.service); refusal != Drop::none) return refusal;
  if (!is_over_share) ++begun;
  fresh.number = ++started_;
  ++room_of(fresh).lookups;
  ++by_gate_[index_of(fresh.likeliest)];
  keep(fresh, bytes, came_at);
  if (const auto former = pending_.find(key); former != pending_.end()) {
    for (const Held& packet : release(former)) keep(fresh, packet.bytes, packet.came_at);
  }
  unstarted_timers_.push_back({.key = key, .number = fresh.number, .is_orphan = fresh.is_orphan});
  const auto placed = pending_.emplace(key, std::move(fresh)).first;
  if (finish_if_settled(placed, now)) return Drop::none;
  Pending& pending = placed->second;
  ask(pending);
  knocks_.ask(pending.inquiry, pending.service, pending.reserved, false);
  return Drop::none;
}

// Whether all that speaks for the packet is of backends that have left the set, or the claims of hosts that are down.
// A lost zone sends millions of these.
bool Lookups::is_of_lost_backend(const Inquiry& inquiry) const {
  const auto may_be_live = [&](const Candidate& one) {
    if (poller_.has_departed(one.gate)) return false;
    const Route route = view_.tables().route(one.gate);
    return one.stamped || one.tracked || (one.claims && (!route.silent || route.programs_run));
  };
  return was_open(inquiry) && !inquiry.any(may_be_live);
}

bool Lookups::is_denied_orphan(const Inquiry& inquiry) const { return was_open(inquiry) && inquiry.is_denied(view_); }

// Returns whether any gate that there is evidence for has heirs.
bool Lookups::refer_to_heirs(Inquiry& inquiry, bool is_proved) {
  Orphan orphan = inquiry.orphan();
  orphan.tracked = is_proved;
  if (const auto list_sender = inquiry.list_sender(); list_sender && is_proved)
    death_notices_.refer(*list_sender, orphan);
  bool has_heirs = false;
  for (const Candidate& one : inquiry.candidates()) {
    if (!one.has_evidence() || !death_notices_.has_heirs(one.gate)) continue;
    orphan.tracked_to = is_proved && one.tracked ? std::optional(one.gate) : std::nullopt;
    death_notices_.refer(one.gate, orphan);
    has_heirs = true;
  }
  return has_heirs;
}

// Shows the packet to any heirs, unless a member that is silent may own it. Returns whether its lookup may wait in the
// orphans' room.
bool Lookups::admit_orphan(Pending& pending) {
  const bool awaits_silent =
      pending.inquiry.any([&](const Candidate& one) { return one.claims && !one.answered && is_silent(one.gate); });
  pending.is_referred = !awaits_silent && refer_to_heirs(pending.inquiry);
  rescues_ += pending.is_referred ? 1 : 0;
  if (pending.is_referred || awaits_silent) return orphans_room_.lookups < most_long_odds_orphans;
  return pending.is_orphan ||
         (orphans_room_.lookups < orphans_room_.most_lookups && orphans_room_.bytes < orphans_room_.most_bytes);
}

// Moves a lookup to the orphans' room, to wait for its proof. Returns false if it should end instead.
bool Lookups::set_aside(Pending& pending) {
  if (!admit_orphan(pending)) return false;
  Room& former = room_of(pending);
  for (const Held& packet : pending.held) {
    former.bytes -= packet.bytes.size();
    orphans_room_.bytes += packet.bytes.size();
  }
  --former.lookups;
  ++orphans_room_.lookups;
  return pending.is_orphan = true;
}

// A packet that fits a closed record is not sent there while a silent gate may own it. The closed record's gate may
// still reset its client, if the packet has the very number at which that connection ended.
void Lookups::show_to_closed_record(Inquiry& inquiry) {
  if (!inquiry.expects_reply() || inquiry.is_unsure()) return;
  for (const Candidate& one : inquiry.candidates()) {
    if (one.remnant && proofs_.spend()) poller_.send(one.gate, Query{.unowned = {inquiry.orphan()}});
  }
}

// The client's own packets then follow an entry, and need no lookup.
void Lookups::locate(const Arrival& arrival) {
  claims_.for_each_claimant(arrival.hash, [&](BackendId gate, bool exact) {
    if (exact && repeats_.spend()) poller_.send(gate, Query{.locates = {arrival.packet.inbound_flow()}});
  });
}

void Lookups::take(BackendId gate, const Located& place) {
  const FlowHash hash = hash_flow(view_.tables().key, place.flow);
  const Numbers numbers{Proof::seq_and_ack, place.seq, place.ack};
  if (!find_tracked(view_, hash, numbers)) track(view_, claims_, hash, Tracked::make(hash, numbers, gate));
}

Drop Lookups::admit(const Pending& pending, SlowTask slow_task, uint32_t service) {
  if (pending.is_orphan) return Drop::none;
  const Room& room = room_of(pending);
  const size_t own = by_gate_[index_of(pending.likeliest)];
  // Nothing speaks for a best-effort lookup, so its gate is no party to be fair to.
  const bool fits = has_fair_room(room.lookups, room.most_lookups, pending.reserved ? own : 0, lookups_per_gate);
  // With no room for its packet a lookup still makes the entry for the next copy.
  if (!fits) return Drop::queue_full;
  const bool paid =
      pending.reserved || slow_task == SlowTask::best_effort_lookup || view_.credits(service).best_effort.spend();
  return paid ? Drop::none : Drop::over_budget;
}

// A gate that there is evidence for may have refused a stale packet, and own the next. Without one the question stays
// the earliest segment, which is all that a gate whose claim has yet to come could recognise.
void Lookups::join(Pending& pending, SlowTask slow_task, const Arrival& arrival, ByteView bytes, Instant now) {
  if (keep(pending, bytes, now) && !pending.latecomer)
    pending.latecomer = {slow_task, arrival, pending.held.size() - 1};
  Inquiry& inquiry = pending.inquiry;
  const auto is_spent = [](const Candidate& candidate) { return candidate.asks == Inquiry::max_asks; };
  if (!inquiry.all_answered() || inquiry.any(is_spent)) return;
  const bool same_place = arrival.packet.seq == inquiry.question().seq;
  const bool replaces = same_place || inquiry.any(&Candidate::has_evidence);
  const bool is_news = replaces && !(same_place && arrival.packet.ack == inquiry.question().ack);
  if (!is_news && now - pending.posed_at < reopen_after) return;
  if (!repeats_.spend(static_cast<double>(inquiry.candidates().size()))) return;

  const uint64_t serial = next_serial(inquiry.question().serial >> edition_bits);
  if (replaces) {
    inquiry.pose(view_, arrival, serial);
  } else {
    inquiry.reopen(serial);
  }
  pending.posed_at = now;
  ask(pending);
}

bool Lookups::keep(Pending& pending, ByteView bytes, Instant came_at) {
  Room& room = room_of(pending);
  if (!has_fair_room(room.bytes, room.most_bytes, pending.held.size(), pending.is_extra ? 0 : packets_per_lookup)) {
    outbox_.drops.count(Drop::queue_full);
    return false;
  }
  pending.held.push_back({{bytes.begin(), bytes.end()}, came_at});
  room.bytes += bytes.size();
  return true;
}

std::vector<Lookups::Held> Lookups::release(PendingMap::iterator found) {
  Pending& pending = found->second;
  std::vector<Held> held = std::move(pending.held);
  Room& room = room_of(pending);
  for (const Held& packet : held) room.bytes -= packet.bytes.size();
  --room.lookups;
  --by_gate_[index_of(pending.likeliest)];
  pending_.erase(found);
  return held;
}

bool Lookups::may_yet_own(const Candidate& one) const { return one.claims && !one.answered && !is_silent(one.gate); }

// A claimant is nearly always the owner, so the table's choice waits for its no, or for a round.
bool Lookups::may_ask_long_odds(const Pending& pending) {
  if (!pending.inquiry.any([&](const Candidate& one) { return may_yet_own(one); })) return true;
  return pending.rounds != 0 && impatience_.spend();
}

// Returns false if the gate is no member.
bool Lookups::put_question(BackendId gate, const Lookup& question, bool is_repeat) {
  if (is_repeat) return poller_.send(gate, Query{.lookups = {question}}, Aim::arrive);
  if (!view_.tables().route(gate).next_hop) return false;
  questions_.add(gate, question);
  return true;
}

void Lookups::send_questions(bool is_behind, Instant now) {
  if (is_behind && now < questions_sent_at_ + longest_gathering) return;
  questions_sent_at_ = now;
  questions_.send_all();
  for (const Timer& timer : unstarted_timers_)
    timers_.at(timer.is_orphan).push_back({now + round_time, timer.key, timer.number});
  unstarted_timers_.clear();
}

// Asks the candidates that are new, and again those whose answer is overdue.
void Lookups::ask(Pending& pending) {
  for (Candidate& candidate : pending.inquiry.candidates()) {
    if (candidate.answered || candidate.asks == Inquiry::max_asks) continue;
    const bool is_guess = candidate.long_odds && !candidate.has_evidence();
    if (is_guess && !candidate.asked && !may_ask_long_odds(pending)) continue;
    const bool is_repeat = candidate.asked;
    if (is_repeat) {
      const bool overdue = pending.rounds >= candidate.first_asked_in + rounds_until_ask.at(candidate.asks);
      if (!overdue || is_silent(candidate.gate) || !repeats_.spend()) continue;
    }
    if (candidate.asks++ == 0) candidate.first_asked_in = pending.rounds;
    candidate.asked = true;
    candidate.answered = !put_question(candidate.gate, pending.inquiry.question(), is_repeat);
  }
}

void Lookups::take(BackendId gate, const LookupAnswer& answer, Instant now) {
  const auto found = pending_.find(answer.serial >> edition_bits);
  if (found == pending_.end()) return former_ports_.take(gate, answer);
  if (answer.ownership == Ownership::established) return finish(found, gate, now);

  // A SYN and its retransmission can reach two backends, so a half-open owner waits for the others' answers.
  Pending& pending = found->second;
  pending.inquiry.note(gate, answer);
  if (pending.rounds == 0) ask(pending);
  finish_if_settled(found, now);
}

bool Lookups::take_knock(Ipv4 source, ByteView datagram, Instant now) {
  const auto answer = knocks_.read(source, datagram);
  if (answer) take(answer->gate, {answer->serial, Ownership::established}, now);
  return answer.has_value();
}

// Finishes a lookup that has an owner and no answer left to wait for. Returns whether it did.
bool Lookups::finish_if_settled(PendingMap::iterator found, Instant now) {
  const Inquiry& inquiry = found->second.inquiry;
  if (inquiry.is_cookie_against_claim() && awaits_peers(found->second)) return false;
  const auto owner = inquiry.all_answered() ? inquiry.weak_owner() : inquiry.silent_owner(view_);
  if (owner) finish(found, owner, now);
  return owner.has_value();
}

void Lookups::take(const Recalled& memory, bool is_heirs) {
  const auto found = pending_.find(memory.serial >> edition_bits);
  if (found == pending_.end()) return;
  Inquiry& inquiry = found->second.inquiry;
  is_heirs ? inquiry.note_will_of(memory.gate) : inquiry.recall(view_, memory.gate);
}

void Lookups::answer_recall(const Received& message, const Lookup& question) {
  const Numbers numbers{Proof::seq_and_ack, question.seq, question.ack};
  const Tracked entry = find_tracked(view_, hash_flow(view_.tables().key, question.flow), numbers);
  if (entry && entry.fits(numbers)) channel_.reply(message, Answers{.recalled = {{question.serial, entry.backend()}}});
}

void Lookups::tick(Duration elapsed, Instant now) {
  for (Budget* budget : {&repeats_, &impatience_, &proofs_, &long_shots_, &recalls_, &leaps_}) budget->earn(elapsed);
  death_notices_.tick(elapsed, now);
  knocks_.tick(elapsed);
  if (elapsed < longest_idle_tick) former_ports_.tick();
  if (now >= next_second_) {
    next_second_ = now + 1s;
    std::ranges::fill(by_flow_, 0);
  }
  play_rounds(timers_[0], max_rounds_per_tick, now);
  play_rounds(timers_[1], max_orphans_rounds_per_tick, now);
}

void Lookups::play_rounds(std::deque<Timer>& timers, size_t most, Instant now) {
  for (size_t played = 0; played < most && !timers.empty() && timers.front().due <= now;) {
    const Timer timer = timers.front();
    timers.pop_front();
    const auto found = pending_.find(timer.key);
    if (found == pending_.end() || found->second.number != timer.number) continue;
    ++played;
    if (play_round(found->second)) {
      timers_.at(found->second.is_orphan).push_back({now + round_time, timer.key, timer.number});
    } else {
      expire(found, now);
    }
  }
}

// Returns whether the lookup goes on.
bool Lookups::play_round(Pending& pending) {
  Inquiry& inquiry = pending.inquiry;
  if (++pending.rounds == 1) knocks_.ask(inquiry, pending.service, pending.reserved, true);
  // Widening asks a dozen gates, which is wasted on an orphan that will find no room.
  const bool awaits_room =
      !pending.is_orphan && orphans_room_.lookups >= most_long_odds_orphans && is_denied_orphan(inquiry);
  if (!inquiry.is_wide() && !inquiry.weak_owner() && !awaits_room) widen(pending);
  inquiry.gather(view_, claims_);
  if (inquiry.is_cookie_against_claim() && awaits_peers(pending)) return true;
  if (pending.rounds >= weak_owner_rounds && inquiry.weak_owner()) return false;
  if (inquiry.silent_owner(view_)) return false;
  if (pending.rounds == rounds_until_long_shot) show_to_closed_record(inquiry);
  if (!pending.is_referred && is_denied_orphan(inquiry) && !set_aside(pending)) return false;
  // In a large fleet, about one orphan's packet in a thousand passes for a handshake's until that gate has said no.
  if (!pending.is_referred && inquiry.expects_reply() && inquiry.all_answered() && inquiry.is_denied(view_))
    pending.is_referred = refer_to_heirs(inquiry);
  if (pending.rounds > rounds_until_long_shot && !pending.has_asked_peers) seek_evidence(pending);
  ask(pending);
  return waits_on(pending);
}

// Ends a round that found no owner. It reports an orphan whose proof is whole, and returns whether more may yet come.
bool Lookups::waits_on(Pending& pending) {
  Inquiry& inquiry = pending.inquiry;
  // What stands for such a gate's answer may be its absence, or the word of the last to have its id.
  const auto is_newcomer = [&](const Candidate& one) { return poller_.has_joined_since(one.gate, pending.began); };
  const bool seeks_proof = may_prove_orphan(inquiry) && !inquiry.weak_owner() && !inquiry.any(is_newcomer);
  const bool is_disowned = seeks_proof && inquiry.all_rivals_answered(view_);
  wants_vouch_ = wants_vouch_ || (is_disowned && vouched_at_ <= pending.began);
  const Instant claims_at =
      inquiry.any(&Candidate::has_record) ? poller_.claims_heard_at() : poller_.claims_complete_at();
  const bool knows_every_claimant = claims_at > pending.began && vouched_at_ > pending.began;
  if (is_disowned && knows_every_claimant && inquiry.is_wide() && proofs_.spend()) {
    inquiry.report_orphan(poller_);
    refer_to_heirs(inquiry, !inquiry.is_unsure());
    return false;
  }
  // A flood can match claims, and waiting for all its proofs would leave clients no room.
  const Room& room = room_of(pending);
  const bool is_crowded = room.lookups > room.most_lookups / 4 || room.bytes > room.most_bytes / 4;
  if (is_crowded && pending.rounds >= usual_rounds && inquiry.all_answered()) return false;
  if (seeks_proof && pending.rounds * round_time < poller_.interval() + 1s) return true;
  const auto may_yet_answer = [&](const Candidate& one) { return !one.answered && !is_silent(one.gate); };
  return pending.rounds < (seeks_proof || inquiry.any(may_yet_answer) ? most_rounds : usual_rounds);
}

// A silent gate may have opened a later connection on the 5-tuple, which only a record tells from the one that has
// gone.
bool Lookups::may_prove_orphan(const Inquiry& inquiry) const {
  return inquiry.may_be_orphan() && (!poller_.any_silent() || inquiry.any(&Candidate::has_record));
}

// A gate that crashes loses the connections that it has yet to write down, but the balancer that carried them does not.
// Nor do its heirs, if that balancer has restarted.
void Lookups::seek_evidence(Pending& pending) {
  Inquiry& inquiry = pending.inquiry;
  const auto is_enough = poller_.any_silent() ? &Candidate::has_record : &Candidate::has_evidence;
  const auto is_awaited = [&](const Candidate& one) {
    return !one.answered && (one.has_evidence() || !is_silent(one.gate));
  };
  if (!inquiry.expects_reply() || inquiry.any(is_enough) || inquiry.any(is_awaited)) return;
  inquiry.heed_stamp(view_);
  if (inquiry.any(is_enough) || poller_.any_silent()) return;
  pending.has_asked_peers = true;
  if (!pending.reserved && rooms_[0].lookups > most_unknown_to_recall) return;
  inquiry.heed_cookie(view_, pending.began - reboot_remembered_for);
  death_notices_.ask_heirs(inquiry.question());
  ask_peers(inquiry);
}

void Lookups::ask_peers(const Inquiry& inquiry) {
  if (!recalls_.spend(static_cast<double>(peers_.count()))) return;
  for (const Ipv4 peer : peers_.addresses()) channel_.send(peer, Query{.recalls = {inquiry.question()}});
}

// Asks them at the first call. Only a peer with an entry answers, so the others' silence takes some rounds to tell.
bool Lookups::awaits_peers(Pending& pending) {
  if (pending.awaits_peers_until == 0) {
    pending.awaits_peers_until = pending.rounds + weak_owner_rounds;
    ask_peers(pending.inquiry);
  }
  return peers_.count() != 0 && pending.rounds < pending.awaits_peers_until;
}

// A bucket has several claimants at any time, and one that the cookie does not name is rarely the owner.
void Lookups::widen(Pending& pending) {
  Inquiry& inquiry = pending.inquiry;
  const bool for_proof = may_prove_orphan(inquiry) && inquiry.all_rivals_answered(view_);
  if (!for_proof && pending.rounds != rounds_until_long_shot) return;
  Budget& budget = for_proof ? proofs_ : long_shots_;
  if (!budget.has(least_to_widen)) return;
  double questions = 0;
  claims_.for_each_claimant(inquiry.hash(), [&](BackendId /*gate*/, bool exact) { questions += exact ? 0 : 1; });
  if (budget.spend(questions)) inquiry.widen();
}

// A gate that missed every question may have been back for the packets that joined later. They share one more lookup.
void Lookups::expire(PendingMap::iterator found, Instant now) {
  Pending& pending = found->second;
  auto owner = pending.inquiry.weak_owner();
  if (!owner) owner = pending.inquiry.silent_owner(view_);
  // A will can hold a connection whose claim never came, or that a flooded gate is unsure of.
  if (!owner && !pending.is_referred && pending.inquiry.expects_reply() && pending.inquiry.all_answered() &&
      !poller_.any_silent())
    death_notices_.refer_to_all(pending.inquiry.orphan());
  if (!owner && pending.inquiry.expects_reply() && !pending.inquiry.any(&Candidate::has_evidence)) {
    const Lookup& question = pending.inquiry.question();
    former_ports_.suspect({question.flow, question.seq, question.ack, pending.inquiry.echo()});
  }
  if (owner || pending.inquiry.all_answered() || !pending.latecomer) return finish(found, owner, now);
  const uint64_t key = found->first;
  const auto [slow_task, arrival, place] = *pending.latecomer;
  const std::vector<Held> held = release(found);
  const bool begun = begin(key, slow_task, arrival, held[place].bytes, held[place].came_at, now) == Drop::none &&
                     pending_.contains(key);
  for (size_t i = 0; i < held.size(); ++i) {
    if (!begun || i < place) {
      outbox_.drops.count(Drop::no_owner);
    } else if (i > place) {
      keep(pending_.at(key), held[i].bytes, held[i].came_at);
    }
  }
}

void Lookups::finish(PendingMap::iterator found, std::optional<BackendId> owner, Instant now) {
  const Inquiry& inquiry = found->second.inquiry;
  rescues_ += owner ? 1 : 0;
  const Route route = owner ? view_.tables().route(*owner) : Route{};
  if (const auto entry = owner ? inquiry.entry_for(*owner) : std::nullopt) {
    const bool is_leap = track(view_, claims_, inquiry.hash(), *entry);
    if (uint8_t& begun = lookups_begun(inquiry.hash(), false); is_leap && begun != 0 && !route.silent && leaps_.spend())
      --begun;
  }
  // A silent gate has not said that the packets are its own, so it must be free to bounce them.
  const Evidence evidence = owner == inquiry.silent_owner(view_) ? Evidence::tracked : Evidence::lookup;
  if (owner && evidence == Evidence::lookup && inquiry.question().proof == Proof::seq)
    outdate_tracked(view_, inquiry.hash(), inquiry.question().seq);
  for (const auto& [bytes, came_at] : release(found)) {
    if (owner && route.next_hop && now - came_at <= longest_hold) {
      outbox_.send(forward(view_.tables(), *owner, route, evidence), bytes);
    } else {
      outbox_.drops.count(Drop::no_owner);
    }
  }
}

uint64_t Lookups::next_serial(uint64_t key) { return key << edition_bits | ++edition_; }

}  // namespace hover
