#include "balancer/paths/path_watch.hpp"

#include <cmath>
#include <numeric>

#include "balancer/paths/path_turn.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

constexpr Duration steady_time = 4 * turn_length;  // Longer than a round of polls in all but large fleets.

// Counts travel as single bytes, so fewer than 256 packets may be counted between two answers.
constexpr uint32_t samples_per_answer = 128;
constexpr uint32_t small_probes_per_path = 4;
constexpr uint32_t large_probes_per_path = 2;
constexpr uint32_t small_probe_size = 40;
constexpr uint32_t probes_per_trial = (small_probes_per_path + large_probes_per_path) * path_count;
constexpr uint32_t samples_for_a_trial = small_probes_per_path * path_count;
constexpr Duration freshness_of_samples = 500ms;

// Trials that leave together could overflow a short queue, and so cause the loss that they measure.
constexpr double most_trials_per_s = 50;
constexpr Duration trials_saved_up = 400ms;
constexpr double least_trials_saved_up = 2;

// A dead link that none of the first ports takes shows in no trial, but keeps coming back with the other ports.
constexpr uint8_t wide_losses_until_narrow = 3;
constexpr Duration memory_of_wide_loss = 10s;
constexpr Duration narrow_time = 1min;

constexpr Duration least_trial_time = 20ms;
constexpr Duration trial_interval = 1s;
constexpr uint32_t least_latecomers = 8;  // Threads may let a poll overtake a few packets.
constexpr Duration deepest_queue = 5s;
constexpr Duration memory_of_queues = 1min;

constexpr Duration review_interval = 100ms;
constexpr Duration gossip_lifetime = 1500ms;

// Whether a peer that says this would be no better a way to the gate.
bool is_no_way_to(Ipv4 gate, const SickPaths& paths) {
  const auto found = std::ranges::find(paths.listed, gate, &SickPath::gate);
  if (found != paths.listed.end()) return found->loss_percent != 0;
  return paths.total > paths.listed.size() && std::ranges::any_of(paths.listed, &SickPath::loss_percent);
}

// A queue holds packets of both sizes.
bool may_be_a_queue(const PathFaults& faults) { return !faults.loses_large || faults.loss_percent != 0; }

}  // namespace

void PathWatch::reassign(BackendId id, Ipv4 address, Ipv4 node) {
  gates_.resize(std::max<size_t>(gates_.size(), index_of(id) + 1));
  gates_[index_of(id)] = {.address = address, .node = node};
  sick_.erase(id);
  tables_.paths.to(id).samples.set(0);
  tables_.paths.set_remedy(id, 0, {}, link_loses_large_);
  health_.set_shunned(id, false);
}

SentCounts PathWatch::sent_to(BackendId id) const {
  SentCounts counts;
  std::ranges::transform(tables_.paths.sent[index_of(id)], counts.begin(), &Shared<uint32_t>::get);
  return counts;
}

void PathWatch::note_poll(BackendId id, uint32_t serial) { gates_[index_of(id)].ledger.note_poll(serial, sent_to(id)); }

void PathWatch::count_answer(BackendId id, const PollAnswer& answer, bool is_cut) {
  AnswerMeter::Place& newest = gates_[index_of(id)].newest_answer;
  if (is_cut) newest = {};
  if (answer.arrivals) answers_.note(newest, *answer.arrivals);
}

std::optional<Instant> PathWatch::take(BackendId id, const PollAnswer& answer, bool came_directly, Duration patience,
                                       Instant now) {
  Watched& gate = gates_[index_of(id)];
  if (!answer.arrivals) {
    if (gate.counts) reassign(id, gate.address, gate.node);
    return std::nullopt;
  }
  gate.counts = true;
  if (const auto deliveries = gate.ledger.settle(answer.serial, *answer.arrivals, sent_to(id)))
    weigh(id, *deliveries, came_directly, now);

  PathTable::Gate& entry = tables_.paths.to(id);
  entry.samples.set(samples_per_answer);
  const bool is_in_doubt = gate.is_suspect || gate.faults.is_unsure();
  // The way to a relay is not measured, so the flows that take it keep moving.
  const bool is_steady = !is_in_doubt && came_directly && !gate.response.detours;
  entry.steady_until.set(is_steady ? path_turn_at(now + steady_time) : 0);

  gate.is_on_trial = came_directly && begin_trial(id, now);
  publish(id, now);
  if (gate.is_on_trial) return now + std::max(patience, least_trial_time);
  return gate.needs_trials() && gate.next_trial_at > now ? std::optional(gate.next_trial_at) : std::nullopt;
}

