#include "balancer/balancer.hpp"

#include <numeric>

#include "balancer/lookups/client_search.hpp"
#include "balancer/withdrawal/reference_gates.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/release.hpp"
#include "fleet/base/times.hpp"
#include "fleet/set/endpoint_names.hpp"

namespace hover {
namespace {

// A balancer that has not run at all for this long must catch up. After less, the next polls bring it up to date sooner
// than it could leave and return. And a starved thread can be away for seconds, while its peers are probably as busy.
constexpr Duration longest_unnoticed_pause = 10s;
constexpr Duration backlog_time = 200ms;

constexpr const char* cut_off_fault = "it hears no gate, balancer or controller";

// Until then a peer that reports no fault may not have tried a new address or port of the service.
constexpr Duration time_to_try_service = 6s;

// Until then a new process has not tried its host, and must not pass for sound.
constexpr Duration time_to_try_host = 2500ms;

// Gates go on answering at the data port for less than this after they were last told to.
constexpr Duration memory_of_deafness = 3s;

// A change takes 3 s to reach every balancer, and a SYN's copies come for 3 s more.
constexpr Duration longest_unseen_change = 6s;

// A balancer that has heard nobody for this long was paused or cut off. It fetches what it has missed soon afterwards.
constexpr Duration least_absence = 500ms;
constexpr Duration time_to_fetch_set = 3s;

constexpr Duration longest_wait_for_lost_gate = 3s;

constexpr uint32_t tellings_of_a_change = 3;

// A message is divided only between its fields, and a list of ids is one.
constexpr size_t ids_per_datagram = 600;

// A balancer that is needed waits no longer for claims. Clients with stamps need none.
constexpr Duration longest_wait_for_claims = 2s;

// Budgets grow only for the time that the thread was there, so a slow balancer does less at each tick's worth of time.
constexpr Duration longest_paid_tick = 3 * Balancer::tick_interval;

// Of all but polls and their answers.
constexpr double relays_per_second = 20'000;

bool is_intact(const Packet& packet, ByteView bytes) {
  const uint32_t size = packet.length - packet.transport_at;
  const uint32_t pseudo = pseudo_header_sum(packet.source, packet.destination, protocol::tcp, size);
  return checksum(add_words(pseudo, &bytes[packet.transport_at], size)) == 0;
}

}  // namespace

Balancer::Balancer(const FleetConfig& config, const NodeKeys& keys, const Identity& identity, const TableView& view,
                   const SavedState& stored, Instant now)
    : config_(config),
      view_(view),
      channel_(identity.address, keys.control, identity.seed),
      exchange_(channel_, keys.set),
      fleet_clock_(identity.secret_seed),
      outbox_{&view.tables()},
      allowances_(view.tables()),
      syn_throttle_(view.tables().syn_sieve),
      claims_(view),
      peers_(identity.address, config.balancers),
      router_link_(view.tables(), identity.seed),
      uplink_(identity.address, config.controllers, channel_, peers_),
      directory_(view.tables()),
      former_choices_(view.tables()),
      health_(view.tables(), directory_, former_choices_),
      shares_(view.tables()),
      paths_(view.tables(), peers_, health_, outbox_),
      poller_(view.tables(), channel_, claim_sync_, peers_, health_, shares_, paths_,
              {identity.seed, identity.least_round}),
      lookups_(view, claims_, poller_, peers_, channel_, outbox_),
      reassembler_(outbox_.drops),
      catch_up_(CatchUp(now, now)),
      new_until_(now + longest_unseen_change),
      had_company_at_(now),
      relays_(relays_per_second),
      last_tick_(now),
      last_ran_(now),
      started_at_(now),
      next_probed_(identity.address.value) {
  channel_.set_relay_rule([this](const Envelope& envelope) { return may_relay(envelope); });
  channel_.set_path_finder([this](Ipv4 node) { return poller_.path_to(node); });
  configure_tables(view.tables(), config, keys.flow, identity.address);
  view.tables().moves.set_new(true);  // Routers may still be sending it the last process's packets.
  exchange_.let_blocks_lag();
  if (exchange_.adopt(stored)) follow_set(now);
}

void Balancer::handle_message(Ipv4 source, ByteView datagram, Instant now, uint16_t port) {
  notice_pause(now);
  if (poller_.take_knock(source, datagram) || lookups_.take_knock(source, datagram, now)) return;
  const Aim hello_aim = port == data_port ? Aim::data_path : Aim::control_path;
  for (auto received = channel_.receive(source, datagram, hello_aim); received; received = channel_.receive_next())
    handle(*received, now, port);
}

void Balancer::handle(const Received& message, Instant now, uint16_t port) {
  const Ipv4 from = message.from;
  if (port == control_port && std::ranges::count(config_.routers, from) == 0) note_company(now);
  if (port == data_port) {
    self_check_.hear_at(data_port);
    heard_at_data_port_ = now;
  }
  uplink_.handle(message, now);
  if (exchange_.handle(message, now)) follow_set(now);
  std::visit(Match{
                 [&](const Hello&) {
                   poller_.take_hello(message, now);
                   if (std::ranges::count(config_.controllers, from) != 0) report(now);
                   if (poller_.members_on(from).empty()) channel_.reply(message, Status{.greeting = stats().greeting});
                 },
                 [&](const Status& status) { hear_status(message, status, now); },
                 [&](const PollAnswer& answer) {
                   if (!answer.is_early_page) hear_version(message, answer.version, false, now);
                   poller_.take(message, answer, now);
                   if (const auto gate = poller_.member_at(from); gate && !answer.is_early_page)
                     pacer_.hear(*gate, answer.status, now);
                   if (const auto gate = answer.status.quic_id_lengths != 0 ? poller_.member_at(from) : std::nullopt)
                     udp_search_.hear(*gate, answer.status.quic_id_lengths);
                 },
                 [&](const Query& query) { answer_query(message, query, now); },
                 [&](const Answers& answers) { take_answers(from, answers, now); },
                 [&](const ListUpdates& updates) {
                   if (updates.death_notice) hear_of_death(message, *updates.death_notice, now);
                 },
                 [](const auto& /*other*/) {},
             },
             message.message);
}

// A poll pays for its answer's way back.
bool Balancer::may_relay(const Envelope& envelope) {
  if (envelope.type != Poll::type)
    return lane_of(envelope.type) == Lane::poll_answers || relays_.spend_share(envelope.from);
  router_link_.note_relaying(last_ran_);
  return poller_.may_relay_poll(envelope.from);
}

void Balancer::hear_status(const Received& message, const Status& status, Instant now) {
  const Ipv4 from = message.from;
  if (status.hints) {
    peers_.note_watcher(from, now);
    poller_.take(*status.hints);
  }
  if (status.fitness) peers_.hear(from, *status.fitness, now);
  if (status.greeting) hear_greeting(message, *status.greeting, now);
  if (status.is_deaf) peers_.note_deaf(from, now);
  if (status.has_lost_gate) peers_wait_until_ = now + times::peer_greeting_interval * 3 / 2;
  if (status.is_starved) peers_.note_starved(from, now);
  if (status.sick_paths) paths_.hear(from, *status.sick_paths, now);
  for (const Reach& page : status.reach) peers_.hear(from, page);
  if (status.better_balancers) peers_.note_better(from, {*status.better_balancers, status.better_with_room}, now);
  if (status.time) fleet_clock_.hear(*status.time, exchange_.keys(), now);
  if (status.roll) peers_.hear(*status.roll, now);
  if (status.probes_data_port) self_check_.expect_at(data_port);
  if (status.weights) weights_.take(*status.weights, exchange_.keys(), now);
}

void Balancer::answer_query(const Received& message, const Query& query, Instant now) {
  syn_search_.answer(message, query.recalls);
  for (const Lookup& question : query.recalls) {
    if (!SynSearch::is_about_syn(question)) lookups_.answer_recall(message, question);
  }
  if (query.ask_reset_check && !catch_up_) clearing_.take(message, *query.ask_reset_check, now);
  if (query.tap) taps_.handle(message, *query.tap, exchange_.keys());
  if (query.explain) channel_.reply(message, Answers{.explanation = explain(*query.explain)});
  if (query.find_client && exchange_.set()) {
    const ClientFound found = search_claims(*query.find_client, view_.tables().key, claims_, exchange_.set()->set);
    channel_.reply(message, Answers{.client_found = found});
  }
}

void Balancer::take_answers(Ipv4 from, const Answers& answers, Instant now) {
  for (const LookupAnswer& reply : answers.lookups) {
    if (const auto syn = syn_search_.take(reply, now)) offer_to_claimant(syn->arrival, syn->bytes);
  }
  const auto gate = poller_.member_at(from);
  for (const Recalled& memory : answers.recalled) lookups_.take(memory, gate.has_value());
  if (!gate) return;
  for (const LookupAnswer& answer : answers.lookups) {
    lookups_.take(*gate, answer, now);
    clearing_.take(*gate, answer);
  }
  for (const Located& place : answers.located) lookups_.take(*gate, place);
}

void Balancer::hear_of_death(const Received& message, const DeathNotice& notice, Instant now) {
  if (!poller_.member_at(message.from)) return;
  lookups_.take(message.from, notice, now);
  if (const auto pace = pacer_.take(message.from, notice, *exchange_.set(), now); pace && !catch_up_)
    channel_.reply(message, ListUpdates{.pace = pace});
}

void Balancer::hear_greeting(const Received& message, const Greeting& greeting, Instant now) {
  hear_version(message, greeting.version, greeting.role == Role::controller && greeting.ready, now);
  if (greeting.role != Role::gate) exchange_.heard_whole(message, greeting.whole(), now);
  if (greeting.role == Role::gate && !poller_.member_at(message.from))
    exchange_.heard_stranger(message, greeting.version);
  if (greeting.role == Role::gate) poller_.prompt(message.from);
  if (greeting.role != Role::balancer) return;
  peers_.hear(message.from, greeting, now);
  view_.tables().trusted.add(message.from);
  // A peer that is catching up must know at once whether it is needed.
  if (ready() && !greeting.ready)
    channel_.reply(message,
                   Status{.greeting = stats().greeting, .has_lost_gate = former_choices_.has_just_lost_gate()});
}

void Balancer::hear_version(const Received& message, const Version& version, bool vouched, Instant now) {
  if (catch_up_) catch_up_->hear(version, vouched, now);
  exchange_.heard(message, version, now);
}

void Balancer::follow_set(Instant now) {
  // Its peers have placed SYNs by a set that it will never see. This one may have come by the data port.
  const bool was_absent = now > had_company_at_ + least_absence || now < returned_at_ + time_to_fetch_set;
  if (was_absent && exchange_.version().counter > table_version_.counter + 1) {
    new_until_ = now + longest_unseen_change;
    view_.tables().moves.set_new(true);
  }
  new_set_ = weights_.applied_to(exchange_.set());
  poller_.follow(new_set_, now);
  const Service before = view_.tables().service;
  const InForce settings = in_force(new_set_.get(), config_);
  install_settings(view_.tables(), settings);
  const auto addresses = [](const ServiceEntry& entry) { return std::tie(entry.ipv4, entry.ipv6); };
  const bool keeps_addresses = std::ranges::equal(*services_, *settings.services, {}, addresses, addresses);
  services_ = settings.services;
  directory_.follow(*new_set_, *services_);
  const bool is_same = keeps_addresses && std::ranges::equal(settings.service.ports, before.ports);
  if (ready() && !is_same) service_changed_at_ = now;
  health_.follow(new_set_);
  view_.tables().stamps.set(new_set_->set.settings.stamps ? 1 : 0);
  view_.tables().may_lack_room.set(needs_load_weights(*new_set_) ? 1 : 0);
  view_.tables().is_in_format_1.set(new_set_->copy ? 0 : 1);
}

// Any live peer will do as the other way to the controllers.
void Balancer::offer_kept_copies(Instant now) {
  const Ipv4 peer = peers_.meeting_point(remix(now.time_since_epoch() / 1ms), now);
  exchange_.offer(uplink_.controllers(), peer != view_.tables().self ? peer : Ipv4{}, now);
}

void Balancer::install(const BuiltTable& table) {
  former_choices_.note_tables(table, directory_.pool_numbering());
  install_table(view_.tables(), table, directory_.pool_numbering());
}

void Balancer::handle_table(const BuiltTable& table) {
  if (std::tie(table.version, table.load_serial) <= std::tie(table_version_, table_load_serial_)) return;
  if (table.version >= stopgap_version_) install(table);
  table_version_ = table.version;
  table_load_serial_ = table.load_serial;
  table_digest_ = table.digest;
  shares_.set_levelled(table.levelled);
}

// A starved process takes seconds to build a table and come back for it. Any table will do meanwhile, if it has the
// set's shares.
void Balancer::stop_gap() {
  if (exchange_.version() <= std::max(table_version_, stopgap_version_)) return;
  install(build_stopgap(*exchange_.set(), view_.tables(), directory_.pool_numbering()));
  stopgap_version_ = exchange_.version();
}

void Balancer::handle_referral(const Referral& referral, Instant now) {
  notice_pause(now);
  const Packet& packet = referral.arrival.packet;
  if (referral.slow_task == SlowTask::message) {
    handle_message({load32(packet.source.data())}, referral.bytes, now, data_port);
  } else if (packet.kind == PacketKind::fragment) {
    gather(referral, now);
  } else {
    run_slow_task(referral.slow_task, referral.arrival, referral.bytes, now);
  }
}

void Balancer::run_slow_task(SlowTask slow_task, const Arrival& arrival, ByteView bytes, Instant now) {
  const Packet& packet = arrival.packet;
  if (slow_task == SlowTask::udp_search) return udp_search_.take(arrival, bytes);
  if (slow_task == SlowTask::claimed_syn) return take_syn(arrival, bytes, now);
  if (slow_task != SlowTask::doubt && !arrival.bounced) {
    // An earlier packet's lookup may have ended while this one was queued.
    const Lead lead = best_lead(view_, arrival.hash, packet.timestamp_echo, Numbers::of(packet));
    const Route route = view_.tables().route(lead.backend);
    // A silent gate might not bounce the first segment of the 5-tuple's next connection.
    const bool may_be_new = route.silent && answered_choice(view_.tables(), arrival).next_hop;
    if (lead.evidence == Evidence::tracked && route.next_hop && !may_be_new)
      return outbox_.send(forward(view_.tables(), lead.backend, route, lead.evidence), bytes);
  }
  // A gate calls off a handshake on the lookup alone.
  if (Numbers::of(packet).proof == Proof::seq && !is_intact(packet, bytes))
    return outbox_.drops.count(Drop::bad_checksum);
  lookups_.hold(slow_task, arrival, bytes, now);
}

void Balancer::take_syn(const Arrival& arrival, ByteView syn, Instant now) {
  if (early_syns_.is_early(arrival)) return early_syns_.hold(arrival, syn, now);
  const RecentSyns::Memory last = view_.tables().recent_syns.find(arrival.hash, arrival.packet.seq);
  const bool insists = is_past_offers(view_, arrival, last);
  const bool follows_loss = !insists && may_be_peers(last, arrival) &&
                            retrace(view_, arrival, place_syn(view_.tables(), arrival)).follows_loss;
  if (follows_loss && must_wait_for_loss(view_.tables(), arrival)) return outbox_.drops.count(Drop::out_of_order);
  if ((insists || follows_loss) && peers_.count() != 0) {
    if (syn_search_.hold(arrival, syn, now)) return;
    if (follows_loss) return outbox_.drops.count(Drop::out_of_order);
  }
  offer_to_claimant(arrival, syn);
}

// As the packet path would, but the claimants have their turns too.
void Balancer::offer_to_claimant(const Arrival& arrival, ByteView syn) {
  Tables& tables = view_.tables();
  const Verdict placed = place_syn(tables, arrival);
  Trail trail = Trail::before(placed);
  const auto consider = [&](BackendId gate) {
    // A dead host would not bounce it.
    if (trail.would_take(tables, arrival, gate) && !poller_.has_only_missed(gate)) trail.next = index_of(gate);
  };
  for_each_recent_table(tables, arrival, [&](const RecentTable& table) {
    trail.is_whole &= for_each_recent_choice(tables, arrival.hash, table, [&](BackendId gate) {
      if (may_have_answered(view_, arrival.hash, gate)) consider(gate);
    });
  });
  claims_.for_each_claimant(arrival.hash, [&](BackendId gate, bool exact) {
    if (exact || !trail.is_whole || tables.moves.is_new()) consider(gate);
  });
  const bool insists = is_past_offers(view_, arrival, tables.recent_syns.find(arrival.hash, arrival.packet.seq));
  const Verdict verdict = trail.next == Trail::nobody || insists
                              ? note_placed(view_, arrival, placed)
                              : note_offered(tables, arrival, backend_id(trail.next));
  verdict.next_hop ? outbox_.send(verdict, syn) : outbox_.drops.count(verdict.reason);
}

// Routers spread one packet's fragments over several balancers, so these agree on one of themselves to gather them.
void Balancer::gather(const Referral& referral, Instant now) {
  const Fragment fragment(view_.tables().key, referral.arrival.packet, referral.bytes);
  const Ipv4 gatherer = peers_.meeting_point(fragment.key, now);
  if (referral.slow_task == SlowTask::route_fragment && gatherer != view_.tables().self) {
    return outbox_.send({gatherer, {.leg = Leg::fragment}}, referral.bytes);
  }
  const auto whole = reassembler_.add(fragment, now);
  if (!whole) return;

  Arrival arrival;
  Verdict verdict = decide_packet(view_, whole->data(), whole->data() + whole->size(), arrival);
  if (arrival.packet.kind == PacketKind::fragment) verdict = Verdict::drop(Drop::bad_fragment);
  if (verdict.next_hop) outbox_.send(verdict, *whole);
  if (verdict.slow_task != SlowTask::none) run_slow_task(verdict.slow_task, arrival, *whole, now);
  if (verdict.reason != Drop::none) outbox_.drops.count(verdict.reason);
}

void Balancer::tick(Instant now) {
  notice_pause(now);
  const Duration elapsed = now - std::exchange(last_tick_, now);
  const Duration paid = std::min(elapsed, longest_paid_tick);
  if (elapsed > starved_after) stop_gap();
  allowances_.tick(elapsed, engine_.starts_with("xdp") ? Engine::xdp : Engine::sockets);
  if (self_check_.is_starved()) allowances_.invite_no_bounces();
  syn_throttle_.tick(elapsed, poller_.tally(), engine_counts_, shares_.opened(), peers_.count() + 1);
  view_.tables().recent_syns.set_clock(now.time_since_epoch() / 1ms);
  view_.tables().moves.set_clock(now.time_since_epoch() / 1ms);
  relays_.earn(paid);
  if (exchange_.tick(now)) follow_set(now);
  if (weights_.tick(now) && exchange_.set() && needs_load_weights(*exchange_.set()))
    new_set_ = weights_.applied_to(exchange_.set());
  offer_kept_copies(now);
  const bool gate_wants_vouch = poller_.take_wants_vouch();
  uplink_.tick(now, lookups_.take_wants_vouch() || gate_wants_vouch);
  poller_.note_vouched(uplink_.vouched_at(exchange_.version()), now);
  claims_.tick();  // Before the poller takes those claims for known.
  claim_sync_.make_way_for(lookups_.take_rescues());
  if (!self_check_.is_starved()) poller_.watch_for_cuts(paid, now);
  poller_.tick(paid, now);
  paths_.tick(paid, poller_.members(), self_check_.is_starved(), now);
  health_.tick(elapsed);
  follow_moves(now);
  if (exchange_.set()) shares_.tick(exchange_.set()->set.backends, poller_.interval(), now);
  lookups_.note_vouched(uplink_.vouched_at(exchange_.version()));
  lookups_.tick(paid, now);
  pacer_.tick(now);
  udp_search_.tick(paid, engine_.starts_with("xdp") ? Engine::xdp : Engine::sockets, now);
  clearing_.tick(now);
  for (const auto& [arrival, bytes] : early_syns_.tick(now)) take_syn(arrival, bytes, now);
  for (const auto& [arrival, bytes] : syn_search_.tick(paid, now)) offer_to_claimant(arrival, bytes);
  if (!catch_up_ && !self_check_.is_starved()) entry_sweep_.tick(paid, poller_.claims_heard_at(), now);
  reassembler_.tick(now);
  if (catch_up_ && has_caught_up(now)) {
    catch_up_.reset();
    health_.note_informed();
    // Only when all the claims have come can it know that no handshake is under way.
    if (claims_.size() == 0 && view_.tables().unfiltered_buckets.get() == 0) new_until_ = now;
    view_.tables().moves.set_new(now < new_until_);
    greet_routers_at_ = greet_peers_at_ = now;
  }
  self_check_.tick(elapsed, elapsed > starved_after, paths_.link_loss());
  watch_router_link(now);
  if (now >= greet_routers_at_) review_standing(now);
  // So that no controller takes it for ready on an earlier process's fitness.
  if (std::exchange(was_ready_, ready()) != ready() || now >= report_at_) report(now);
  compare_through_reference_gates(now);
  greet(now);
}

// A change in where SYNs go has spread once every balancer has had a round of polls to see it, none is on an older
// table, and every gate has told this one of the SYNs that it answered or passed on before.
void Balancer::follow_moves(Instant now) {
  Moves& moves = view_.tables().moves;
  if (ready() != was_ready_) peers_.note_rehash(now);
  moves.set_new(now < new_until_);
  moves.set_has_peers(peers_.count() != 0);
  moves.set_rehashing(peers_.may_be_rehashing(now));
  if (std::exchange(moves_seen_, moves.count()) != moves.count()) moved_at_ = now;
  if (moves.is_spreading() && now > moved_at_ + poller_.interval() && poller_.claims_heard_at() > moved_at_ &&
      !peers_.any_lacks_table(table_version_.counter, table_digest_)) {
    moves.note_spread();
  }
}

bool Balancer::has_caught_up(Instant now) const {
  const bool needed = peers_.most_are_out(now);
  // It cannot know which SYNs that gate has answered, or even which slots it had.
  if (!needed && now < std::min(peers_wait_until_, started_at_ + longest_wait_for_lost_gate)) return false;
  return catch_up_->done(std::min(table_version_, exchange_.whole_version()), needed, now) &&
         poller_.caught_up(needed, needed && now >= started_at_ + longest_wait_for_claims);
}

void Balancer::notice_pause(Instant now) {
  if (now - std::exchange(last_ran_, now) <= longest_unnoticed_pause) return;
  start_over(now);
}

void Balancer::note_company(Instant now) {
  if (now - std::exchange(had_company_at_, now) > least_absence) returned_at_ = now;
  self_check_.hear_at(control_port);
  if (std::exchange(cut_off_, false)) start_over(now);
}

void Balancer::watch_router_link(Instant now) {
  router_link_.tick(
      {.balancers = peers_.count() + 1,
       .wants_traffic = ready(),
       .is_overloaded = self_check_.is_starved() || peers_.are_flooded(now) || paths_.load().is_congested(),
       .has_other_cause = self_check_.worst().loss_percent >= Losses::least_percent,
       .forwarded = engine_counts_.forwarded,
       .shed = engine_counts_.drops[Drop::first_syn] + engine_counts_.drops[Drop::queue_full]},
      now);
  if (const bool is_routed = router_link_.is_routed(now); is_routed != std::exchange(is_routed_, is_routed)) {
    retellings_ = tellings_of_a_change;
    report_at_ = compared_at_ = Instant::min();
  }
}

Handicap Balancer::handicap() const {
  return std::ranges::max(self_check_.worst(), router_link_.loss(), {}, &Handicap::loss_percent);
}

Fitness Balancer::fitness() const {
  Fitness own{.router = is_routed_ ? RouterSign::packets : RouterSign::none,
              .still_relays = !is_fit() && can_relay() && !self_check_.is_deaf(),
              .version = exchange_.version(),
              .unproven = poller_.unproven(last_ran_),
              .is_ready = ready(),
              .has_room = withdrawal_.has_room() && !self_check_.is_starved(),
              .spare_packets_per_s = paths_.load().spare_packets_per_s()};
  if (last_ran_ >= started_at_ + time_to_try_host) {
    const uint8_t percent = handicap().loss_percent;
    own.loss_percent = std::max(percent, router_link_.seen_percent());
    own.is_sound = percent < Losses::least_percent;
  }
  own.cut_to_fit();
  return own;
}

void Balancer::review_standing(Instant now) {
  self_check_.expect_at(control_port);
  Shared<uint32_t>& is_deaf = view_.tables().is_deaf;
  if (self_check_.is_deaf()) thought_deaf_until_ = now + memory_of_deafness;
  const bool listens_at_data_port = self_check_.may_be_deaf() || now < thought_deaf_until_;
  if ((is_deaf.get() != 0) != listens_at_data_port) is_deaf.set(listens_at_data_port ? 1 : 0);
  const bool was_fit = is_fit();

  // One that hears no gate and no peer has nothing to compare. It takes the fault for its own, if it has peers at all.
  const bool hears_nobody = self_check_.is_deaf() && now > heard_at_data_port_ + times::balancer_report_interval;
  cut_off_ = hears_nobody && (cut_off_ || poller_.any_silent()) && peers_.count() != 0;

  const bool was_losing = paths_.load().is_losing();
  paths_.review_load(engine_counts_.forwarded + outbox_.forwarded, router_link_.seen_percent() / 100.0,
                     poller_.interval(), now);
  health_.set_lossy(paths_.load().is_congested() && paths_.load().is_losing());

  Withdrawal::Measurements measured{poller_.losses(), handicap(), poller_.regained(), poller_.interval()};
  measured.is_congested = paths_.load().is_congested();
  const DropCounts& drops = engine_counts_.drops;
  measured.packets = std::reduce(std::begin(drops.by_reason), std::end(drops.by_reason), engine_counts_.forwarded);
  measured.losses.members = poller_.members();
  measured.losses.more_gates = std::max(poller_.unreached(), Losses::max_gates) - Losses::max_gates;
  const uint8_t percent = measured.handicap.loss_percent;
  if (!withdrawal_.has_left() && now < service_changed_at_ + time_to_try_service) measured.handicap = {};
  // Its patience begins only with the reference gates' answer, so it asks as soon as it has lost a gate.
  if (withdrawal_.losses().gates.empty() && !measured.losses.gates.empty()) compared_at_ = Instant::min();
  withdrawal_.review(std::move(measured), now);

  if (was_fit == is_fit() && was_losing == paths_.load().is_losing() &&
      std::abs(percent - told_loss_percent_) < Losses::least_percent)
    return;
  told_loss_percent_ = percent;
  tell_of_change();
}

void Balancer::appoint_deputies(Instant now) {
  const std::vector<Ipv4> able =
      self_check_.is_starved() ? peers_.deputies(poller_.unproven(now), now) : std::vector<Ipv4>();
  for (uint32_t place = 0; place < Deputies::count; ++place)
    view_.tables().deputies.peers[place].set(able.empty() ? 0 : able[place * able.size() / Deputies::count].value);
}

void Balancer::tell_of_change() {
  retellings_ = tellings_of_a_change;
  greet_routers_at_ = greet_peers_at_ = report_at_ = compared_at_ = Instant::min();
}

// While it is behind it asks more often, so that it returns quickly if its peers fail. So does a new one, since no
// peer can leave to it until the reference gates hear that its host has been tried.
void Balancer::compare_through_reference_gates(Instant now) {
  const bool is_urgent =
      withdrawal_.is_behind() || now < started_at_ + time_to_try_host + times::balancer_report_interval;
  if (now < compared_at_ + (is_urgent ? times::peer_greeting_interval : times::balancer_report_interval)) return;
  compared_at_ = now;
  Status status;
  if (withdrawal_.losses().any()) {
    status.losses = withdrawal_.losses();
    for (const Ipv4 controller : uplink_.controllers()) channel_.send(controller, status);
  }
  if (!exchange_.set()) return;
  const std::vector<BackendId> reference_gates = choose_reference_gates(exchange_.set()->set, poller_.unproven(now));
  paths_.set_witnesses(reference_gates);
  if (peers_.count() == 0) return;
  status.fitness = fitness();
  for (const BackendId gate : reference_gates) poller_.send(gate, status);
}

void Balancer::handle_lost_answers() {
  withdrawal_.doubt_losses();
  poller_.excuse_misses();
  paths_.excuse_answers(poller_.interval());
  self_check_.hear_at(control_port);
}

std::string Balancer::fault() const {
  if (const HostFault& host = self_check_.host_fault(); host.extent != HostFault::Extent::none) return host.text;
  return cut_off_ ? cut_off_fault : withdrawal_.complaint();
}

void Balancer::start_over(Instant now) {
  catch_up_.emplace(now, now + backlog_time);
  poller_.start_over();
}

void Balancer::withdraw(Instant now) {
  withdrawn_ = true;
  compared_at_ = Instant::min();
  greet_routers_at_ = greet_peers_at_ = now;
  greet(now);
}

void Balancer::set_fault(HostFault fault) {
  if (fault == self_check_.host_fault()) return;
  self_check_.set_host_fault(std::move(fault));
  tell_of_change();
}

void Balancer::set_in_charge(bool is_in_charge) {
  if (std::exchange(is_in_charge_, is_in_charge) != is_in_charge && is_fit())
    greet_routers_at_ = greet_peers_at_ = Instant::min();
}

void Balancer::greet(Instant now) {
  if (now < greet_routers_at_ && now < greet_peers_at_) return;
  const Greeting greeting = stats().greeting;
  if (now >= greet_routers_at_) {
    greet_routers_at_ = now + times::router_greeting_interval - tick_interval / 2;
    for (const Ipv4 router : config_.routers) channel_.send(router, Status{.greeting = greeting});
    const Status status{.greeting = greeting, .wants_time = fleet_clock_.question(now)};
    for (const Ipv4 controller : uplink_.controllers()) channel_.send(controller, status);
  }
  if (now >= greet_peers_at_) {
    greet_peers_at_ = now + times::peer_greeting_interval;
    for (const Ipv4 peer : peers_.take_retired(now)) view_.tables().trusted.remove(peer);
    greet_peers(greeting, now);
    appoint_deputies(now);
    if (self_check_.is_deaf()) tell_of_deafness();
  }
}

void Balancer::greet_peers(const Greeting& greeting, Instant now) {
  const std::vector<Ipv4> peers = peers_.addresses();
  const std::vector<Reach> pages = poller_.reach();
  const SickPaths sick_paths = paths_.sick_paths();
  Hints news = poller_.take_hints();
  const Fitness own = fitness();
  news.has_fault = !own.is_sound;
  const bool retells = retellings_ != 0;
  if (retells) --retellings_;
  const bool is_news = std::exchange(told_of_fault_, news.has_fault) || news.has_fault || !news.hints.empty();
  for (size_t place = 0; place < peers.size(); ++place) {
    const Ipv4 peer = peers[(next_briefed_ + place) % peers.size()];
    const bool is_briefed = place < Reach::peers_per_greeting;
    Status status{.greeting = greeting};
    if (is_briefed || is_news) status.hints = news;
    if (is_briefed || retells) status.fitness = own;
    status.is_starved = self_check_.is_starved();
    if (is_briefed) status.reach = pages;
    if (sick_paths.total != 0) status.sick_paths = sick_paths;
    status.probes_data_port = peer == peers[next_probed_ % peers.size()];
    channel_.send(peer, status);
    if (status.probes_data_port) channel_.send(peer, Status{}, {}, Aim::data_path);

    const bool is_deaf = self_check_.may_be_deaf();
    if (peers_.is_deaf(peer, now)) {
      channel_.send(peer, Status{.fitness = own, .greeting = greeting, .is_deaf = is_deaf}, {}, Aim::data_path);
    } else if (is_deaf) {
      channel_.send(peer, Status{.is_deaf = true}, {}, Aim::data_path);
    }
  }
  next_briefed_ += Reach::peers_per_greeting;
  if (!peers.empty()) pass_weights_on(peers[next_probed_ % peers.size()], now);
  ++next_probed_;
}

// Balancers with different weights would place a SYN's copies on different backends.
void Balancer::pass_weights_on(Ipv4 peer, Instant now) {
  if (!peers_.lacks_table(peer, table_version_.counter, table_digest_)) return;
  for (const WeightsPart& part : weights_.to_pass_on(now)) channel_.send(peer, Status{.weights = part});
}

// Controllers and gates then say hello at the data port, and gates answer there. A quarter of the gates are told at
// each greeting, so each is told once a second.
void Balancer::tell_of_deafness() {
  constexpr size_t turns = times::balancer_report_interval / times::peer_greeting_interval;
  for (const Ipv4 controller : uplink_.controllers()) channel_.send(controller, Status{.is_deaf = true});
  if (!exchange_.set()) return;
  const std::vector<Backend>& backends = exchange_.set()->set.backends;
  for (size_t index = next_told_of_deafness_++ % turns; index < backends.size(); index += turns) {
    if (backends[index].is_member())
      channel_.send(backends[index].address, Status{.is_deaf = true}, {}, Aim::data_path);
  }
}

void Balancer::report(Instant now) {
  report_at_ = now + times::balancer_report_interval;
  Status status{.report = NodeReport{release(), engine_, fault().substr(0, NodeReport::max_fault),
                                     health_.out_of_reach(NodeReport::max_gates)},
                .fitness = fitness(),
                .reach = poller_.reach(),
                .wants_roll = exchange_.version()};
  status.sick_paths = paths_.sick_paths();
  status.routers = bfd_routers_;
  const auto send = [&](const Status& part) {
    for (const Ipv4 controller : uplink_.controllers()) channel_.send(controller, part);
  };
  for (uint32_t index = 0; exchange_.set() && index < exchange_.set()->set.backends.size(); ++index) {
    if (status.programs_heard.size() == ids_per_datagram)
      send({.programs_heard = std::exchange(status.programs_heard, {})});
    // `reach` leaves out a gate that is heard by a detour, and its relay may be cut off from the controllers.
    const Route route = view_.tables().route(backend_id(index));
    if (route.programs_run || (route.detour && !route.silent)) status.programs_heard.push_back(backend_id(index));
  }
  send(status);
}

Explanation Balancer::explain(const Explain& request) const {
  constexpr size_t max_named = 64;
  const Tables& tables = view_.tables();
  const FlowHash hash = hash_flow(tables.key, request.flow);
  Explanation explanation{request.serial, exchange_.version()};
  const auto name = [&](std::vector<Ipv4>& list, BackendId id) {
    if (exchange_.set() && tables.route(id).next_hop && list.size() < max_named) {
      const Ipv4 address = exchange_.set()->set.backends.at(index_of(id)).address;
      if (std::ranges::count(list, address) == 0) list.push_back(address);
    }
  };
  if (const Verdict placed = place_syn(tables, hash, tables.destination_of(request.flow, hash).door); placed.next_hop) {
    name(explanation.syn_goes_to, placed.label.backend);
  }
  for (uint32_t way = 0; way < TrackingBucket::ways; ++way) {
    const Tracked entry = bucket_of(view_, hash).get(way);
    if (entry.is_of(hash)) name(explanation.tracked, entry.backend());
  }
  claims_.for_each_claimant(hash, [&](BackendId gate, bool /*exact*/) { name(explanation.claimants, gate); });
  // A gate whose claims have yet to come may turn out to be one.
  poller_.for_each_without_claims([&](BackendId gate) { name(explanation.claimants, gate); });
  return explanation;
}

std::vector<Datagram> Balancer::take_datagrams(bool is_behind) {
  lookups_.send_questions(is_behind, last_ran_);
  syn_search_.send_questions(last_ran_);
  std::vector<Datagram> messages = channel_.take_outgoing();
  for (Datagram& message : messages) {
    if (message.port == data_port && message.bytes[1] != Knock::type)
      message.path = poller_.message_path_to(message.to);
  }
  std::ranges::move(lookups_.take_knocks(), std::back_inserter(messages));
  return messages;
}

std::vector<std::string> Balancer::take_news() {
  std::vector<std::string> news = health_.take_news();
  std::ranges::move(paths_.take_news(), std::back_inserter(news));
  std::ranges::move(exchange_.take_news(), std::back_inserter(news));
  for (std::string& line : news) line = name_endpoints(std::move(line), exchange_.set().get());
  return news;
}

void Balancer::set_keys(const NodeKeys& keys) {
  channel_.set_keys(keys.control);
  exchange_.set_keys(keys.set);
}

BalancerStats Balancer::stats() const {
  BalancerStats stats{{Role::balancer, ready(), exchange_.version(), table_version_.counter, table_digest_}};
  stats.greeting.is_stopping = withdrawn_;
  stats.greeting.whole_version = exchange_.lagging_version();
  stats.drops += engine_counts_.drops;
  stats.drops += outbox_.drops;
  stats.drops += channel_.drops();
  BalancerLoad& load = stats.greeting.load;
  load.forwarded = engine_counts_.forwarded + outbox_.forwarded;
  load.dropped = std::reduce(std::begin(stats.drops.by_reason), std::end(stats.drops.by_reason));
  load.lookups = lookups_.started();
  load.claims = claims_.size();
  poller_.describe(load);
  return stats;
}

}  // namespace hover
