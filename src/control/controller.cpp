#include "control/controller.hpp"

#include <algorithm>

#include "control/changes/upgrade_guard.hpp"
#include "control/health/service_view.hpp"
#include "fleet/base/release.hpp"
#include "fleet/base/text.hpp"
#include "fleet/base/times.hpp"

namespace hover {
namespace {

constexpr Duration report_interval = 500ms;
constexpr Duration survey_patience = 1s;     // For the first answer of a gate that a change depends on.
constexpr Duration trial_patience = 2500ms;  // For such a gate to try its server.
constexpr Duration survey_interval = 30ms;
constexpr Duration refusal_shown_for = 1h;
constexpr Ticket permit_signer_ticket = UINT64_MAX;
constexpr Ticket rekey_ticket = UINT64_MAX - 1;

Bytes fingerprint(const NodeKeys& keys, const SigningKey& signing) {
  std::vector<VerifyingKey> all = keys.set;
  all.push_back(verifying_key(signing));
  return encode(all);
}

std::vector<Ipv4> addresses_of(const std::vector<std::pair<Ipv4, Version>>& nodes) {
  std::vector<Ipv4> addresses(nodes.size());
  std::ranges::transform(nodes, addresses.begin(), &std::pair<Ipv4, Version>::first);
  return addresses;
}

// Whether the gate holds a change to its own entry that this set lacks.
bool knows_better(const AskDrain& ask, const SignedSet& set) {
  return ask.drain_date > member_key(default_name, ask.question.gate).in(set.copy->records).drain.date;
}

bool same_table(const Greeting& left, const Greeting& right) {
  return left.version == right.version && left.table_digest == right.table_digest;
}

}  // namespace

Controller::Controller(const Options& options, Instant now, Store store)
    : address_(options.address),
      config_(options.fleet),
      settings_(in_force(nullptr, config_)),
      signing_(options.signing),
      set_keys_(fingerprint(options.keys, options.signing)),
      signed_with_(set_keys_),
      settled_at_(now + times::controller_settling),
      channel_(options.address, options.keys.control, options.seed),
      exchange_(channel_, options.keys.set),
      keeper_(store.options, std::move(store.saved), settings_in(config_), options.first_level),
      gates_(channel_, news_, &rebalancer_),
      balancers_(options.fleet.balancers),
      controllers_(options.fleet.controllers),
      explainer_(channel_),
      client_search_(channel_),
      traffic_(channel_, signing_, remix(options.seed)),
      permit_signer_(channel_) {}

void Controller::set_keys(const NodeKeys& keys, const SigningKey& signing, Instant now) {
  channel_.set_keys(keys.control);
  exchange_.set_keys(keys.set);
  signing_ = signing;
  stored_version_ = {};  // A new version needs a quorum, so the present one is signed again meanwhile.
  const Bytes before = std::exchange(set_keys_, fingerprint(keys, signing));
  retiring_ = retiring_ || set_keys_.size() < before.size();
  ask_for_signature(now);
}

void Controller::recall(SavedObservations saved_observations, Instant at) {
  balancers_.recall(saved_observations.balancers, settled_at_);
  removals_.recall(saved_observations.removals, at);
  gates_.recall(std::move(saved_observations), at);
}

void Controller::ask_for_signature(Instant now) {
  if (rekeying_ || signed_with_ == set_keys_) return;
  rekeying_ = set_keys_;
  submit(rekey_ticket, {.op = Op::rekey, .force = retiring_, .who = "controller"}, now);
}

// A process that has never had a quorum has no version to sign. But one that a balancer holds was committed, so if that
// is on the disk and cannot be had under an accepted key, it is signed.
void Controller::renew_signature(Instant now) {
  if (stored_ || !settled(now) || exchange_.is_fetching()) return;
  const Version newest = witness(now).newest;
  const std::vector<SharedCopy> held = exchange_.copies();
  const bool is_at_hand = exchange_.version() == newest && (held.empty() || held.front()->head.open(exchange_.keys()));
  if (is_at_hand || std::exchange(renewed_, {newest, set_keys_}) == std::pair(newest, set_keys_)) return;
  if (exchange_.adopt(keeper_.sign_saved(signing_, newest))) publish(now);
}

void Controller::submit(Ticket ticket, Change change, Instant now) {
  if (needs_survey(change) && !gates_.has_surveyed(now)) return unsurveyed_.push_back({ticket, std::move(change), now});
  pass_on({ticket, std::move(change), now}, now);
}

// Adds what the rules need to know, beyond the set.
void Controller::pass_on(Arrival arrival, Instant now) {
  Change& change = arrival.change;
  if (needs_survey(change) && gates_.hears_none() &&
      balancers_.any_hears_gates(exchange_.version(), gates_.members(), arrival.at)) {
    const Effect blind{
        Ruling::unavailable,
        "this controller is cut off from the gates, and cannot tell which serve; ask another, or force it"};
    answers_.emplace_back(arrival.ticket, Outcome{blind});
    return;
  }
  if (change.op == Op::finish_upgrade && !(set() && set()->is_upgrade_finished())) {
    if (std::optional<std::string> obstacle = obstacle_to_finishing(view(now), change.force)) {
      answers_.emplace_back(arrival.ticket, Outcome{{Ruling::conflict, std::move(*obstacle)}});
      return;
    }
  }
  if (needs_survey(change)) {
    HealthSurvey survey = gates_.survey(arrival.at, now);
    const bool awaits_trial =
        std::ranges::any_of(survey.backends, [](const auto& one) { return one.second.is_on_trial; });
    survey.is_final = now - arrival.at >= (awaits_trial ? trial_patience : survey_patience);
    change.survey = std::make_shared<HealthSurvey>(std::move(survey));
  }
  change.file_deadline_s = config_.drain_deadline / 1s;
  change.holding = gates_.holding();
  change.switched_off = gates_.switched_off();
  if (change.op == Op::add || change.op == Op::apply || change.op == Op::block || change.op == Op::settings ||
      change.op == Op::add_service) {
    change.resting_from = gates_.resting_from(arrival.at);
    change.resting_on_node_from = gates_.resting_on_node_from(arrival.at);
    change.nodes = addresses_of(balancers_.up(arrival.at));
    for (const auto* listed : {&config_.controllers, &config_.balancers, &config_.routers}) {
      change.nodes.insert(change.nodes.end(), listed->begin(), listed->end());
    }
  }
  for (const auto& [balancer, routers] : bfd_routers_) {
    if (change.op == Op::block) change.bfd_routers.insert(change.bfd_routers.end(), routers.begin(), routers.end());
  }
  keeper_.submit(arrival.ticket, std::move(change), arrival.at);
}

void Controller::read(Ticket ticket, Instant now) { keeper_.submit(ticket, std::nullopt, now); }

void Controller::explain(Ticket ticket, const std::vector<Flow>& flows, Instant now) {
  explainer_.start(ticket, flows, addresses_of(balancers_.up(now)), now);
}

void Controller::explain_client(Ticket ticket, const std::vector<Flow>& flows, Instant now) {
  client_search_.start(ticket, flows, balancers_.best_informed(now), now);
}

std::variant<RebalanceProgress, Effect> Controller::rebalance(const RebalanceRequest& request, Instant now) {
  if (!set() || !has_quorum(now)) return Effect{Ruling::unavailable, "a rebalance needs a quorum of controllers"};
  if (gates_.hears_none()) return Effect{Ruling::unavailable, "this controller hears no gate"};
  if (set()->policy.balance == Balance::load)
    return Effect{Ruling::conflict, "a rebalance evens out connections, which would undo `--balance load`"};
  const std::vector<BackendView> backends = gates_.movable_view(now);
  for (const BackendView& one : backends) {
    if (one.is_heard_elsewhere && one.backend.state == BackendState::active) {
      return Effect{Ruling::unavailable, fmt::format("this controller cannot count the connections of {}, which "
                                                     "balancers reach; mend the way to it, or drain it",
                                                     one.backend.address)};
    }
  }
  const RebalanceProgress progress = rebalancer_.renew(request, backends, *settings_.services, now);
  if (progress.state == RebalanceProgress::State::running) tell_controllers(Status{.rebalance = request.name()});
  return progress;
}

void Controller::answer_inquiries(Instant now) {
  traffic_.tick(now);
  if (const auto found = client_search_.tick(now)) {
    if (found->flows) {
      explain(found->ticket, *found->flows, now);
    } else {
      const Effect failure{Ruling::unavailable,
                           "no balancer searched its claims in time; try again, or give the phone's port"};
      answers_.emplace_back(found->ticket, Outcome{failure});
    }
  }
  for (auto& [ticket, reports] : explainer_.take_finished(now)) answers_.push_back({ticket, std::move(reports)});
}

void Controller::handle_message(Ipv4 source, ByteView datagram, Instant now) {
  for (auto received = channel_.receive(source, datagram); received; received = channel_.receive_next())
    handle(*received, now);
}

void Controller::handle(const Received& message, Instant now) {
  const Ipv4 from = message.from;
  if (exchange_.handle(message, now)) publish(now);
  const auto* polled = std::get_if<PollAnswer>(&message.message);
  if (polled != nullptr && set()) exchange_.heard(message, polled->version, now);
  std::visit(Match{[&](const Hello&) { gates_.hurry_node(from); },
                   [&](const Status& status) { handle_status(message, status, now); },
                   [&](const PollAnswer& answer) { handle_answer(from, answer, now); },
                   [&](const Quorum& quorum) { handle_quorum(message, quorum, now); },
                   [&](const Answers& answers) { handle_answers(from, answers); }, [](const auto&) {}},
             message.message);
}

void Controller::handle_status(const Received& message, const Status& status, Instant now) {
  const Ipv4 from = message.from;
  if (status.report) handle_report(from, *status.report);
  if (!status.routers.empty()) bfd_routers_[from] = status.routers;
  if (status.sick_paths) balancers_.handle(from, *status.sick_paths);
  if (status.fitness) balancers_.handle(from, *status.fitness, now);
  if (status.greeting) handle_greeting(message, *status.greeting, now);
  for (const Reach& page : status.reach) gates_.handle(page, balancers_.note_reach(from, now), now);
  eviction_.hear(from, status, now);
  if (status.roll) balancers_.note_running(status.roll->balancers);
  if (status.rebalance != 0) rebalancer_.hear_of(status.rebalance, now);
  if (status.weights) weight_signer_.pass_on(*status.weights, now);
  if (status.served_doors) gates_.handle(*status.served_doors, now);

  Status reply;
  if (status.losses) {
    const Betters betters = balancers_.better_than(from, *status.losses, now);
    reply.better_balancers = betters.all;
    reply.better_with_room = betters.with_room;
  }
  if (status.wants_roll) reply.roll = balancers_.roll_for(from, now);
  if (status.wants_time && knows_time(now)) {
    reply.time = Signed<FleetTime>::by(signing_, {*status.wants_time, unix_ms(now)});
  }
  if (reply.better_balancers || reply.roll || reply.time) channel_.reply(message, reply);
}

void Controller::handle_quorum(const Received& message, const Quorum& quorum, Instant now) {
  if (const std::optional<AskDrain>& ask = quorum.ask_drain) {
    if (!is_of_living_boot(ask->question, now)) permit_signer_.ask(message, *ask);
    // A gate that is no member has no turn. A poll shows each side the other's version, and so brings its copy here.
    if (set() && knows_better(*ask, *set())) gates_.hurry(ask->question.gate);
  }
  if (quorum.seek && has_quorum(now)) channel_.reply(message, Quorum{.path = path_for(*quorum.seek, now)});
}

void Controller::handle_answers(Ipv4 from, const Answers& answers) {
  for (const LookupAnswer& answer : answers.lookups) {
    explainer_.handle(from, answer);
    client_search_.handle(answer);
  }
  if (answers.explanation) explainer_.handle(from, *answers.explanation);
  if (answers.client_found) client_search_.handle(*answers.client_found);
  if (answers.tap) traffic_.handle(from, *answers.tap);
}

void Controller::handle_greeting(const Received& message, const Greeting& theirs, Instant now) {
  if (theirs.role == Role::controller) {
    controllers_.handle(message.from, theirs, now);
  } else {
    channel_.reply(message, Status{.greeting = greeting(now)});
    if (theirs.role == Role::balancer) balancers_.handle(message.from, theirs, now);
    if (theirs.role == Role::gate) exchange_.heard_stranger(message, theirs.version);
  }
  if (theirs.whole_version) exchange_.heard(message, *theirs.whole_version, now);
  exchange_.heard(message, theirs.version, now);
}

void Controller::handle_answer(Ipv4 from, const PollAnswer& answer, Instant now) {
  gates_.handle(from, answer, now);
  eviction_.hear(from, answer, now);
  readmission_.hear(from, answer, now);
  if (answer.findings) prompt_heir(from, *answer.findings);
  if (const ServedDoors news = gates_.take_door_news(from, now); !news.doors.empty())
    tell_controllers(Status{.served_doors = news});
}

void Controller::tell_controllers(const Message& message) {
  for (const Ipv4 controller : config_.controllers) {
    if (controller != address_) channel_.send(controller, message);
  }
}

void Controller::handle_report(Ipv4 from, const NodeReport& report) {
  controllers_.handle(from, report);
  if (!balancers_.handle(from, report)) return;
  news_.add(fmt::format("balancer {} {}{}", from,
                        report.fault.empty() ? "can forward again" : "cannot forward: ", report.fault));
}

void Controller::tick(Instant now) {
  if (exchange_.tick(now)) publish(now);
  for (std::string& line : exchange_.take_news()) {
    if (refusals_.size() < News::max_lines) refusals_[line] = now;
    news_.add(std::move(line));
  }
  std::erase_if(refusals_, [&](const auto& one) { return now - one.second > refusal_shown_for; });
  if (now >= greet_at_) {
    greet_controllers(now);
    balancers_.tick(now);
    for (const Ipv4 stranger : strangers(now)) replica().hear_of(stranger);
  }
  if (now >= report_at_) {
    report_at_ = now + report_interval;
    introduce(now);
    renew_signature(now);
    evict_and_readmit(now);
    advance_removals(now);
    gates_.set_blocked(balancers_.blocked_gates(now));
    gates_.set_reach_is_told(balancers_.all_tell_reach(now));
  }
  std::erase_if(unsurveyed_, [&](Arrival& arrival) {
    if (now < arrival.not_before) return false;
    if (!gates_.has_surveyed(now) && now < arrival.at + Keeper::change_patience) return false;
    pass_on(std::move(arrival), now);
    return true;
  });
  if (has_quorum(now)) {
    for (Change& change : gates_.take_changes()) submit(no_answer, std::move(change), now);
  }
  ask_for_signature(now);
  begin_permit_signer_read(now);
  keeper_.tick(witness(now), now);
  follow_store(now);
  for (auto& [ticket, outcome] : confirmations_.take_due(now)) answers_.push_back({ticket, std::move(outcome)});
  if (set()) weight_signer_.tick(*set(), signing_, unix_ms(now), now);
  gates_.tick(now);
  permit_signer_.tick(signing_, [&](Ipv4 gate) { return rebalancer_.part_of(gate, now); });
  answer_inquiries(now);
}

void Controller::follow_store(Instant now) {
  const bool was_empty = !stored_;
  if (std::exchange(stored_version_, keeper_.version()) != keeper_.version()) {
    stored_ = stored_version_.epoch != 0 ? keeper_.sign(signing_, stored_) : nullptr;
    if (exchange_.adopt(stored_)) publish(now);
  }
  if (keeper_.take_committed()) {
    // If every disk was lost, nobody knows which balancers have run. Any that is listed may be serving an older set.
    if (was_empty && stored_version_.epoch > 1) balancers_.note_running(config_.balancers);
    announce(now);
  }
  collect_finished(now);
}

void Controller::publish(Instant now) {
  settings_ = in_force(set().get(), config_);
  gates_.set_backends(set(), settings_, now);
  readmission_.follow(*set(), now);
  balancers_.published(set()->version, now);
  controllers_.published(set()->version, now);
}

// A push that is lost costs one greeting's wait: any controller's answer shows a balancer that it is behind.
void Controller::announce(Instant now) {
  for (const auto& [balancer, theirs] : balancers_.up(now)) exchange_.push(balancer, theirs);
  greet_controllers(now);
}

void Controller::greet_controllers(Instant now) {
  greet_at_ = now + times::peer_greeting_interval;
  for (const Ipv4 controller : config_.controllers) {
    if (controller == address_) {
      controllers_.handle(address_, greeting(now), now);
    } else {
      channel_.send(controller, Status{.greeting = greeting(now)});
    }
  }
}

void Controller::introduce(Instant now) {
  const NodeReport report{release()};
  controllers_.handle(address_, report);
  tell_controllers(Status{.report = report, .roll = Roll{balancers_.known_to_run()}});
  // A balancer greets only the controllers that it knows of, and this one may be at a new address.
  for (const Ipv4 balancer : balancers_.down(now)) channel_.send(balancer, Status{.greeting = greeting(now)});
}

bool Controller::is_of_living_boot(const DrainQuestion& question, Instant now) const {
  return question.deadline_s == DrainQuestion::of_boot && !gates_.is_boot_over(question.gate, question.drain, now);
}

void Controller::evict_and_readmit(Instant now) {
  const Eviction::Outlook outlook{balancers_.may_be_running(now), readmission_.evicted_since(gates_.resting_from(now)),
                                  has_quorum(now)};
  for (Change& change : eviction_.tick(set(), outlook, now)) submit(no_answer, std::move(change), now);
  gates_.set_sample_size(eviction_.sample_size());
  for (const Ipv4 gate : readmission_.evicted()) gates_.hurry(gate);
  if (!set() || !has_quorum(now)) return;
  if (auto change = readmission_.tick(*set(), eviction_.heirs(), now)) submit(no_answer, std::move(*change), now);
}

// An heir asks about a silent gate only now and then, and perhaps a controller that has died with it.
void Controller::prompt_heir(Ipv4 heir, const GateFindings& findings) {
  const auto prompt = [&](Ipv4 gate) {
    if (gates_.has_left(gate)) channel_.send(heir, ListUpdates{.has_left = gate});
  };
  std::ranges::for_each(findings.list_senders, prompt);
  for (const SilentList& list : findings.silent_lists) {
    if (list.untold != 0) prompt(list.gate);
  }
}

// A store that is behind the fleet, or has copies to join in, may not know that a removal was called off.
void Controller::advance_removals(Instant now) {
  std::optional<Change> change = set() ? removals_.tick(*set(), now) : std::nullopt;
  if (change && has_quorum(now) && !keeper_.has_offers()) submit(no_answer, std::move(*change), now);
}

// A store that has lost data vouches for nothing, and only the balancers can show that it has.
void Controller::begin_permit_signer_read(Instant now) {
  if (!settled(now) || !permit_signer_.begin_read(now)) return;
  permit_signer_needs_ = witness(now).newest;
  keeper_.read_within(permit_signer_ticket, word_life, now);
}

void Controller::end_permit_signer_read(const Outcome& outcome, Instant now) {
  const bool confirmed =
      outcome.effect.ruling == Ruling::done && !keeper_.behind(permit_signer_needs_) && !keeper_.has_offers();
  const auto is_spared = [&](const AskDrain& ask) {
    return knows_better(ask, *stored_) || is_of_living_boot(ask.question, now);
  };
  permit_signer_.end_read(confirmed ? stored_.get() : nullptr, settings_.drain_deadline, is_spared);
}

void Controller::collect_finished(Instant now) {
  const BackendSet none;
  for (auto& [ticket, change, outcome, arrived] : keeper_.take_finished(now)) {
    if (change && outcome.effect.ruling == Ruling::undecided && change->survey->is_final) {
      outcome.effect.ruling = Ruling::unavailable;
    } else if (change && outcome.effect.ruling == Ruling::undecided) {
      gates_.hurry_unknown();
      gates_.sound(*change);
      unsurveyed_.push_back({ticket, std::move(*change), arrived, now + survey_interval});
      continue;
    }
    if (change) change->waited += now - arrived;
    if (ticket == permit_signer_ticket) end_permit_signer_read(outcome, now);
    if (ticket == rekey_ticket) {
      if (rekeying_ && outcome.effect.ruling == Ruling::done) signed_with_ = *rekeying_;
      if (signed_with_ == set_keys_) retiring_ = false;
      rekeying_.reset();
    }
    if (ticket == no_answer || ticket == permit_signer_ticket || ticket == rekey_ticket) continue;
    confirmations_.add(ticket, change, std::move(outcome), stored_ ? stored_->set : none, exchange_.version(), now);
  }
}

std::vector<Ipv4> Controller::strangers(Instant now) const {
  std::vector<Ipv4> heard = addresses_of(controllers_.up(now));
  std::erase_if(heard, [&](Ipv4 address) { return std::ranges::count(config_.controllers, address) > 0; });
  return heard;
}

bool Controller::knows_time(Instant now) const { return has_quorum(now) && keeper_.replica().clocks_agree(); }

Greeting Controller::greeting(Instant now) const {
  return {.role = Role::controller, .ready = has_quorum(now), .version = exchange_.version()};
}

QuorumPath Controller::path_for(const SeekQuorum& probe, Instant now) const {
  return {.sent_at = probe.sent_at,
          .newest = std::max(exchange_.version(), keeper_.version()),
          .confirmed_ms_ago = static_cast<uint32_t>((now - keeper_.confirmed_at()) / 1ms + 2)};  // Rounded up.
}

FleetWitness Controller::witness(Instant now) const {
  const Version mine = exchange_.version();
  FleetWitness fleet{.set = set(), .newest = mine, .settled = settled(now)};
  fleet.silent = balancers_.down(now).size();
  fleet.forked = gates_.is_forked();
  fleet.copies = exchange_.copies();
  fleet.is_fetching = exchange_.is_fetching();
  for (const NodeWatch* nodes : {&balancers_, &controllers_}) {
    for (const auto& [address, theirs] : nodes->up(now)) {
      fleet.newest = std::max(fleet.newest, theirs);
      fleet.forked = fleet.forked || (std::is_eq(theirs <=> mine) && theirs.content != mine.content);
    }
  }
  fleet.newest_whole = std::max({mine, balancers_.newest_whole(now), controllers_.newest_whole(now)});
  return fleet;
}

FleetView Controller::view(Instant now) const {
  FleetView view{set(), gates_.view(now), balancers_.view(now), controllers_.view(now), true};
  view.services = settings_.services;
  view.silence = eviction_.view(now);
  view.silence.evicted = readmission_.evicted();
  view.doors = service_views(view, {view.services->front()}).front().doors;
  for (const auto& [line, at] : refusals_) view.refused_copies.push_back(line);
  const Greeting* first = nullptr;
  for (const NodeView& balancer : view.balancers) {
    if (!balancer.up || !balancer.greeting) continue;
    if (first == nullptr) first = &*balancer.greeting;
    view.tables_agree = view.tables_agree && balancer.lag == 0 && same_table(*first, *balancer.greeting);
  }
  return view;
}

}  // namespace hover
