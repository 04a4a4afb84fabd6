#include "gate/resets/heir.hpp"

#include "packet/gate/tcp/judge.hpp"

namespace hover {
namespace {

// In all the wills together. A will that is refused goes to another gate.
constexpr size_t most_lines = size_t{2} * ConnectionList::max_lines;
constexpr size_t most_estates = 64;

constexpr Duration suspect_after = 2500ms;  // Two heartbeats have been missed.
constexpr Duration longest_ask_interval = 4s;
constexpr Duration keep_silent_for = 24h;
constexpr Duration keep_ended_for = 1h;  // As long as balancers keep a departed gate's claims.

// An heir goes through its own half of the lines, then the other heir's, and then both again. So a client is told even
// if three resets are lost, or one is and an heir is dead. A pass is spread over this time, and so are the redials.
constexpr uint32_t passes = 4;
constexpr Duration telling_time = 20s;
constexpr double least_told_per_second = 100;
// Polls and lookups wait for a tick, so it does a few milliseconds of this work at most.
constexpr size_t most_told_per_tick = 400;
constexpr size_t most_indexed_per_tick = 20'000;

// If the server sent more after its will was last copied, the client ignores the first RST. A second, this far ahead,
// is then in its window and draws an ACK with the right number (RFC 5961, 3.2). A client that has closed ignores it.
constexpr uint32_t second_reset_lead = 16'384;

// A stranger on the same 5-tuple fits both numbers once in 2^34. One with the boot's stamp may be
// further on, since a stranger has that stamp only once in 2^24.
bool fits(const ListEntry& list_entry, const Orphan& orphan, bool is_stamped) {
  const uint32_t reach = is_stamped ? 1U << 26 : second_reset_lead;
  return between(list_entry.receive_next - reach, orphan.seq, list_entry.receive_next + reach) &&
         between(list_entry.send_next - reach, orphan.ack, list_entry.send_next + reach);
}

}  // namespace

// A dense gate's new process takes most of a minute to list its connections again. So until its edition is whole, the
// fullest earlier one is kept beside it.
Heir::Estate* Heir::estate_for(const Boot& boot, const ConnectionList& will) {
  const Estate* fullest = nullptr;
  Succession succession;
  for (const Estate& held : estates_of(boot)) {
    succession = held.succession;
    if (held.terms.edition != will.edition && (fullest == nullptr || held.connections >= fullest->connections))
      fullest = &held;
  }
  std::erase_if(estates_, [&](const auto& one) {
    const Estate& held = one.second;
    const bool is_wanted = held.terms.edition == will.edition || (&held == fullest && !will.is_whole);
    return one.first == boot && (!is_wanted || will.is_revoked || (held.ended_at && !will.is_forsaken));
  });
  for (Estate& held : estates_of(boot)) {
    if (held.terms.edition == will.edition) return &held;
  }
  if (will.is_revoked || estates_.size() == most_estates) return nullptr;
  const auto seeker = [&] { return PermitSeeker(boot.first, config_, channel_, secret_ + ++opened_); };
  Estate fresh{.removal = seeker(),
               .reboot = seeker(),
               .reset_checks = ResetChecks(secret_ + ++opened_),
               .succession = succession,
               .first_serial = will.serial};
  return &estates_.emplace(boot, std::move(fresh))->second;
}

void Heir::take(Ipv4 from, const ConnectionList& will, Instant now) {
  const Boot boot{from, will.life};
  for (Estate& held : estates_of(boot)) {
    held.silent_for = {};
    held.has_rebooted = false;
    held.succession.hear(will, host_time());
    if (!will.is_forsaken) held.ask_at = now;
    if (held.terms.edition == will.edition && will.serial <= held.terms.serial) return;
  }
  Estate* const found = estate_for(boot, will);
  if (found == nullptr) return;
  size_t room = most_lines;
  for (const auto& [other, held] : estates_) room -= &held == found ? 0 : held.lines.size();

  Estate& estate = *found;
  estate.succession.hear(will, host_time());
  estate.terms = will;
  estate.terms.amendments.clear();
  for (const auto& [line, list_entry] : will.amendments) {
    if (line >= std::min<size_t>(room, ConnectionList::max_lines)) return;
    if (line >= estate.lines.size()) estate.lines.resize(line + 1);
    if (std::exchange(estate.lines[line], list_entry)) --estate.connections;
    if (list_entry) ++estate.connections;
  }
  const ListReceipt receipt{will.life, will.edition, will.serial, estate.first_serial, tables_.counter};
  channel_.send(from, ListUpdates{.receipt = receipt}, {}, Aim::control_path);
}

void Heir::take(Ipv4 from, const Successor& successor, Instant now) {
  for (auto& [boot, estate] : estates_) {
    if (boot.first != from || estate.silent_for <= suspect_after) continue;
    const bool is_same = successor.machine == estate.terms.machine;
    if (is_same) estate.succession.hear(successor, host_time());
    if (!std::exchange(estate.has_rebooted, is_same) && is_same) estate.ask_at = now;
  }
}

void Heir::note_poll(const Received& message, const Poll& poll, Instant now) {
  if (poll.clears) {
    balancer_ = message.from;
    via_ = message.via;
    clears_until_ = now + 2 * Poll::longest_round;
  }
  has_only_old_balancers_ = now >= clears_until_;
}

void Heir::handle(const Received& received, std::span<const VerifyingKey> keys, Instant now) {
  if (const DrainStands* word = part_of(received.message, &Quorum::drain_stands)) {
    for (Estate& estate : estates_of({word->question.gate, word->question.drain})) {
      estate.removal.take(*word, keys, now);
      estate.reboot.take(*word, keys, now);
    }
  }
  if (const Poll* poll = std::get_if<Poll>(&received.message); poll != nullptr && poll->wants_claims)
    note_poll(received, *poll, now);
  if (const ResetCheck* answer = part_of(received.message, &Answers::reset_check)) {
    for (auto& [boot, estate] : estates_) estate.reset_checks.take(*answer);
  }
  if (const Query* query = std::get_if<Query>(&received.message)) {
    for (const Lookup& question : query->recalls) recall(received, question);
  }
  const ListUpdates* wills = std::get_if<ListUpdates>(&received.message);
  if (wills == nullptr) return;
  if (wills->list) take(received.from, *wills->list, now);
  if (wills->successor) take(received.from, *wills->successor, now);
}

// Null if the will lacks the flow, or that part of it has yet to be indexed.
const ListEntry* Heir::line_for(const Estate& estate, const Flow& flow) const {
  const auto found = estate.line_by_hash.find(hash_flow(tables_.key, flow).bits);
  const bool is_listed = found != estate.line_by_hash.end() && estate.lines[found->second].flow == flow;
  return is_listed ? &estate.lines[found->second] : nullptr;
}

// The balancer then has a reason to seek every member's no.
void Heir::recall(const Received& message, const Lookup& question) {
  for (const auto& [boot, estate] : estates_) {
    if (line_for(estate, question.flow) != nullptr)
      return channel_.reply(message, Answers{.recalled = {{question.serial, estate.terms.id}}});
  }
}

void Heir::take(const Orphan& orphan) {
  constexpr size_t most_speakers = 16'384;
  const FlowHash hash = hash_flow(tables_.key, orphan.flow);
  const uint32_t echo = orphan.timestamp_echo;
  for (auto& [boot, estate] : estates_) {
    if (!estate.ended_at || estate.speakers.size() == most_speakers) continue;
    const bool is_stamped = Stamp::is_one(echo, hash) && Stamp::read(echo, hash).backend == estate.terms.id;
    const ListEntry* line = line_for(estate, orphan.flow);
    const bool is_that_line = line != nullptr && fits(*line, orphan, is_stamped);
    if (is_that_line || (orphan.tracked && (line != nullptr || is_stamped))) estate.speakers.push_back(orphan);
  }
}

// It needs no proof, since it can only put resets off.
void Heir::overhear(Ipv4 source, ByteView datagram) {
  const auto first = estates_.lower_bound({source, 0});
  if (first == estates_.end() || first->first.first != source) return;
  const std::optional<Received> unproven = peek(datagram);
  const ConnectionList* will = unproven ? part_of(unproven->message, &ListUpdates::list) : nullptr;
  if (will == nullptr) return;
  for (Estate& estate : estates_of({source, will->life})) {
    estate.silent_for = {};
    estate.succession.hear(*will, host_time());
  }
}

std::vector<Ipv4> Heir::heard(size_t most) const {
  std::vector<Ipv4> gates;
  for (const auto& [boot, estate] : estates_) {
    if (estate.silent_for <= suspect_after)
      gates.insert(estate.terms.is_forsaken ? gates.begin() : gates.end(), boot.first);
  }
  gates.resize(std::min(gates.size(), most));
  return gates;
}

void Heir::tick(const absl::btree_set<Ipv4>& balancers, Duration elapsed, Instant now) {
  std::erase_if(estates_, [&](const auto& one) {
    const Estate& estate = one.second;
    if (estate.ended_at) return now - *estate.ended_at > keep_ended_for;
    return estate.silent_for > (estate.connections == 0 ? suspect_after : keep_silent_for);
  });
  std::vector<Estate*> ended;
  for (auto& [boot, estate] : estates_) {
    // After a pause of this process, heartbeats may be waiting unread.
    estate.silent_for += std::min(elapsed, suspect_after / 10);
    if ((estate.silent_for <= suspect_after && !estate.terms.is_forsaken) || estate.connections == 0) continue;
    inquire(boot, estate, now);
    if (estate.word().has_word(estate.terms.life, now)) {
      estate.ended_at = estate.ended_at.value_or(now);
      ended.push_back(&estate);
    }
    announce(estate, balancers, now);
  }
  is_busy_ = !ended.empty();
  for (Estate* estate : ended) {
    index(*estate);
    tell_clients(*estate, most_told_per_tick / ended.size(), now);
    choose_lines(*estate, elapsed, now);
  }
}

// The gate is asked too, since it may only have chosen another heir, or may have rebooted. The question of a removal
// is about a drain that no entry has, so a quorum says yes only if the backend has left the set.
void Heir::inquire(const Boot& boot, Estate& estate, Instant now) {
  const bool is_due = now >= estate.ask_at;
  const bool is_done = estate.speakers.empty() && estate.pass == passes && estate.reset_checks.is_empty();
  if (estate.ended_at ? is_done : !is_due) return;
  if (is_due) {
    const bool is_heard = estate.silent_for <= suspect_after;
    estate.ask_at = now + (is_heard ? longest_ask_interval
                                    : std::clamp<Duration>(estate.silent_for / 16, 500ms, longest_ask_interval));
    channel_.send(boot.first, ListUpdates{.receipt = ListReceipt{.life = boot.second}}, {}, Aim::control_path);
  }
  const auto ask = [&](PermitSeeker& seeker, Duration deadline) {
    seeker.set_drain_date(estate.terms.drain_date);
    seeker.seek(boot.second, deadline, now, PermitSeeker::Way::direct);
  };
  ask(estate.removal, 0s);
  if (estate.has_rebooted && !estate.succession.is_disputed()) ask(estate.reboot, DrainQuestion::of_boot * 1s);
}

void Heir::index(Estate& estate) const {
  estate.line_by_hash.reserve(estate.connections);
  const size_t end = std::min(estate.lines.size(), estate.indexed + most_indexed_per_tick);
  for (size_t& line = estate.indexed; line < end; ++line) {
    if (estate.lines[line]) estate.line_by_hash[hash_flow(tables_.key, estate.lines[line].flow).bits] = line;
  }
}

void Heir::announce(Estate& estate, const absl::btree_set<Ipv4>& balancers, Instant now) {
  if (!estate.ended_at || now < estate.announce_at) return;
  estate.announce_at = now + std::clamp<Duration>(now - *estate.ended_at, 200ms, DeathNotice::longest_interval);
  for (const Ipv4 balancer : balancers)
    channel_.send(balancer, ListUpdates{.death_notice = DeathNotice{estate.terms.id}});
}

void Heir::choose_lines(Estate& estate, Duration elapsed, Instant now) {
  const double per_second =
      std::max<double>(static_cast<double>(estate.connections) / 2 / (telling_time / 1.0s), least_told_per_second);
  estate.tellings_due = std::min<double>(estate.tellings_due + per_second * (elapsed / 1.0s), most_told_per_tick);
  while (estate.pass < passes && estate.tellings_due >= 1 && estate.reset_checks.has_room()) {
    const size_t line = 2 * estate.step++ + (estate.pass + (estate.terms.has_odd_lines ? 1 : 0)) % 2;
    if (line >= estate.lines.size()) {
      ++estate.pass;
      estate.step = 0;
      estate.tellings_due = -per_second * estate.pass;  // It rests, or one brief loss would take all of a small will's.
    } else if (estate.lines[line]) {
      estate.reset_checks.add(line, estate.lines[line].flow);
      --estate.tellings_due;
    }
  }
  for (AskResetCheck& question : estate.reset_checks.take_questions(now)) {
    if (has_only_old_balancers_) {
      estate.reset_checks.take({question.serial});
    } else if (balancer_) {
      channel_.send(balancer_, Query{.ask_reset_check = std::move(question)}, via_);
    }
  }
}

// A client that has spoken has a user who is waiting, so it goes first.
void Heir::tell_clients(Estate& estate, size_t most, Instant now) {
  const auto has_word = [&] { return !host_.has_passed(estate.word().good_until()); };
  for (; !estate.speakers.empty() && most > 0 && has_word(); estate.speakers.pop_front(), --most)
    reset(estate.speakers.front().flow, {estate.speakers.front().ack});
  for (const auto& [line, flow] : estate.reset_checks.take_cleared(most, now)) {
    const ListEntry& list_entry = estate.lines[line];
    if (list_entry.flow == flow && has_word())
      reset(list_entry.flow, {list_entry.send_next, list_entry.send_next + second_reset_lead});
  }
}

// A client that has a connection here on the same 5-tuple has redialled already.
void Heir::reset(const Flow& flow, std::initializer_list<uint32_t> numbers) {
  const Address service = address_for(gate_, flow);
  if (!service) return;
  if (const SocketView own = host_.socket(service, flow); own.state == SocketState::open || own.is_away) return;
  for (const uint32_t number : numbers) host_.send_to_client(service, flow, reset_for(number));
  ++told_;
}

}  // namespace hover