bool PathWatch::begin_trial(BackendId id, Instant now) {
  Watched& gate = gates_[index_of(id)];
  const bool is_due = gate.faults.is_unsure() || (gate.needs_trials() && now >= gate.next_trial_at);
  if (!is_due) return false;
  if (is_starved_) {
    judge_trial(id, {}, now);  // A fault that cannot be confirmed lapses.
    return false;
  }
  // Half of the budget is kept for the witnesses, and for confirming a new fault.
  const bool is_urgent = (gate.faults.is_unsure() && !gate.faults.held()) || std::ranges::count(witnesses_, id) != 0;
  if (!(is_urgent || trials_.is_ample()) || !trials_.spend()) return false;
  gate.next_trial_at = now + trial_interval;
  // A queue that fills up loses the last, and those must not all be large.
  for (uint32_t copy = 0; copy < large_probes_per_path; ++copy) {
    send_probes(id, tables_.mtu - tunnel_overhead, 1);
    send_probes(id, small_probe_size, small_probes_per_path / large_probes_per_path);
  }
  return true;
}

void PathWatch::weigh(BackendId id, const Deliveries& deliveries, bool came_directly, Instant now) {
  Watched& gate = gates_[index_of(id)];
  PathTally total;
  for (const PathTally& delivery : deliveries) total += delivery;
  counted_ += total.sent;
  lost_ += total.lost;
  gate.is_suspect = gate.is_suspect || total.lost != 0;
  if (gate.ledger.latecomers() >= least_latecomers) {
    queues_are_deep_until_ = now + memory_of_queues;
    excuse_queue(id, now);
  }
  // A whole cut stops the polls too. Poller has a detour for that, which ends as soon as the cut does.
  if (!came_directly && total.lost == total.sent) return;
  if (total.lost != 0 && !tables_.paths.has_remedy(id) && !load_.is_losing()) {
    const bool is_again = now < std::exchange(gate.wide_loss_at, now) + memory_of_wide_loss;
    gate.wide_losses = is_again ? gate.wide_losses + 1 : 1;
    if (gate.wide_losses >= wide_losses_until_narrow) gate.narrow_until = now + narrow_time;
  }
  if (!gate.is_on_trial) return judge_samples(id, deliveries, now);
  gate.unjudged = {};
  gate.sampling_since = now;
  // A link that is nearly full loses a trial's burst, and little else.
  const bool were_clients_served = now < gate.sampled_at + freshness_of_samples && !gate.faults.held() &&
                                   2 * gate.sampled_percent < PathFaults::least_loss_percent;
  if (were_clients_served && diagnose(deliveries).loss_percent != 0) {
    gate.faults.note_trial({}, now);
    return;
  }
  judge_trial(id, deliveries, now);
  gate.is_suspect = gate.loss_percent != 0 || (gate.failing_since <= now && !gate.faults.held());
}

// Clients' packets can show a new scattered loss. They avoid a fault that is held, and may all be of one size.
void PathWatch::judge_samples(BackendId id, const Deliveries& deliveries, Instant now) {
  Watched& gate = gates_[index_of(id)];
  PathTally small;
  for (uint32_t path = 0; path < path_count; ++path) {
    const uint32_t counter = counter_for(path, small_probe_size);
    gate.unjudged.at(counter) += deliveries.at(counter);
    small += gate.unjudged.at(counter);
  }
  if (small.sent < samples_for_a_trial) return;
  const Deliveries samples = std::exchange(gate.unjudged, {});
  gate.sampled_percent = scattered_loss_percent(samples);
  // Those that trickle in say little of the present.
  gate.sampled_at = now < std::exchange(gate.sampling_since, now) + freshness_of_samples ? now : Instant::min();
  const PathFaults& last = gate.faults.last();
  if (gate.faults.held() || last.loses_large || last.dead_paths != 0 || is_starved_) {
    if (!gate.faults.held()) gate.loss_percent = gate.sampled_percent;
    return;
  }
  if (diagnose(samples).dead_paths == 0) judge_trial(id, samples, now);
}

void PathWatch::judge_trial(BackendId id, const Deliveries& deliveries, Instant now) {
  Watched& gate = gates_[index_of(id)];
  gate.loss_percent = scattered_loss_percent(deliveries);
  PathFaults found = diagnose(deliveries);
  // A loss ends only well under the least, so that one near it does not come and go.
  if (gate.faults.held().loss_percent != 0 && 2 * gate.loss_percent >= PathFaults::least_loss_percent)
    found.loss_percent = gate.loss_percent;
  gate.failing_since = found ? std::min(gate.failing_since, now) : Instant::max();
  if (now < queues_are_deep_until_ && gate.failing_since > now - deepest_queue && !gate.faults.held() &&
      may_be_a_queue(found)) {
    found = {};
    gate.loss_percent = 0;
  }
  if (found.loss_percent != 0 && (gate.faults.held() ? load_.is_congested() : load_.may_be_full())) found = {};
  gate.faults.note_trial(found, now);
  if (!gate.faults.held()) {
    if (sick_.erase(id) != 0) respond(id, now);
    return;
  }
  review_at_ = now;
  if (!sick_.insert(id).second) return;
  for (const BackendId witness : witnesses_) summon(witness);
}

