#include "control/store/replica.hpp"

#include <utility>

namespace hover::replication {
namespace {

constexpr Duration refresh_interval = 250ms;  // A watch can go stale without a sign, so it reads (journal/etcd.md).
constexpr Duration retry_pause = 20ms;
constexpr Duration ask_pause = 50ms;
constexpr Duration answer_patience = 200ms;
constexpr Duration current_for = 1s;
constexpr Duration commit_patience = 5s;
constexpr Duration heard_for = 2s;
constexpr Duration gathering_patience = 2s;
constexpr Duration trial_pause = 4s;
constexpr Duration trial_patience = 60s;
constexpr uint64_t latest_reading_ms = uint64_t{1} << 42;  // Sums of later ones overflow a Duration.
constexpr size_t max_asked = 64;
constexpr size_t trim_bytes = size_t{1} << 20;

// A majority of another number of controllers need not overlap with a majority of these.
SavedCopy fit_to(size_t controllers, SavedCopy saved) {
  saved.sure = saved.sure && saved.term_record.controllers == controllers;
  return saved;
}

}  // namespace

Replica::Replica(Options options, SavedCopy saved, Contents& contents)
    : options_(std::move(options)),
      contents_(contents),
      copy_(fit_to(options_.controllers.size(), std::move(saved)), options_.key, contents),
      random_(options_.seed),
      run_(random_()),
      peers_{{.address = options_.address}},
      clocks_(options_.address, options_.controllers.size()),
      leavers_(copy_.latest(), options_.controllers, options_.bootstrap),
      seated_(copy_.latest().sure && std::ranges::count(copy_.latest().term_record.members, options_.address) > 0) {
  std::ranges::sort(options_.controllers, std::less{});
  for (const Ipv4 address : options_.controllers) {
    if (address != options_.address) peers_.push_back({.address = address});
  }
  if (seated_) launch_ = {copy_.latest().term_record, true};
}

bool Replica::can_propose() const { return serving_ && seated_ && !proposal_ && !copy_.has_pending(); }

void Replica::propose(Bytes edit) {
  assert(can_propose());
  proposed_id_ = random_();
  proposal_ = {.at = {term(), held().sequence + 1, proposed_id_, held().has_data() ? held().line : token()},
               .follows = held().id,
               .body = std::move(edit)};
}

bool Replica::has_quorum(Instant now) const {
  return seated_ && now < confirmed_until_ && now < sequenced_until_ && copy_.disk_works(now);
}

Bytes Replica::salvage() const {
  if (!held().has_data()) return {};
  Copy copy = copy_.snapshot();
  commit_pending(copy);
  return contents_.join({&copy.parts, 1}, Doubt::none);
}

bool Replica::is_blank() const {
  const auto has_data = [](const Peer& peer) { return peer.report && peer.report->promise.held.has_data(); };
  return !held().has_data() && std::ranges::none_of(peers_, has_data);
}

std::string_view Replica::trouble(Instant now) const {
  if (!copy_.disk_works(now)) return "cannot write to its disk";
  if (has_misfit_etcd(reports(now)))
    return "keeps its etcd out, since 3.4 cannot run beside 3.6 or later. Install the others' version, and restart it";
  if (unfit_) return "cannot run etcd";
  if (is_dropped()) return "takes no changes, because another controller's fleet.toml leaves it out";
  if (!leavers_.have_left()) {
    return "waits for the controllers that fleet.toml has dropped to hand over their changes. If they are gone for "
           "good, restart it with --bootstrap";
  }
  if (are_enough(reports(now))) return seated_ ? "waits for etcd" : "waits to found a new cluster of etcd";
  if (copy_.latest().sure) return "waits for a majority whose disks are sure, or for every controller to answer";
  return "has no data or may have an old disk, and waits for a majority whose disks are sure, or for every controller "
         "to answer";
}

Replica::Work Replica::poll(Instant now, uint64_t own_unix_ms) {
  if (!started_at_) started_at_ = entered_at_ = now;
  own_unix_ms_ = own_unix_ms;
  clocks_.note(options_.address, own_unix_ms, now, now);
  count_votes(now);
  consider_founding(now);
  if (is_turn_to_propose(now)) propose_origin(now);
  serving_ = has_quorum(now);

  Work work{.write = copy_.poll_write(now), .launch = next_launch(now), .call = next_call(now)};
  ask_peers(work, now);
  answer_peers(work, now);
  return work;
}

// Records, as etcd orders them.

std::optional<SequencerCall> Replica::next_call(Instant now) {
  if (calling_ || now < call_from_) return std::nullopt;
  if (trial_) return SequencerCall{calling_.emplace(*trial_)};
  if (!is_member() || (!proposal_ && !behind_ && now < refresh_at_)) return std::nullopt;
  calling_ = term();
  call_proposes_ = proposal_.has_value();
  behind_ = false;
  SequencerCall call{term(), held().sequence_in(term())};
  if (call.after == 0) call.awaited_bytes = size_of(reports(now));
  if (!proposal_) return call;
  call.record = encode_signed(*proposal_, options_.key);
  // etcd keeps a megabyte or two. A controller that has missed more catches up by a recovery.
  if (untrimmed_bytes_ > trim_bytes) {
    call.forget_before = std::exchange(trimmed_at_, call.after);
    untrimmed_bytes_ = 0;
  }
  return call;
}

void Replica::handle_reply(const SequencerReply& reply, Instant now) {
  const std::optional<Term> called = std::exchange(calling_, std::nullopt);
  if (!reply) refresh_at_ = call_from_ = now + retry_pause;
  if (reply && called == trial_) end_trial();
  if (called != term()) return;
  // An edit is not sent again, since its requests may have expired. An origin is.
  if (call_proposes_ && held().term == term()) proposal_.reset();
  if (!reply) return;
  sequenced_until_ = now + current_for;
  refresh_at_ = now + refresh_interval;
  for (const Bytes& bytes : *reply) take(bytes);
  count_votes(now);
}

void Replica::take(ByteView bytes) {
  std::optional<Record> record = decode_signed<Record>(bytes, options_.key);
  // An origin that was made without this controller's copy must not replace it.
  if (!seated_ || !record || record->at.sequence_in(term()) != held().sequence_in(term()) + 1 ||
      (record->is_origin() ? std::ranges::count(record->joined, options_.address) == 0
                           : record->follows != held().id)) {
    seated_ = false;
    return;
  }
  if (!record->is_origin()) copy_.commit(held().id == proposed_id_);  // Its writer knew that to be committed.
  copy_.hold(std::move(*record));
  proposal_.reset();
  untrimmed_bytes_ += bytes.size();
  for (Peer& peer : peers_) peer.gathered.reset();
  if (leavers_.addresses() == copy_.latest().term_record.leavers) leavers_.forget();
}

// Commits and reads, by the word of a majority.

void Replica::handle_written(bool synced, Instant now) {
  copy_.handle_written(synced, now);
  count_votes(now);
}

void Replica::note_claim(Peer& peer, const Promise& promise, Instant at) {
  if (!promise.sure || promise.term_record.term != term()) return;
  const uint64_t sequence = promise.held.sequence_in(term());
  behind_ = behind_ || sequence > held().sequence_in(term());
  // An earlier claim is kept until it is met, or a stream of changes could put off a read for ever.
  if (!peer.claim || sequence <= peer.claim->sequence) peer.claim = {at, sequence};
}

void Replica::count_votes(Instant now) {
  const size_t majority = majority_of(peers_.size());
  peers_.front().report = report(now);
  const auto holds = [&](const Peer& peer) {
    return peer.report && peer.report->promise.sure && peer.report->promise.held == held();
  };
  if (held().term == term() && static_cast<size_t>(std::ranges::count_if(peers_, holds)) >= majority)
    copy_.commit(held().id == proposed_id_);
  if (copy_.committed().sequence_in(term()) == 0) return;

  note_claim(peers_.front(), copy_.latest(), now);
  std::vector<Instant> times;
  for (Peer& peer : peers_) {
    if (peer.claim && peer.claim->sequence <= copy_.committed().sequence) {
      peer.vouched_at = peer.claim->at;
      peer.claim.reset();
    }
    times.push_back(peer.vouched_at);
  }
  std::ranges::sort(times, std::greater{});
  if (times[majority - 1] <= confirmed_at_) return;
  copy_.show();
  confirmed_at_ = times[majority - 1];
  // If a faulty etcd gave it a record that the others never get, they can confirm its reads, but it is stuck.
  confirmed_until_ = std::min(now + current_for, std::min(confirmed_at_, peers_.front().vouched_at) + commit_patience);
}

// Recovery.

void Replica::handle_exit(const Term& ended) {
  if (ended == trial_) trial_.reset();
  if (ended != term() || !seated_) return;
  seated_ = false;
  unfit_ = sequenced_until_ == Instant{};
}

void Replica::recall_list(const std::vector<Ipv4>& old_list) {
  leavers_.recall(old_list);
  if (!leavers_.have_left()) give_up_vote();
}

// It then confirms nothing until it holds another origin.
void Replica::give_up_vote() {
  seated_ = false;
  copy_.doubt();
  peers_.front().claim.reset();
  peers_.front().vouched_at = {};
}

// A new etcd would end the old ones of a cluster that it returns to, so it first hears the others' versions. An old one
// harms only itself, and is kept out once it has ended.
bool Replica::can_judge_etcd(Instant now) const {
  return etcd_minor_ && (*etcd_minor_ < first_etcd_to_end_3_4 || now >= started_at_.value_or(now) + heard_for ||
                         reports(now).size() == peers_.size());
}

// Each founding pauses the others, so an etcd that has failed to start must first show that it runs alone.
std::optional<Replica::Launch> Replica::next_launch(Instant now) {
  if (!can_judge_etcd(now)) return std::nullopt;
  if (is_member() && launch_) launch_->is_refused = has_misfit_etcd(reports(now));
  if (is_member()) return std::exchange(launch_, std::nullopt);
  if (!unfit_ || now < tried_at_ + (trial_ ? trial_patience : trial_pause) || has_misfit_etcd(reports(now)))
    return std::nullopt;
  tried_at_ = now;
  trial_ = {.token = random_()};
  return Launch{.term_record = {*trial_, {options_.address}}, .is_trial = true};
}

void Replica::end_trial() {
  unfit_ = false;
  trial_.reset();
}

void Replica::consider_founding(Instant now) {
  if (is_dropped() || !leavers_.have_left() || !etcd_minor_) return;
  if (peers_.size() == 1 && is_blank() && !options_.bootstrap && now < started_at_.value_or(now) + listening_time)
    return;
  // A copy that was handed over late needs an origin of its own.
  if (!leavers_.last_reports().empty() && copy_.latest().term_record.leavers != leavers_.addresses()) seated_ = false;
  Prospect prospect = unfit_ ? Prospect::unfit : Prospect::hopeless;
  if (seated_) prospect = has_quorum(now) ? Prospect::serving : Prospect::stalled;
  Reports heard = reports(now);
  heard.front().unix_ms = unix_ms(now);
  std::optional<TermRecord> term_record =
      founder_.choose(heard, copy_.latest().term_record, prospect, random_() | 1, now);
  if (!term_record) return;
  term_record->listed = options_.controllers;
  term_record->leavers = leavers_.addresses();
  launch_ = {*term_record};
  copy_.enter(std::move(*term_record));
  seated_ = true;
  end_trial();
  proposal_.reset();
  entered_at_ = now;
  gathering_since_.reset();
  trimmed_at_ = untrimmed_bytes_ = 0;
  confirmed_until_ = sequenced_until_ = {};
  for (Peer& peer : peers_) {
    peer.gathered.reset();
    peer.claim.reset();
    peer.vouched_at = {};
  }
}

// An origin is as large as the store, so members propose one at a time. First come those that need no other's copy.
bool Replica::is_turn_to_propose(Instant now) const {
  if (!lacks_origin()) return false;
  const Reports heard = reports(now);
  const auto goes_before = [&](const Report& one) {
    return std::ranges::count(copy_.latest().term_record.runs, one.run) > 0 &&
           std::tie(one.promise.held, one.address) > std::tie(heard[0].promise.held, heard[0].address);
  };
  return now >= entered_at_ + moving_time(heard) * std::ranges::count_if(heard, goes_before);
}

// A member that is left out has to found yet another cluster, so it is waited for while it shows progress.
void Replica::propose_origin(Instant now) {
  if (!gathering_since_) gathering_since_ = now;
  const bool patient = now < *gathering_since_ + gathering_patience;
  const auto is_awaited = [&](const Peer& peer) {
    const bool entered = peer.report && peer.report->promise.term_record.term == term();
    return !peer.gathered &&
           (entered || (patient && std::ranges::count(copy_.latest().term_record.members, peer.address) > 0));
  };
  if (std::ranges::any_of(others(), is_awaited)) return;

  Reports gathered = {report(now)};
  for (const Peer& peer : others()) {
    if (peer.gathered) gathered.push_back(*peer.gathered);
  }
  if (!are_enough(gathered)) return;
  gathered.front().copy = copy_.snapshot();
  std::ranges::copy(leavers_.last_reports(), std::back_inserter(gathered));
  proposal_ = make_origin(std::move(gathered), contents_, random_());
}

// Questions and answers.

Report Replica::report(Instant now) const {
  const auto serves = [&](const Peer& peer) {
    return peer.report && now < peer.heard_at + heard_for && peer.report->serving > 0;
  };
  const auto serving = static_cast<uint32_t>(1 + std::ranges::count_if(std::span(peers_).subspan(1), serves));
  return {.address = options_.address,
          .run = run_,
          .promise = copy_.synced(),
          .controllers = options_.controllers,
          .bootstrap = options_.bootstrap,
          .serving = has_quorum(now) ? serving : 0,
          .unix_ms = own_unix_ms_,
          .size = copy_.size(),
          .steady_ms = static_cast<uint64_t>(now.time_since_epoch() / 1ms),
          .etcd_minor = etcd_minor_.value_or(0)};
}

Reports Replica::reports(Instant now) const {
  Reports heard = {report(now)};
  for (const Peer& peer : std::span(peers_).subspan(1)) {
    if (peer.report && now < peer.heard_at + heard_for && peer.report->controllers == options_.controllers)
      heard.push_back(*peer.report);
  }
  return heard;
}

void Replica::ask_peers(Work& work, Instant now) {
  const Duration interval = serving_ && !copy_.has_pending() ? refresh_interval : ask_pause;
  for (Peer& peer : others()) {
    const Question question{copy_.synced().term_record.term, held(), !peer.gathered && is_turn_to_propose(now)};
    const bool urgent = question != peer.question || peer.asked_at < confirm_from_;
    const Duration pause = !urgent ? interval : peer.report ? Duration{} : ask_pause;
    if (peer.asking || now < peer.asked_at + pause) continue;
    peer.asking = true;
    peer.asked_at = now;
    peer.question = question;
    work.questions.emplace_back(peer.address, question);
  }
  for (const Ipv4 leaver : leavers_.poll(now)) work.questions.emplace_back(leaver, Question{.wants_copy = true});
}

void Replica::handle_report(Ipv4 from, std::optional<Report> report, Instant now) {
  if (report && report->address != from) report.reset();  // An empty answer reads as a report from nobody.
  const auto found = std::ranges::find(peers_, from, &Peer::address);
  if (found == peers_.end()) return leavers_.handle_report(from, std::move(report), now);
  Peer& peer = *found;
  peer.asking = false;
  peer.report.reset();
  if (!report) return;
  for (uint64_t* reading : {&report->unix_ms, &report->steady_ms}) *reading = std::min(*reading, latest_reading_ms);

  // That peer no longer counts this controller's vote, so their majorities need not overlap.
  peer.omits_us = std::ranges::count(report->controllers, options_.address) == 0;
  // A peer that is not sure may be another machine, with another clock.
  const bool has_lost_time = lost_time_.note(from, report->steady_ms, peer.asked_at, now) && report->promise.sure;
  if (peer.omits_us || has_lost_time) give_up_vote();

  // A peer that has lost time may not have heard this controller since.
  const auto place =
      static_cast<size_t>(std::ranges::find(report->controllers, options_.address) - report->controllers.begin());
  if (copy_.latest().sure && place < report->reckoned_ms.size() &&
      LostTime::is_beyond(peer.asked_at.time_since_epoch() / 1ms, report->reckoned_ms[place]))
    report->promise.sure = false;

  std::optional<Copy> copy = std::exchange(report->copy, std::nullopt);
  if (lacks_origin() && report->promise.term_record.term == term() && (copy || held().covers(report->promise.held))) {
    peer.gathered = report;
    peer.gathered->copy = std::move(copy);
  }
  leavers_.hear_from_peer(report->promise);
  note_claim(peer, report->promise, peer.asked_at);
  peer.heard_at = now;
  clocks_.note(from, report->unix_ms, peer.asked_at, now);
  peer.report = std::move(report);
  count_votes(now);
}

void Replica::handle_question(uint64_t ticket, const Question& question, Instant now) {
  if (question.term > term()) confirm(now);  // The asker's own report will have the term record.
  behind_ = behind_ || question.held.sequence_in(term()) > held().sequence_in(term());
  asked_.push_back({ticket, question, asked_.size() < max_asked ? now + answer_patience : now});
}

// An answer waits briefly for this disk to catch up with the asker, so that a commit takes one question.
void Replica::answer_peers(Work& work, Instant now) {
  const Promise& synced = copy_.synced();
  std::erase_if(asked_, [&](const Asked& asked) {
    const auto& [their_term, their_held, wants_copy] = asked.question;
    const bool lags = std::pair(synced.term_record.term, synced.held.sequence_in(their_term)) <
                      std::pair(their_term, their_held.sequence_in(their_term));
    if (lags && now < asked.deadline) return false;
    Report answer = report(now);
    answer.promise.sure = synced.sure && copy_.latest().sure;
    for (const Ipv4 controller : options_.controllers) answer.reckoned_ms.push_back(lost_time_.reckon(controller, now));
    const bool is_news = their_term == synced.term_record.term && !their_held.covers(synced.held);
    if (wants_copy && (is_news || is_dropped())) answer.copy = copy_.snapshot();
    work.answers.emplace_back(asked.ticket, std::move(answer));
    return true;
  });
}

}  // namespace hover::replication
