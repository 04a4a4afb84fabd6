#include "control/health/gate_watch.hpp"

#include <algorithm>

#include "control/changes/edit.hpp"
#include "fleet/base/text.hpp"
#include "fleet/base/times.hpp"
#include "fleet/messages/permit.hpp"
#include "fleet/set/drain.hpp"
#include "fleet/set/pool_doors.hpp"
#include "fleet/set/service_settings.hpp"

namespace hover {
namespace {

constexpr Duration ask_for_set_interval = 1s;
constexpr Duration shortest_round = 250ms;
constexpr Duration shortest_turn = 200us;  // So a round of 10,000 gates takes two seconds.
constexpr Duration hurried_turn = 50us;    // So a drain of 10,000 is confirmed, by two polls each, in a second.
constexpr Duration longest_catch_up = 50ms;
constexpr size_t versions_remembered = 16'384;
constexpr uint32_t silent_after_turns = 3;
constexpr Duration closing_time = 15s;  // For a live gate to close what is left at the deadline.
// A draining gate does not try its server, and balancers do not poll a stranger. Each finds a fault in 2 s once it
// does, and a balancer reports within another.
constexpr Duration trial_time = 3s;
// A starved gate examines its server less often, and finds a frozen one only at the 13th look.
constexpr uint32_t trial_looks = 20;
constexpr Duration doubt_time = 30s;  // A gate or a server that is only restarting is back by then.
constexpr Duration shunned_until_cut_off = 2s;
constexpr Duration first_survey_time = 1s;
constexpr Duration id_rest_on_node = 1min;

std::span<const Door> each_of(const SharedDoors& doors) { return doors ? *doors : std::span<const Door>(); }

}  // namespace

bool GateWatch::Gate::drain_confirmed() const {
  return backend.drain != 0 && status && status->drain.drain == backend.drain && !status->accepting;
}

// A draining gate admits nothing, so this stays true however old the answer is, even once the host is switched off.
bool GateWatch::Gate::drained() const {
  return drain_confirmed() && status->connections == 0 && status->handshakes == 0;
}

Duration GateWatch::Gate::drain_age(Instant now) const {
  const Duration mine = now - drain_seen;
  return drain_confirmed() ? std::max(mine, now - status_at + status->drain.milliseconds * 1ms) : mine;
}

// Silence is counted in polls and not in time, so a pause of this process makes no gate look dead.
bool GateWatch::Gate::silent() const { return missed > silent_after_turns; }

bool GateWatch::Gate::is_reached(Instant now) const { return now - reached_at < 2 * times::balancer_report_interval; }

bool GateWatch::Gate::lacks_its_entry() const {
  return backend.state == BackendState::active && status && !status->accepting && status->applied < backend.changed_at;
}

bool GateWatch::Gate::has_tried_every_door() const { return each_of(tried).size() == each_of(pool_doors).size(); }

HealthSurvey::Entry GateWatch::examine(const Gate& gate) const {
  if (gate.silent()) return {GateHealth::silent};
  if (!gate.status) return {GateHealth::unknown};
  HealthSurvey::Entry found{gate.doors.has_fault() ? GateHealth::ailing : GateHealth::up, gate.doors.ailments()};
  std::optional<Ill> ill;  // One that the gate cannot know of.
  if (gate.cut_off && reach_is_told_) ill = Ill::cut_off;
  if (blocked_.contains(gate.backend.address)) ill = Ill::data_path;
  if (gate.lacks_its_entry() && gate.status_at - gate.entry_seen >= times::gate_outdated_after) ill = Ill::outdated;
  const bool has_had_time = gate.status_at - gate.doors_seen >= times::gate_outdated_after;
  if (!ill && !has_had_time && gate.pool_doors && each_of(gate.tried).empty()) return {GateHealth::unknown};
  if (ill || (has_had_time && !gate.has_tried_every_door())) {
    found.health = GateHealth::ailing;
    for (const Door door : each_of(gate.pool_doors)) {
      if (!ails(found.ailments, door) && (ill || !includes(gate.tried, door)))
        found.ailments.push_back({door, ill.value_or(Ill::outdated)});
    }
  }
  if (!gate.status->listening && !is_spare(gate)) found.health = GateHealth::not_listening;
  return found;
}

bool GateWatch::is_serving(const Gate& gate) const {
  if (!gate.well_since || gate.status_at - *gate.well_since < trial_time) return false;
  if (gate.looks && *gate.looks - gate.looks_when_well < trial_looks) return false;
  return !reach_is_told_ || gate.reached_at - *gate.well_since >= trial_time - times::balancer_report_interval;
}

void GateWatch::tell_news(Gate& gate) {
  const HealthSurvey::Entry found = examine(gate);
  if (found.health == GateHealth::unknown) return;
  const HealthSurvey::Entry before = std::exchange(gate.logged, found);
  if (found.health == before.health && found.ailments == before.ailments) return;
  if (before.health == GateHealth::unknown && found.health == GateHealth::up) return;
  news_.add(fmt::format("backend {} is {}{}{}", gate.backend.address, to_string(found.health),
                        found.ailments.empty() ? "" : ": ", describe(found.ailments)));
}

void GateWatch::follow_services(const SharedServices& services) {
  if (std::exchange(services_, services) == services) return;
  absl::flat_hash_map<std::string, std::vector<Door>> doors;
  for (const DoorShare& part : door_shares_of(*services)) doors[part.share->pool].push_back(part.at.door);
  auto before = std::exchange(doors_by_pool_, {});
  for (auto& [pool, own] : doors) {
    const SharedDoors& old = before[pool];
    doors_by_pool_[pool] = old && *old == own ? old : std::make_shared<std::vector<Door>>(std::move(own));
  }
}

// What a gate has said holds only for the doors that it had then, and its trial begins again with a new one.
void GateWatch::follow_doors(Gate& gate, Instant now) {
  const auto found = doors_by_pool_.find(set_->terms_of(gate.backend.id).pool);
  const SharedDoors doors = found != doors_by_pool_.end() ? found->second : nullptr;
  if (std::exchange(gate.pool_doors, doors) == doors) return;
  std::vector<Door> kept;
  std::ranges::copy_if(each_of(gate.tried), std::back_inserter(kept), [&](Door door) { return includes(doors, door); });
  gate.tried = std::make_shared<std::vector<Door>>(std::move(kept));
  gate.doors_seen = now;
  if (!doors || !gate.has_tried_every_door()) gate.well_since.reset();
}

void GateWatch::set_backends(SharedSet set, const InForce& settings, Instant now) {
  fleet_deadline_ = settings.drain_deadline;
  doors_ = doors_of(settings.opening);
  follow_services(settings.services);
  const uint64_t last_seen = set_ ? set_->set.counter : 0;
  const bool skipped = !set_ || set->set.counter != last_seen + 1;
  if (!set_) surveyed_at_ = now + first_survey_time;
  note_version(set->version);
  const SharedSet earlier = std::exchange(set_, std::move(set));
  const std::vector<Backend>& backends = set_->set.backends;
  if (backends.size() < gates_.size()) {
    gates_.clear();
    index_.clear();
    endpoints_.clear();
  }
  gates_.resize(backends.size());
  members_ = std::ranges::count_if(backends, &Backend::is_member);
  const PermitScopes permit_scopes(*set_, fleet_deadline_);
  const bool has_reopened_door = earlier && !permit_scopes.cover_former_doors_of(*earlier);
  for (size_t index = 0; index < backends.size(); ++index) {
    Gate& gate = gates_[index];
    const PermitScope permit_scope = permit_scopes.of(backends[index]);
    const uint64_t concerns = poll_for(*set_, backends[index]).concerns;
    const bool has_narrowed = gate.backend.address == backends[index].address &&
                              (has_reopened_door || !permit_scope.covers(gate.permit_scope));
    // A version that this controller never saw may have held any order.
    const bool may_have = skipped && (gate.backend != backends[index] || concerns > last_seen);
    if (gate.backend != backends[index]) follow_entry(index, skipped, now);
    follow_doors(gate, now);
    gate.permit_scope = permit_scope;
    if (has_narrowed || may_have) gate.narrowing = {now, concerns};
    if (has_narrowed) gate.narrowed_in = set_->set.counter;
  }
  apply_saved_observations();
}

void GateWatch::follow_entry(size_t index, bool skipped, Instant now) {
  const Backend& backend = set_->set.backends[index];
  Gate& gate = gates_[index];
  if (gate.backend.address != backend.address || !gate.backend.is_member()) start_over(index, backend.address);
  // A gate that has left gets no more turns, so one last poll tells it.
  if (gate.backend.address == backend.address && gate.backend.is_member() && !backend.is_member())
    hurry(backend.address);
  if (gate.backend.drain != backend.drain) gate.drain_seen = now;
  if (skipped || backend.state != BackendState::active) gate.well_since.reset();
  gate.drain_before = skipped ? 0 : gate.backend.drain;
  if (gate.endpoint) endpoints_.remove(gate.endpoint->node, backend.id);
  gate.endpoint = set_->endpoint_of(backend.address);
  if (gate.endpoint && backend.is_member()) endpoints_.add(gate.endpoint->node, backend.id);
  gate.backend = backend;
  gate.entry_seen = now;
  judge(gate, now);
}

void GateWatch::note_version(const Version& version) {
  if (set_ && set_->version.epoch != version.epoch) {
    contents_.clear();
    is_forked_ = false;
  }
  contents_[version.counter] = version.content;
  if (contents_.size() > versions_remembered) contents_.erase(contents_.begin());
}

// A backend that returns is still expected to serve the ports that it did.
void GateWatch::start_over(size_t index, Ipv4 address) {
  Gate& gate = gates_[index];
  if (find(gate.backend.address) == &gate) index_.erase(gate.backend.address);
  index_[address] = index;
  if (gate.endpoint) endpoints_.remove(gate.endpoint->node, backend_id(index));
  Gate former = std::exchange(gate, {.polled = gate.polled, .answered = gate.polled});
  // The clients of the id's last endpoint may still hold its cookies. So the next takes the seals up as a new boot
  // does.
  if (former.endpoint) gate.sealing = former.sealing;
  if (former.backend.address != address) return;
  gate.drain_seen = former.drain_seen;
  gate.sealing = former.sealing;
  gate.doors = std::move(former.doors);
  gate.doors.start_over();
}

void GateWatch::apply_saved_observations() {
  const auto [recalled, at] = std::exchange(recalled_, {});
  for (const auto& [address, drain, served] : recalled.gates) {
    Gate* gate = find(address);
    if (gate == nullptr) continue;
    if (drain.drain != 0 && drain.drain == gate->backend.drain) drain.backdate(gate->drain_seen, at);
    gate->doors.recall(served, at);
  }
  for (const auto& [address, sealing] : recalled.seals) {
    if (Gate* gate = find(address)) gate->sealing = sealing;
  }
}

std::vector<SavedObservations::Seal> GateWatch::seals() const {
  std::vector<SavedObservations::Seal> known;
  for (const Gate& gate : gates_) {
    if (gate.sealing != Sealing{}) known.push_back({gate.backend.address, gate.sealing});
  }
  return known;
}

std::vector<SavedObservations::Gate> GateWatch::recollect(Instant now) const {
  std::vector<SavedObservations::Gate> known;
  for (const Gate& gate : gates_) {
    if (!gate.backend.address || (!gate.backend.is_member() && now - gate.entry_seen > DoorWatch::expected_for))
      continue;
    known.push_back({gate.backend.address, DrainAge::since(gate.backend.drain, now - gate.drain_age(now), now),
                     gate.doors.served()});
  }
  return known;
}

// A gate that has only been down is not blamed for the reports that are still on their way.
void GateWatch::handle(const Reach& reach, uint64_t counter, Instant now) {
  for (size_t bit = 0; bit < 8 * reach.bits.size() && index_of(reach.first) + bit < gates_.size(); ++bit) {
    Gate& gate = gates_[index_of(reach.first) + bit];
    if (counter < gate.backend.changed_at) continue;
    const bool is_reached = (reach.bits[bit / 8] >> bit % 8 & 1) != 0;
    const bool is_shunned = !is_reached && gate.status && gate.missed < silent_after_turns;
    if (is_reached) gate.reached_at = now;
    gate.shunned_since = is_shunned ? gate.shunned_since.value_or(now) : std::optional<Instant>();
    gate.cut_off = gate.shunned_since && now - *gate.shunned_since >= shunned_until_cut_off;
  }
}

void GateWatch::handle(Ipv4 from, const PollAnswer& answer, Instant now) {
  Gate* gate = find(from);
  if (gate == nullptr || answer.serial <= gate->answered || answer.serial > gate->polled) return;
  if (gate->status && gate->status->life != answer.status.life && gate->status->connections > 0) {
    gate->crashed = true;
    crashed_[from] = {from};
  }
  const BackendId stamped = set_->stamped_id(gate->backend.id);
  if (gate->backend.is_member() && answer.status.id && answer.status.id != stamped)
    kept_ids_[from] = {.address = from, .stamped_id = *answer.status.id};
  check_history(*gate, answer, now);
  gate->boots.hear(answer.status, now, is_spare(*gate));
  // A restarted gate's last count stands until it has a new one.
  const bool keeps_count = answer.status.is_counting && gate->status && gate->status->life == answer.status.life;
  const uint32_t connections = std::max(answer.status.connections, keeps_count ? gate->status->connections : 0);
  gate->status = answer.status;
  gate->status->connections = connections;
  gate->status_at = now;
  gate->answered = answer.serial;
  gate->missed = 0;
  // A gate that lacks the latest settings, or its new pool, finds nothing wrong with a new door.
  const bool informed = answer.status.applied >= poll_for(*set_, gate->backend).concerns;
  if (informed) gate->tried = gate->pool_doors;
  if (answer.checkup) gate->sealing = answer.checkup->sealing;
  if (answer.checkup) gate->doors.hear(*answer.checkup, each_of(informed ? gate->pool_doors : nullptr), now);
  if (gate->backend.drain == 0) gate->doors.forget_moved_doors(gate->drain_seen, now);
  if (gate->backend.is_member()) tell_news(*gate);
  const bool is_well = gate->backend.state == BackendState::active && gate->logged.health == GateHealth::up &&
                       answer.status.accepting && answer.status.applied >= gate->backend.changed_at &&
                       gate->has_tried_every_door() && !is_spare(*gate);
  const GateFindings findings = answer.findings.value_or(GateFindings{});
  gate->spared = findings.spared;
  gate->is_on_trial = findings.is_on_trial;
  gate->held_drain = findings.holds_drain ? answer.status.drain.drain : 0;
  gate->readiness_probes.hear(answer.serial, findings.unready, now);
  if (!gate->well_since || findings.looks < gate->looks_when_well) gate->looks_when_well = findings.looks;
  gate->looks = answer.findings ? std::optional(findings.looks) : std::nullopt;
  if (is_well) gate->well_at = now;
  gate->well_since = is_well ? gate->well_since.value_or(now) : std::optional<Instant>();
  judge(*gate, now);
}

void GateWatch::handle(const ServedDoors& served, Instant now) {
  Gate* gate = find(served.backend);
  if (gate == nullptr) return;
  gate->doors.hear(served.doors, now);
  if (gate->backend.drain == 0) gate->doors.forget_moved_doors(gate->drain_seen, now);
}

ServedDoors GateWatch::take_door_news(Ipv4 address, Instant now) {
  Gate* gate = find(address);
  return gate == nullptr ? ServedDoors{} : ServedDoors{address, gate->doors.take_news(now)};
}

// After a loss of the store a gate may hold a set from a history that was given up, and it follows none that looks
// older. So one that stays behind or ahead is asked for its set. It gives only a newer one, which is then merged.
// One whose counter the store has passed is known by its content, and follows the next epoch.
void GateWatch::check_history(Gate& gate, const PollAnswer& answer, Instant now) {
  const bool same_epoch = answer.version.epoch == set_->version.epoch;
  const auto known = same_epoch ? contents_.find(answer.version.counter) : contents_.end();
  if (known != contents_.end() && known->second != answer.version.content) is_forked_ = true;

  const uint64_t applied = answer.status.applied;
  const bool fits = applied >= poll_for(*set_, gate.backend).concerns && applied <= set_->set.counter;
  if (fits || !gate.status || gate.status->applied != applied || now < ask_for_set_at_) return;
  ask_for_set_at_ = now + ask_for_set_interval;
  channel_.send(gate.backend.address, NewsRequest{.since = set_->version});
}

void GateWatch::tick(Instant now) {
  poll_hurried(now);
  if (members_ == 0) return;
  const Duration turn = std::max(shortest_turn, shortest_round / members_);
  turn_at_ = std::max(turn_at_, now - longest_catch_up);
  while (turn_at_ <= now) {
    next_turn_ = (next_turn_ + 1) % gates_.size();
    Gate& gate = gates_[next_turn_];
    if (!gate.backend.is_member()) continue;
    turn_at_ += turn;
    if (!gate.endpoint) {
      take_turn(gate, now);
    } else if (const auto together = endpoints_.on(gate.endpoint->node); together.front() == gate.backend.id) {
      for (const BackendId id : together) take_turn(gates_[index_of(id)], now);  // Their polls share datagrams.
    }
  }
}

void GateWatch::take_turn(Gate& gate, Instant now) {
  ++gate.missed;
  poll(gate, now);
  if (gate.silent()) {
    gate.well_since.reset();
    tell_news(gate);
  }
  judge(gate, now);
}

bool GateWatch::unconfirmed(Ipv4 address) const {
  const Gate* gate = find(address);
  if (gate == nullptr) return false;
  if (gate->backend.state == BackendState::active || gate->backend.state == BackendState::removed) return false;
  if (gate->backend.is_member()) return !gate->drain_confirmed();
  if (!gate->status || gate->status->accepting) return true;
  // An older refusal counts only if it was for the drain that the removal ended. Any other cause may have passed.
  const bool was_drained = gate->drain_before != 0 && gate->status->drain.drain == gate->drain_before;
  return !was_drained && gate->status->applied < gate->backend.changed_at;
}

std::vector<Ipv4> GateWatch::gates_of(std::string_view service) const {
  std::vector<Ipv4> addresses;
  const auto entry = std::ranges::find(*services_, service, &ServiceEntry::name);
  if (entry == services_->end()) return addresses;
  for (const Gate& gate : gates_) {
    const auto names_its_pool = [&](const ServiceListener& listener) {
      return std::ranges::count(listener.split, set_->terms_of(gate.backend.id).pool, &PoolShare::pool) > 0;
    };
    if (gate.backend.state == BackendState::active && std::ranges::any_of(entry->listeners, names_its_pool))
      addresses.push_back(gate.backend.address);
  }
  return addresses;
}

bool GateWatch::has_applied(Ipv4 address, uint64_t counter) const {
  const Gate* gate = find(address);
  if (gate == nullptr) return true;
  return gate->status && gate->status->applied >= std::min(counter, poll_for(*set_, gate->backend).concerns);
}

bool GateWatch::was_narrowed_by(Ipv4 address, uint64_t counter) const {
  const Gate* gate = find(address);
  return gate != nullptr && gate->narrowed_in >= counter;
}

// A word answers a question from before the quorum's read, and is good for `word_life` from the asking.
bool GateWatch::may_be_closing(Ipv4 address, Instant by, Instant now) const {
  const Gate* gate = find(address);
  if (gate == nullptr || gate->permit_scope.has_left || !gate->narrowing) return false;
  if (now >= std::min(by, gate->narrowing->at) + times::permit_lapse) return false;
  return !gate->status || gate->status->applied < gate->narrowing->concerns;
}

bool GateWatch::has_left(Ipv4 address) const {
  const Gate* gate = find(address);
  return gate != nullptr && !gate->backend.is_member();
}

bool GateWatch::is_boot_over(Ipv4 address, uint64_t life, Instant now) const {
  const Gate* gate = find(address);
  return gate != nullptr && (!gate->backend.is_member() || gate->boots.is_over(life, now));
}

std::optional<Instant> GateWatch::answered_at(Ipv4 address) const {
  const Gate* gate = find(address);
  return gate != nullptr && gate->status && !gate->silent() ? std::optional(gate->status_at) : std::nullopt;
}

void GateWatch::hurry(Ipv4 address) {
  if (find(address) != nullptr && is_hurried_.insert(address).second) hurried_.push_back(address);
}

void GateWatch::hurry_node(Ipv4 node) {
  hurry(node);
  for (const BackendId id : endpoints_.on(node)) hurry(gates_[index_of(id)].backend.address);
}

void GateWatch::hurry_unknown() {
  for (const Gate& gate : gates_) {
    const bool is_known = gate.status && gate.has_tried_every_door() && !gate.lacks_its_entry() && !gate.is_on_trial;
    if (gate.backend.is_member() && !is_known && !gate.silent()) hurry(gate.backend.address);
  }
}

void GateWatch::sound(const Change& change) {
  if (!services_) return;
  auto doors = new_doors_by_pool(change, *services_);
  if (doors.empty()) return;
  absl::flat_hash_map<Ipv4, std::string> moved;
  for (const Target& target : change.targets)
    moved[target.address] = target.pool.value_or(change.pool.value_or(std::string(default_name)));
  for (Gate& gate : gates_) {
    if (!gate.backend.is_member()) continue;
    const std::string& pool =
        moved.try_emplace(gate.backend.address, set_->terms_of(gate.backend.id).pool).first->second;
    for (const ReadinessProbe& door : doors[pool]) gate.readiness_probes.ask(door, gate.polled + 1);
    if (!doors[pool].empty()) hurry(gate.backend.address);
  }
}

void GateWatch::poll_hurried(Instant now) {
  hurry_at_ = std::max(hurry_at_, now - longest_catch_up);
  for (; hurry_at_ <= now && !hurried_.empty(); hurry_at_ += hurried_turn) {
    if (Gate* gate = find(hurried_.front())) poll(*gate, now);
    is_hurried_.erase(hurried_.front());
    hurried_.pop_front();
  }
}

void GateWatch::backdate(Ipv4 address, uint64_t counter, std::optional<uint32_t> deadline_s, Instant requested) {
  Gate* gate = find(address);
  if (gate == nullptr || !began_at(gate->backend.drain, counter)) return;
  if (deadline_of(gate->backend.drain, fleet_deadline_) == (deadline_s ? *deadline_s * 1s : fleet_deadline_))
    gate->drain_seen = std::min(gate->drain_seen, requested);
}

void GateWatch::poll(Gate& gate, Instant now) {
  Poll poll = poll_for(*set_, gate.backend);
  poll.serial = ++gate.polled;
  poll.is_controllers = true;
  poll.sample_size = gate.backend.is_member() ? sample_size_ : 0;
  poll.sealing = gate.sealing;
  poll.readiness_probes = gate.readiness_probes.asked();
  if (index_of(gate.backend.id) < bounds_.size()) poll.bound = bounds_[index_of(gate.backend.id)];
  poll.drain = DrainAge::since(gate.backend.drain, gate.drain_seen, now);
  poll.is_overfull = rebalancer_ != nullptr && rebalancer_->part_of(gate.backend.address, now);
  channel_.send(gate.backend.address, poll);
}

void GateWatch::judge(const Gate& gate, Instant now) {
  const Ipv4 address = gate.backend.address;
  const bool has_gone_empty = gate.backend.state == BackendState::draining && gate.drained() && gate.silent();
  if (has_gone_empty && !has_spent_drain(*set_, address)) {
    finished_[address] = {.address = address, .state = BackendState::draining, .drain = gate.backend.drain};
  }
  if (gate.backend.state != BackendState::leaving) return;
  const Duration deadline = deadline_of(gate.backend.drain, fleet_deadline_);
  const bool given_up =
      gate.silent() && !set_->held.contains(gate.backend.id) && gate.drain_age(now) > deadline + closing_time;
  if (!gate.drained() && !given_up) return;
  const BackendState end = gate.drained() && !gate.crashed ? BackendState::removed : BackendState::abandoned;
  finished_[address] = {.address = address, .state = end, .drain = gate.backend.drain};
}

std::vector<Change> GateWatch::take_changes() {
  std::vector<Change> changes;
  for (auto [op, targets] :
       {std::pair{Op::crashed, &crashed_}, std::pair{Op::keep_id, &kept_ids_}, std::pair{Op::finish, &finished_}}) {
    if (targets->empty()) continue;
    Change& change = changes.emplace_back(Change{.op = op, .who = "controller"});
    for (const auto& [address, target] : std::exchange(*targets, {})) change.targets.push_back(target);
  }
  return changes;
}

std::vector<BackendView> GateWatch::view(Instant now) const {
  std::vector<BackendView> views;
  views.reserve(members_);
  for (const Gate& gate : gates_) {
    if (!gate.backend.is_member()) continue;
    HealthSurvey::Entry found = examine(gate);
    const GateHealth health = found.health;
    BackendView& view = views.emplace_back(gate.backend, health, gate.status, std::nullopt, gate.drained());
    view.is_held = set_->held.contains(gate.backend.id) || gate.holds_drain();
    view.has_contested_id = gate.status && gate.status->applied >= gate.backend.changed_at &&
                            gate.status->id.value_or(gate.backend.id) != gate.backend.id;
    view.terms = set_->terms_of(gate.backend.id);
    view.endpoint = gate.endpoint;
    view.release = gate.doors.release();
    view.ailments = std::move(found.ailments);
    view.is_spare = is_spare(gate);
    view.tried = gate.tried;
    view.serving = health == GateHealth::up && is_serving(gate);
    const bool is_counting = health == GateHealth::up && gate.status && gate.status->is_counting;
    view.is_in_doubt =
        gate.backend.state == BackendState::active &&
        (is_counting || (!gate.well_since && now - std::max(gate.well_at, gate.entry_seen) < doubt_time));
    view.is_heard_elsewhere =
        gate.silent() && gate.is_reached(now) &&
        gate.reached_at - std::max(gate.status_at, gate.entry_seen) > times::dead_gate_noticed_after;
    view.deadline = deadline_of(gate.backend.drain, fleet_deadline_);
    if (gate.drain_confirmed()) view.drain_left = std::max(Duration{}, view.deadline - gate.drain_age(now));
  }
  return views;
}

std::vector<BackendView> GateWatch::movable_view(Instant now) const {
  std::vector<BackendView> views = view(now);
  for (BackendView& one : views) {
    if (std::optional<GateStatus>& status = one.status)
      status->connections -= std::min(status->connections, gates_[index_of(one.backend.id)].spared);
  }
  return views;
}

bool GateWatch::has_surveyed(Instant now) const {
  const auto is_known = [](const Gate& gate) { return !gate.backend.is_member() || gate.status; };
  return set_ && (now >= surveyed_at_ || std::ranges::all_of(gates_, is_known));
}

bool GateWatch::hears_none() const {
  return std::ranges::all_of(gates_, [](const Gate& gate) { return !gate.backend.is_member() || gate.silent(); });
}

std::vector<Ipv4> GateWatch::holding() const {
  std::vector<Ipv4> addresses;
  for (const Gate& gate : gates_) {
    if (gate.holds_drain()) addresses.push_back(gate.backend.address);
  }
  return addresses;
}

std::vector<Ipv4> GateWatch::switched_off() const {
  std::vector<Ipv4> addresses;
  for (const Gate& gate : gates_) {
    if (gate.backend.state == BackendState::draining && (!gate.status || gate.silent()) &&
        has_spent_drain(*set_, gate.backend.address))
      addresses.push_back(gate.backend.address);
  }
  return addresses;
}

std::vector<Ipv4> GateWatch::unreached(Instant now) const {
  std::vector<Ipv4> addresses;
  for (const Gate& gate : gates_) {
    const bool has_had_time = now - gate.entry_seen >= 2 * times::balancer_report_interval;
    if (reach_is_told_ && gate.backend.is_member() && !gate.drained() && !gate.is_reached(now) &&
        (has_had_time || gate.silent()))
      addresses.push_back(gate.backend.address);
  }
  return addresses;
}

uint64_t GateWatch::resting_from(Instant now) const {
  uint64_t earliest = set_ ? set_->set.counter + 1 : 0;
  for (const Gate& gate : gates_) {
    if (gate.backend.state != BackendState::abandoned) continue;
    if (now - gate.entry_seen < times::id_rest) earliest = std::min(earliest, gate.backend.changed_at);
  }
  return earliest;
}

uint64_t GateWatch::resting_on_node_from(Instant now) const {
  uint64_t earliest = set_ ? set_->set.counter + 1 : 0;
  for (const Gate& gate : gates_) {
    if (gate.endpoint && !gate.backend.is_member() && now - gate.entry_seen < id_rest_on_node)
      earliest = std::min(earliest, gate.backend.changed_at);
  }
  return earliest;
}

HealthSurvey GateWatch::survey(Instant since, Instant now) const {
  HealthSurvey survey{doors_};
  survey.backends.reserve(members_);
  for (const Gate& gate : gates_) {
    if (!gate.backend.is_member()) continue;
    HealthSurvey::Entry& entry = survey.backends[gate.backend.address] = examine(gate);
    if (!gate.lacks_its_entry()) entry.tried = gate.tried;
    entry.is_reached = gate.is_reached(now);
    entry.is_on_trial = gate.is_on_trial && !gate.silent();
    entry.sounded = gate.readiness_probes.heard_since(since);
  }
  return survey;
}

GateWatch::Gate* GateWatch::find(Ipv4 address) {
  const auto found = index_.find(address);
  return found == index_.end() ? nullptr : &gates_[found->second];
}

const GateWatch::Gate* GateWatch::find(Ipv4 address) const {
  const auto found = index_.find(address);
  return found == index_.end() ? nullptr : &gates_[found->second];
}

}  // namespace hover