// What was taken for a fault ends at once, and does not count as a relapse later.
void PathWatch::excuse_queue(BackendId id, Instant now) {
  Watched& gate = gates_[index_of(id)];
  if (!may_be_a_queue(gate.faults.held())) return;
  gate.faults = {};
  judge_trial(id, {}, now);
}

void PathWatch::review_load(uint64_t forwarded, double router_loss, Duration round, Instant now) {
  const bool was_congested = load_.is_congested();
  load_.review({forwarded, is_starved_ ? 0 : std::max(widespread_loss(), router_loss), round}, now);
  if (load_.is_congested() == was_congested) return;
  news_.emplace_back(was_congested ? "the links are no longer congested"
                                   : "the links are congested, so it makes no detours and stays in service");
  for (size_t index = 0; index < gates_.size() && !was_congested; ++index) {
    Watched& gate = gates_[index];
    gate.narrow_until = Instant::min();
    if (gate.faults.held().loss_percent == 0) continue;
    const uint8_t percent = gate.loss_percent;
    excuse_queue(backend_id(index), now);
    gate.loss_percent = percent;
  }
}

void PathWatch::summon(BackendId id) {
  Watched& gate = gates_[index_of(id)];
  if (gate.counts && !gate.faults.held() && !std::exchange(gate.is_suspect, true)) summoned_.push_back(id);
}

void PathWatch::send_probes(BackendId id, uint32_t size, uint32_t copies) {
  const Label label{.backend = id, .table = LiveTable::unpack(tables_.live_table.get()).counter};
  for (uint32_t probe = 0; probe < copies * path_count; ++probe) {
    const uint8_t path = probe % path_count;
    Bytes bytes(label_size + size);
    write_label(bytes.data(), label, true);
    tables_.paths.count(id, path, size, bytes.data());
    outbox_.packets.push_back({gates_[index_of(id)].node, std::move(bytes), data_port, path});
  }
}

// A fault that a peer has newly found may be at the gate's end, so it is looked for here too.
void PathWatch::hear(Ipv4 peer, const SickPaths& paths, Instant now) {
  const Heard before = std::exchange(heard_[peer], {paths, now + gossip_lifetime});
  for (const SickPath& path : paths.listed) {
    if (std::ranges::count(before.paths.listed, path.gate, &SickPath::gate) != 0) continue;
    const auto gate = std::ranges::find(gates_, path.gate, &Watched::address);
    if (gate != gates_.end() && (path.loss_percent != 0 || path.loses_large)) summon(backend_id(gate - gates_.begin()));
  }
}

void PathWatch::tick(Duration elapsed, size_t members, bool is_starved, Instant now) {
  const uint32_t turn = path_turn_at(now);
  if (tables_.paths.turn.get() != turn) tables_.paths.turn.set(turn);
  const double trials_per_s = std::min(load_.probes_per_s() / probes_per_trial, most_trials_per_s);
  trials_.resize(trials_per_s, std::max<double>(trials_per_s * (trials_saved_up / 1.0s), least_trials_saved_up));
  trials_.earn(elapsed);
  news_budget_.earn(elapsed);
  answers_.tick(elapsed);
  members_ = members;
  is_starved_ = is_starved;
  if (now < review_at_) return;
  review_at_ = now + review_interval;
  std::erase_if(heard_, [&](const auto& entry) { return now >= entry.second.until; });
  lossy_ = std::ranges::count_if(sick_, [&](BackendId id) { return describe(id).loss_percent != 0; });
  review_link(now);
  for (const BackendId id : sick_) respond(id, now);
}

// A link that loses large packets does so for the gates that have had no trial yet too, and on the way to any relay.
void PathWatch::review_link(Instant now) {
  const size_t narrow =
      std::ranges::count_if(witnesses_, [&](BackendId id) { return gates_[index_of(id)].faults.held().loses_large; });
  const bool loses_large = 2 * narrow > witnesses_.size();
  if (std::exchange(link_loses_large_, loses_large) == loses_large) return;
  for (size_t index = 0; index < gates_.size(); ++index) publish(backend_id(index), now);
}

