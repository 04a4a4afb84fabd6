#include "balancer/lookups.hpp"

#include <bit>

#include "balancer/tracking.hpp"

namespace hover {
namespace {

// A lookup outlasts a poll interval, so that a connection too new to have been claimed is still found. It asks again
// after 1, 2, 4, 8 and 16 rounds, and gives up after one more.
constexpr Duration round_time = 35ms;
constexpr uint32_t last_round = 17;

// How soon a later packet may reopen a question that every gate has answered with no.
constexpr Duration reopen_after = 10ms;

// Best effort, then reserved.
constexpr std::array<size_t, 2> max_pending = {4'096, 32'768};
constexpr std::array<size_t, 2> max_held_bytes = {2 << 20, 12 << 20};
constexpr size_t fair_share_of_packets = 32;

// Packets share a lookup only if they are of one kind and close in both numbers, and so of one connection.
// One number alone proves too little for that: of a burst of RSTs, only the last may be exact.
uint64_t serial_for(const Lookup& question, FlowHash hash) {
  if (question.proof == Proof::seq) return remix(hash.bits + question.seq + 1);
  return remix(hash.bits) +
         (question.ack >> 20 << 14 | question.seq >> 20 << 2 | static_cast<uint32_t>(question.proof));
}

}  // namespace

void Lookups::hold(const Arrival& arrival, ByteView bytes, Instant now) {
  Lookup question = lookup_for(arrival.packet);
  question.serial = serial_for(question, arrival.hash);
  auto found = pending_.find(question.serial);
  if (found == pending_.end()) {
    const bool reserved = looks_real(arrival);
    if (!has_room(reserved)) return outbox_.drops.count(Drop::queue_full);
    found = pending_.emplace(question.serial, Pending{.hash = arrival.hash, .began = now, .reserved = reserved}).first;
    timers_.push_back({now + round_time, now, question.serial});
    ++count_.at(reserved);
    ++started_;
  }

  Pending& pending = found->second;
  if (may_hold_more(pending)) {
    pending.held.emplace_back(bytes.begin(), bytes.end());
    held_bytes_.at(pending.reserved) += bytes.size();
  } else {
    outbox_.drops.count(Drop::queue_full);
  }
  if (pending.asked.empty() || (pending.all_answered() && now - pending.asked_at >= reopen_after)) {
    pending.question = question;
    pending.tracks = question.proof == Proof::seq_and_ack && !arrival.packet.has(tcp::rst);
    if (may_carry_stamp(view_.tables(), arrival.packet) && !arrival.bounced) {
      pending.named_by_stamp = read_stamp(arrival.packet.timestamp_echo, arrival.hash);
    }
    pending.asked.clear();
    ask(pending, now);
  }
}

bool Lookups::has_room(bool reserved) const {
  return count_.at(reserved) < max_pending.at(reserved) && held_bytes_.at(reserved) < max_held_bytes.at(reserved);
}

// An upload brings a whole window of packets in one round trip. It may fill half the room, and leaves the rest to
// others.
bool Lookups::may_hold_more(const Pending& pending) const {
  const size_t room = max_held_bytes.at(pending.reserved);
  return held_bytes_.at(pending.reserved) < (pending.held.size() < fair_share_of_packets ? room : room / 2);
}

// The filter on the packet path passes a few fakes that the claims themselves do not.
bool Lookups::looks_real(const Arrival& arrival) const {
  bool real = false;
  claims_.for_each_claimant(arrival.hash.high(), [&](BackendId /*gate*/, bool exact) { real = real || exact; });
  view_.tables().recent_syns.recall(arrival.hash, arrival.packet.seq, [&](BackendId /*gate*/) { real = true; });
  return real;
}

// Asks the candidates that are new or have not answered.
void Lookups::ask(Pending& pending, Instant now) {
  const auto consider = [&](BackendId gate) {
    if (std::ranges::count(pending.asked, gate, &Asked::gate) == 0) pending.asked.push_back({gate});
  };
  claims_.for_each_claimant(pending.hash.high(), [&](BackendId gate, bool /*exact*/) { consider(gate); });
  view_.tables().recent_syns.recall(pending.hash, pending.question.seq, consider);
  if (pending.named_by_stamp) consider(*pending.named_by_stamp);
  if (const Verdict placed = place_syn(view_.tables(), pending.hash); placed.next_hop) consider(placed.label.backend);

  for (Asked& asked : pending.asked) {
    if (!asked.answered) asked.answered = !poller_.send(asked.gate, pending.question);
  }
  pending.asked_at = now;
}

void Lookups::take(BackendId gate, const LookupAnswer& answer) {
  const auto found = pending_.find(answer.serial);
  if (found == pending_.end()) return;
  if (answer.ownership == Ownership::established) return finish(found, gate);

  // A SYN and its retransmission can reach two backends, so a half-open owner waits for the others' answers.
  Pending& pending = found->second;
  if (answer.ownership == Ownership::half_open) pending.half_open_owner = gate;
  for (Asked& asked : pending.asked) asked.answered = asked.answered || asked.gate == gate;
  if (pending.half_open_owner && pending.all_answered()) finish(found, pending.half_open_owner);
}

void Lookups::tick(Instant now) {
  for (; !timers_.empty() && timers_.front().due <= now; timers_.pop_front()) {
    const Timer timer = timers_.front();
    const auto found = pending_.find(timer.serial);
    if (found == pending_.end() || found->second.began != timer.began) continue;
    Pending& pending = found->second;
    ++pending.rounds;
    if (pending.rounds == last_round || (pending.half_open_owner && pending.rounds > 2)) {
      finish(found, pending.half_open_owner);
      continue;
    }
    if (std::has_single_bit(pending.rounds)) ask(pending, now);
    timers_.push_back({now + round_time, timer.began, timer.serial});
  }
}

void Lookups::finish(PendingMap::iterator found, std::optional<BackendId> owner) {
  const Pending& pending = found->second;
  const Route route = owner ? view_.tables().route(*owner) : Route{};
  if (owner && pending.tracks) track(view_, claims_, pending.hash, pending.question.seq, *owner);
  for (const Bytes& bytes : pending.held) {
    held_bytes_.at(pending.reserved) -= bytes.size();
    if (owner && route.next_hop) {
      outbox_.send(forward(view_.tables(), *owner, route, Evidence::lookup), bytes);
    } else {
      outbox_.drops.count(Drop::no_owner);
    }
  }
  --count_.at(pending.reserved);
  pending_.erase(found);
}

}  // namespace hover
