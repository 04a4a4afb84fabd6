#include "gate/resets/heir.hpp"

namespace hover {
namespace {

// In all the lists together. A list that is refused goes to another gate.
constexpr size_t most_lines = size_t{2} * ConnectionList::max_lines;
constexpr size_t most_lists = 64;

constexpr Duration suspect_after = 2500ms;       // Two heartbeats have been missed.
constexpr Duration believe_hint_after = 1200ms;  // One has. A gate that is alive closes its connections itself.
constexpr Duration longest_ask_interval = 4s;
constexpr Duration keep_silent_for = 24h;
constexpr Duration keep_ended_for = times::time_to_tell_client;  // As long as balancers keep a departed gate's claims.

// Polls and lookups wait for a tick, so it does a few milliseconds of this work at most.
constexpr size_t most_told_per_tick = 400;

}  // namespace

bool Heir::HeldList::is_silent() const { return silent_for > (hinted_by ? believe_hint_after : suspect_after); }

// A dense gate's new process takes most of a minute to list its connections again. So until its edition is whole, the
// fullest earlier one is kept beside it.
Heir::HeldList* Heir::list_for(const Boot& boot, const ConnectionList& list) {
  const HeldList* fullest = nullptr;
  Succession succession;
  for (const HeldList& held : lists_of(boot)) {
    succession = held.succession;
    if (held.terms.edition == list.edition) continue;
    if (fullest == nullptr || held.lines.connections() >= fullest->lines.connections()) fullest = &held;
  }
  std::erase_if(lists_, [&](const auto& one) {
    const HeldList& held = one.second;
    const bool is_wanted = held.terms.edition == list.edition || (&held == fullest && !list.is_whole);
    return one.first == boot && (!is_wanted || list.is_revoked || (held.resetter && !list.is_forsaken));
  });
  for (HeldList& held : lists_of(boot)) {
    if (held.terms.edition == list.edition) return &held;
  }
  if (list.is_revoked || lists_.size() == most_lists) return nullptr;
  const auto seeker = [&] { return PermitSeeker(boot.first, config_, means_.channel, secret_ + ++opened_); };
  HeldList& fresh = lists_.emplace(std::piecewise_construct, std::tuple(boot), std::tuple{seeker(), seeker()})->second;
  fresh.succession = succession;
  fresh.first_serial = list.serial;
  return &fresh;
}

void Heir::take(Ipv4 from, const ConnectionList& list, Instant now) {
  const Boot boot{from, list.life};
  for (HeldList& held : lists_of(boot)) {
    held.silent_for = {};
    held.has_rebooted = false;
    held.hinted_by = {};
    held.succession.hear(list, host_time());
    if (!list.is_forsaken) held.ask_at = now;
    if (held.terms.edition == list.edition && list.serial <= held.terms.serial) return;
  }
  HeldList* const held = list_for(boot, list);
  if (held == nullptr) return;
  size_t room = most_lines;
  for (const auto& [other, one] : lists_) room -= &one == held ? 0 : one.lines.size();

  held->succession.hear(list, host_time());
  held->terms = list;
  held->terms.amendments.clear();
  for (const Amendment& amendment : list.amendments) {
    if (amendment.line >= std::min<size_t>(room, ConnectionList::max_lines)) return;
    held->lines.amend(amendment);
  }
  const ListReceipt receipt{list.life, list.edition, list.serial, held->first_serial, means_.gate.tables->counter};
  means_.channel.send(from, ListUpdates{.receipt = receipt}, {}, Aim::control_path);
}

void Heir::take(Ipv4 from, const Successor& successor, Instant now) {
  for (auto& [boot, held] : lists_) {
    if (boot.first != from || !held.is_silent()) continue;
    const bool is_same = successor.machine == held.terms.machine;
    if (is_same) held.succession.hear(successor, host_time());
    if (!std::exchange(held.has_rebooted, is_same) && is_same) held.ask_at = now;
  }
}

// That controller is alive and has the change, so it is asked at once.
void Heir::take_hint(Ipv4 controller, Ipv4 gate, Instant now) {
  for (auto& [boot, held] : lists_) {
    if (boot.first != gate || held.resetter) continue;
    held.hinted_by = controller;
    held.hinted_at = now;
    if (!held.is_silent()) continue;
    held.ask_at = now;
    inquire(boot, held, now);
  }
}

void Heir::handle(const Received& received, std::span<const VerifyingKey> keys, Instant now) {
  if (const DrainStands* permit = part_of(received.message, &Quorum::drain_stands)) {
    for (HeldList& held : lists_of({permit->question.gate, permit->question.drain})) {
      held.removal.take(*permit, keys, now);
      held.reboot.take(*permit, keys, now);
    }
  }
  if (const Poll* poll = std::get_if<Poll>(&received.message); poll != nullptr && poll->wants_claims) {
    means_.balancer = received.from;
    means_.via = received.via;
  }
  if (const ResetCheck* answer = part_of(received.message, &Answers::reset_check))
    for_each_resetter([&](Resetter& resetter) { resetter.take(*answer); });
  if (const Query* query = std::get_if<Query>(&received.message)) {
    for (const Lookup& question : query->recalls) recall(received, question);
  }
  const ListUpdates* updates = std::get_if<ListUpdates>(&received.message);
  if (updates == nullptr) return;
  if (updates->list) take(received.from, *updates->list, now);
  if (updates->successor) take(received.from, *updates->successor, now);
  if (updates->has_left) take_hint(received.from, updates->has_left, now);
  if (updates->pace) for_each_resetter([&](Resetter& resetter) { resetter.take(*updates->pace, now); });
}

// The balancer then has a reason to seek every member's no.
void Heir::recall(const Received& message, const Lookup& question) {
  for (const auto& [boot, held] : lists_) {
    if (held.resetter && held.resetter->lists(question.flow))
      return means_.channel.reply(message, Answers{.recalled = {{question.serial, held.terms.id}}});
  }
}

void Heir::take(const Orphan& orphan) {
  const FlowHash hash = hash_flow(means_.gate.tables->key, orphan.flow);
  for_each_resetter([&](Resetter& resetter) { resetter.take(orphan, hash); });
}

// It needs no proof, since it can only put resets off.
void Heir::overhear(Ipv4 source, ByteView datagram) {
  const auto first = lists_.lower_bound({source, 0});
  if (first == lists_.end() || first->first.first != source) return;
  const std::optional<Received> unproven = peek(datagram);
  const ConnectionList* list = unproven ? part_of(unproven->message, &ListUpdates::list) : nullptr;
  if (list == nullptr) return;
  for (HeldList& held : lists_of({source, list->life})) {
    held.silent_for = {};
    held.succession.hear(*list, host_time());
  }
}

void Heir::describe(GateFindings& findings) const {
  std::vector<Ipv4>& heard = findings.list_senders;
  for (const auto& [boot, held] : lists_) {
    if (!held.is_silent()) {
      heard.insert(held.terms.is_forsaken ? heard.begin() : heard.end(), boot.first);
    } else if (findings.silent_lists.size() < GateFindings::max_silent_lists &&
               (held.resetter ? !held.resetter->is_done() : held.lines.connections() != 0)) {
      const uint32_t untold =
          held.resetter ? held.resetter->never_told() : held.lines.connections(held.terms.has_odd_lines);
      findings.silent_lists.push_back({boot.first, untold, !held.may_ask_of_reboot()});
    }
  }
  heard.resize(std::min(heard.size(), GateFindings::max_list_senders));
}

void Heir::tick(const absl::btree_set<Ipv4>& balancers, Duration elapsed, Instant now) {
  std::erase_if(lists_, [&](const auto& one) {
    const HeldList& held = one.second;
    if (held.resetter) return now - held.resetter->began_at() > keep_ended_for;
    return held.silent_for > (held.lines.connections() == 0 ? suspect_after : keep_silent_for);
  });
  is_busy_ = is_behind_ = false;
  std::vector<HeldList*> permitted;
  for (auto& [boot, held] : lists_) {
    // After a pause of this process, heartbeats may be waiting unread.
    held.silent_for += std::min(elapsed, suspect_after / 10);
    if ((!held.is_silent() && !held.terms.is_forsaken) || held.lines.connections() == 0) continue;
    inquire(boot, held, now);
    const bool has_permit = held.permit().has_word(held.terms.life, now);
    if (has_permit && !held.resetter) held.resetter.emplace(means_, held.terms, held.lines, secret_ + ++opened_, now);
    if (has_permit) permitted.push_back(&held);
    if (held.resetter) held.resetter->announce(balancers, has_permit, now);
    is_busy_ = is_busy_ || has_permit || now < held.hinted_at + 1s;
  }
  for (HeldList* held : permitted) {
    const size_t most = most_told_per_tick / permitted.size();
    is_behind_ = held->resetter->work(most, held->permit().good_until(), elapsed, now) >= most || is_behind_;
  }
}

// The gate is asked too, since it may only have chosen another heir, or may have rebooted. The question of a removal
// is about a drain that no entry has, so a quorum says yes only if the backend has left the set.
void Heir::inquire(const Boot& boot, HeldList& held, Instant now) {
  const bool is_due = now >= held.ask_at;
  if (held.resetter ? held.resetter->is_done() : !is_due) return;
  if (is_due) {
    held.ask_at = now + (held.is_silent() ? std::clamp<Duration>(held.silent_for / 16, 500ms, longest_ask_interval)
                                          : longest_ask_interval);
    means_.channel.send(boot.first, ListUpdates{.receipt = ListReceipt{.life = boot.second}}, {}, Aim::control_path);
  }
  const auto ask = [&](PermitSeeker& seeker, Duration deadline) {
    seeker.set_drain_date(held.terms.drain_date);
    seeker.seek(boot.second, deadline, now, PermitSeeker::Way::direct);
  };
  ask(held.removal, 0s);
  if (held.hinted_by && is_due) held.removal.repeat(held.hinted_by);
  if (held.may_ask_of_reboot()) ask(held.reboot, DrainQuestion::of_boot * 1s);
}

}  // namespace hover