std::vector<uint8_t> PathWatch::witnesses_losses() const {
  std::vector<uint8_t> percents;
  for (const BackendId id : witnesses_) {
    if (gates_[index_of(id)].counts) percents.push_back(gates_[index_of(id)].loss_percent);
  }
  std::ranges::sort(percents);
  return percents;
}

double PathWatch::link_loss() const {
  const std::vector<uint8_t> percents = witnesses_losses();
  const double outward = percents.empty() ? 0 : percents[(percents.size() - 1) / 2] / 100.0;
  return 1 - (1 - outward) * (1 - answers_.lost_share());
}

// A full queue loses packets in bursts, which hit some ways far harder than the median one. The worst way is left out,
// since it may have a fault of its own.
double PathWatch::widespread_loss() const {
  const std::vector<uint8_t> percents = witnesses_losses();
  if (percents.size() < 2 || percents[(percents.size() - 1) / 2] == 0) return link_loss();
  const double sum = std::accumulate(percents.begin(), percents.end() - 1, 0.0);
  return std::max(link_loss(), sum / 100 / static_cast<double>(percents.size() - 1));
}

// If most peers lose packets to the gate too, the fault is at its end, and the rest have just not noticed.
Ipv4 PathWatch::relay_for(BackendId id, Instant now) const {
  std::set<Ipv4> unfit;
  for (const auto& [peer, heard] : heard_) {
    if (is_no_way_to(gates_[index_of(id)].address, heard.paths)) unfit.insert(peer);
  }
  if (4 * unfit.size() > 3 * peers_.count()) return {};
  const Ipv4 present = gates_[index_of(id)].relay;
  if (present && !unfit.contains(present) && peers_.reaches(present, id, now) && peers_.can_take(present, 1, now))
    return present;
  // Each peer gets its share of the lossy ways.
  const double ways = std::ceil(static_cast<double>(std::max<size_t>(lossy_, 1)) / std::max(1.0 * peers_.count(), 1.0));
  const auto packets_per_s = static_cast<uint32_t>(ways * load_.packets_per_s() / std::max(1.0 * members_, 1.0)) + 1;
  for (const Ipv4 peer : peers_.addresses()) {
    if (!peers_.can_take(peer, packets_per_s, now)) unfit.insert(peer);
  }
  for (uint32_t turn = 0; turn <= unfit.size(); ++turn) {
    if (const Ipv4 peer = peers_.relay_for(id, index_of(id) + turn, now); !unfit.contains(peer)) return peer;
  }
  return {};
}

void PathWatch::respond(BackendId id, Instant now) {
  Watched& gate = gates_[index_of(id)];
  const PathFaults& faults = gate.faults.held();
  const Ipv4 relay = choose_response(faults, {.has_relay = true}).detours ? relay_for(id, now) : Ipv4{};
  // When many gates seem lossy, the cause is more likely this balancer or a flood.
  const bool are_few = lossy_ <= std::max<size_t>(members_ / 3, 1);
  // As a loss that was everywhere ends, the last gates to be cleared are few too. But their latest trials are clean.
  const bool is_current = gate.faults.last().loss_percent != 0 || gate.response.shuns;
  const PathResponse response = choose_response(faults, {bool{relay}, are_few && is_current && members_ > 1});
  const bool is_news = std::exchange(gate.response, response) != response;
  gate.relay = relay;
  publish(id, now);
  health_.set_shunned(id, response.shuns);
  if (!is_news || !news_budget_.spend()) return;
  news_.push_back(faults ? explain(describe(id)) : fmt::format("the way to backend {} is sound again", gate.address));
}

void PathWatch::publish(BackendId id, Instant now) {
  const Watched& gate = gates_[index_of(id)];
  const bool narrows = gate.is_on_trial || gate.faults.held() || now < gate.narrow_until;
  const bool splits = gate.response.splits || link_loses_large_;
  // The packet path reads these words, so they are not written for nothing.
  if (!narrows && !splits && !tables_.paths.has_remedy(id)) return;
  tables_.paths.set_remedy(id, swaps_avoiding(gate.response.avoided_paths), gate.relay, splits, narrows);
}

SickPath PathWatch::describe(BackendId id) const {
  const Watched& gate = gates_[index_of(id)];
  const PathFaults& faults = gate.faults.held();
  return {gate.address, faults.dead_paths, faults.loss_percent, faults.loses_large, gate.response.strongest()};
}

SickPaths PathWatch::sick_paths() const {
  SickPaths paths{.total = static_cast<uint16_t>(sick_.size())};
  for (const BackendId id : sick_) {
    if (paths.listed.size() == SickPaths::max_listed) break;
    paths.listed.push_back(describe(id));
  }
  return paths;
}

}  // namespace hover
