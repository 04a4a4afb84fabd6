#include "balancer/lookups/inquiry.hpp"

namespace hover {

void Inquiry::pose(const TableView& view, const Arrival& arrival, uint64_t serial) {
  const Packet& packet = arrival.packet;
  question_ = lookup_for(packet);
  hash_ = arrival.hash;
  expects_reply_ = question_.proof == Proof::seq_and_ack && !packet.has(tcp::rst);
  has_timestamp_ = packet.timestamp_at != 0;
  named_.clear();
  gone_.clear();
  for_each_cookie_owner(hash_, packet, [&](BackendId id) {
    poller_->for_each_bearer(id, [&](BackendId gate) { named_.push_back(gate); });
  });

  // If two gates have answered a SYN, the first goes on asking about its handshake. A NAT that follows the second may
  // answer with a RST, whose one number fits both. Only the first is told of it.
  const RecentSyns::Memory syn = view.tables().recent_syns.find(hash_, packet.seq - 1);
  if (question_.proof == Proof::seq && syn.is_second) spared_ = syn.gate;

  echo_ = packet.timestamp_echo;
  if (carries_stamp(view.tables(), arrival)) heed_stamp(view);
  presumed_ = arrival.bounced ? std::nullopt : silent_bearer(view.tables());
  if (const Tracked entry = find_tracked(view, hash_, Numbers::of(packet))) {
    if (view.tables().route(entry.backend()).silent && !entry.is_evidence_for(Numbers::of(packet)) &&
        !arrival.bounced) {
      presumed_ = entry.backend();
      widen();
    }
    recall(view, entry.backend());
    if (entry.is_foreign()) foreign_to_ = entry.backend();
  }
  if (const Verdict placed = place_syn(view.tables(), arrival); placed.next_hop) {
    ends_handshake_ = is_named(placed.label.backend);
    // A RST may be for the loser of a race between a SYN and its copy.
    consider(view, placed.label.backend, ends_handshake_ || packet.has(tcp::rst) ? nullptr : &Candidate::long_odds);
  }
  for (const BackendId gate : named_) {
    const bool was_sent_syn = syn.is_known && syn.gate == gate;
    if ((was_sent_syn || has_or_had_slot(view.tables(), arrival, gate)) && consider(view, gate) != nullptr)
      ends_handshake_ = true;
  }
  reopen(serial);
}

// A stamp leads to its gate even while the gate's process is down. For a contested id, that takes a lookup.
std::optional<BackendId> Inquiry::silent_bearer(const Tables& tables) const {
  if (!tables.route(Stamp::read(echo_, hash_).backend).contested) return std::nullopt;
  for (const Candidate& one : candidates_) {
    if (one.stamped && tables.route(one.gate).silent) return one.gate;
  }
  return std::nullopt;
}

void Inquiry::recall(const TableView& view, BackendId gate) {
  is_tracked_ = true;
  consider(view, gate, &Candidate::tracked);
}

void Inquiry::heed_stamp(const TableView& view) {
  if (!Stamp::is_one(echo_, hash_)) return;
  stamp_ = echo_;
  poller_->for_each_bearer(Stamp::read(echo_, hash_).backend,
                           [&](BackendId gate) { consider(view, gate, &Candidate::stamped); });
}

// Such a gate is told and never asked, so no socket opens this way. A client sends again, and most fakes do not.
void Inquiry::heed_cookie(const TableView& view, Instant booted_since) {
  for (const BackendId gate : named_) {
    const bool is_gone = poller_->has_departed(gate) || poller_->may_have_booted_since(gate, booted_since);
    if (is_gone && !any([&](const Candidate& one) { return one.gate == gate; }) &&
        view.tables().turned_away.comes_again(hash_))
      gone_.push_back(gate);
  }
}

// Any ACK names some gate. If that were enough to ask it, a blind ACK would have to guess only the cookie's seal.
void Inquiry::gather(const TableView& view, const ClaimIndex& claims) {
  lacks_claims_ = view.tables().is_unfiltered(hash_);
  claims.for_each_claimant(hash_, [&](BackendId gate, bool exact) {
    ends_handshake_ = ends_handshake_ || (!exact && is_named(gate));
    if (exact || wide_ || is_named(gate)) consider(view, gate, exact ? &Candidate::claims : &Candidate::claims_bucket);
  });
}

Inquiry::Candidate* Inquiry::consider(const TableView& view, BackendId gate, bool Candidate::* reason) {
  const bool is_evidence =
      reason == &Candidate::claims || reason == &Candidate::stamped || reason == &Candidate::tracked;
  if (gate == spared_) return nullptr;
  if (!view.tables().route(gate).next_hop && !(is_evidence && poller_->has_departed(gate))) return nullptr;
  auto* found = std::ranges::find(candidates_, gate, &Candidate::gate);
  Candidate& candidate = found == candidates_.end() ? candidates_.emplace_back(Candidate{gate}) : *found;
  if (reason != nullptr) candidate.*reason = true;
  return &candidate;
}

void Inquiry::reopen(uint64_t serial) {
  question_.serial = serial;
  for (Candidate& candidate : candidates_) candidate.asked = candidate.answered = false;
}

void Inquiry::note(BackendId gate, const LookupAnswer& answer) {
  const bool half_open = answer.ownership == Ownership::half_open;
  unsure_ = unsure_ || half_open || answer.ownership == Ownership::unsure;
  auto* found = std::ranges::find(candidates_, gate, &Candidate::gate);
  if (found == candidates_.end()) return;
  found->half_open = found->half_open || half_open;
  found->remnant = found->remnant || answer.ownership == Ownership::remnant;
  if (answer.serial == question_.serial) found->answered = true;
}

// About one packet in a million passes for the ACK of some candidate's cookie, so that proves less than a claim or a
// stamp does, and the silence of their gate proves nothing. A real ACK echoes its own gate's stamp, unless its kernel
// answered the SYN, and then the gate claims it. And a segment that fits both numbers of an entry is in mid-stream,
// even if that gate has left or has forgotten it.
std::optional<BackendId> Inquiry::weak_owner() const {
  const auto may_yet_own = [](const Candidate& one) {
    return one.has_evidence() && !one.answered && !one.half_open && !one.remnant;
  };
  if (any(may_yet_own) || (lacks_claims_ && !any(&Candidate::has_evidence))) return {};
  const bool stamped = any(&Candidate::stamped);
  const auto* owner = std::ranges::find_if(candidates_, [&](const Candidate& one) {
    return one.half_open && (one.stamped || one.claims || (!stamped && (one.tracked || !is_tracked_)));
  });
  if (owner == candidates_.end()) owner = std::ranges::find_if(candidates_, &Candidate::remnant);
  return owner == candidates_.end() ? std::nullopt : std::optional(owner->gate);
}

bool Inquiry::is_cookie_against_claim() const {
  const auto owner = weak_owner();
  return any([&](const Candidate& one) { return one.gate == owner && one.half_open && !one.has_evidence(); }) &&
         any(&Candidate::claims);
}

// Another silent gate counts against it only if there is evidence for that one too.
std::optional<BackendId> Inquiry::silent_owner(const TableView& view) const {
  const auto speaks_against = [&](const Candidate& one) {
    if (one.gate == presumed_) return one.answered;
    return one.answered ? one.remnant : one.has_evidence() || !view.tables().route(one.gate).silent;
  };
  return !presumed_ || unsure_ || any(speaks_against) ? std::nullopt : presumed_;
}

std::optional<Tracked> Inquiry::entry_for(BackendId owner) const {
  if (!expects_reply_ || any([&](const Candidate& one) { return one.gate == owner && one.remnant; })) return {};
  const bool is_its_stamp = any([&](const Candidate& one) { return one.gate == owner && one.stamped; });
  const Numbers numbers{question_.proof, question_.seq, question_.ack};
  return Tracked::make(hash_, numbers, owner, has_timestamp_ ? !is_its_stamp : foreign_to_ == owner);
}

// A handshake's later segment can match an old connection's claim or entry, but only its own gate's stamp.
// Failing all evidence, a gate that the cookie names checks the seal itself.
bool Inquiry::is_told_of_orphan(const Candidate& candidate) const {
  if (unsure_) return candidate.stamped;
  return any(&Candidate::has_evidence) ? candidate.has_evidence() : is_named(candidate.gate);
}

bool Inquiry::all_rivals_answered(const TableView& view) const {
  if (!any(&Candidate::has_record)) return all_answered();
  return !any([&](const Candidate& one) {
    return !one.answered && (one.has_evidence() || one.claims_bucket || !view.tables().route(one.gate).silent);
  });
}

bool Inquiry::is_denied(const TableView& view) const {
  return !unsure_ && !lacks_claims_ && !any([&](const Candidate& one) {
    return one.answered ? one.remnant : one.has_evidence() || !view.tables().route(one.gate).silent;
  });
}

bool Inquiry::rests_on_cookie() const { return !gone_.empty() && !unsure_ && !any(&Candidate::has_evidence); }

bool Inquiry::may_be_orphan() const {
  return expects_reply_ && ((list_sender_ && !unsure_) || rests_on_cookie() ||
                            any([&](const Candidate& one) { return is_told_of_orphan(one); }));
}

void Inquiry::report_orphan(Poller& poller) const {
  for (const Candidate& candidate : candidates_) {
    if (!is_told_of_orphan(candidate)) continue;
    Orphan report = orphan();
    report.tracked = candidate.tracked && !unsure_;
    poller.tell(candidate.gate, report);
  }
  if (!rests_on_cookie()) return;
  for (const BackendId gate : gone_) poller.tell(gate, orphan());
}

}  // namespace hover
