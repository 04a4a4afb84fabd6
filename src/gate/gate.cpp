#include "gate/gate.hpp"

#include <atomic>

#include "fleet/base/release.hpp"
#include "gate/claims/ownership.hpp"
#include "packet/gate/handshake/handshake.hpp"
#include "packet/tunnel.hpp"

namespace hover {
namespace {

constexpr Duration tick_interval = 100ms;
constexpr Duration closing_tick_interval = 10ms;
constexpr uint32_t least_device_mtu = 1280 + tunnel_overhead;  // Every IPv6 client may send that much.

// A gate that starts or wakes takes no connections until it has called every balancer, and they have had time to poll
// it. Its programs take none once it has not run for long enough to have missed a drain.
constexpr Duration catch_up_time = 600ms;
constexpr Duration longest_unnoticed_pause = 2s;

// A balancer with an empty disk knows no gate, and may be cut off from all else. So members greet the balancers in
// turn: about `callers` of them in each interval, or all those that nobody is polling.
constexpr Duration call_interval = 200ms;
constexpr uint32_t callers = 20;
constexpr Duration lonely_after = 1s;
constexpr Duration unlisted_trust = 1min;

// A lookup's first question comes to the control port, and all other queries to the data port. So one queue can
// overtake the other by as many datagrams as it holds (journal/a-busy-heir.md).
constexpr size_t query_window = 16'384;

// The rest after a socket dump, which for a dense backend follows from how long it took.
Duration rest_after_socket_dump(Duration took, bool urgent) {
  return urgent ? std::clamp<Duration>(10 * took, 200ms, 3s) : std::clamp<Duration>(200 * took, 20s, 5min);
}

// The node answers for its endpoints in what concerns the set or the balancers.
bool is_for_an_endpoint(const Received& received) {
  const auto is = [&]<typename... Bodies>() { return (std::holds_alternative<Bodies>(received.message) || ...); };
  return received.to && !is.operator()<Status, CopyRequest, CopyPart, NewsRequest>();
}

}  // namespace

Gate::Gate(const FleetConfig& config, const NodeKeys& keys, const Identity& identity, const Stored& stored,
           const GateView& view, Host& host, Instant now)
    : Gate(config, keys, nullptr, identity, stored, view, host, now) {}

Gate::Gate(Gate& node, const Identity& identity, const Stored& stored, const GateView& view, Host& host, Instant now)
    : Gate(node.member_.config(), {.flow = node.tables_.key}, &node, identity, stored, view, host, now) {}

// The node has had its time to catch up, and no balancer sends clients to an endpoint that it has never heard.
Gate::Gate(const FleetConfig& config, const NodeKeys& keys, Gate* node, const Identity& identity, const Stored& stored,
           const GateView& view, Host& host, Instant now)
    : view_(view),
      tables_(*view.tables),
      host_(host),
      channel_(node != nullptr ? Channel(node->channel_, identity.address)
                               : Channel(identity.address, keys.control, identity.seed)),
      member_(node != nullptr ? Member(node->member_, channel_, identity.life, identity.secret_seed, now)
                              : Member(identity.address, config, keys, channel_, stored.standing, identity.life,
                                       identity.secret_seed, now)),
      seals_(view, identity.life, stored.seals, host.clock_ms()),
      claims_(tables_, remix(identity.seed + 2) | 1, stored.opened, now),
      reminders_(view, host),
      drain_(view, claims_, host),
      paced_(member_, {identity.address, config, channel_, remix(identity.secret_seed) + 1}, view, claims_, host,
             identity.seed),
      health_(host),
      list_sender_(view, host, socket_reader_, channel_, remix(identity.seed + 3), identity.machine),
      heir_(config, view, host, channel_, remix(identity.secret_seed + 3)),
      reply_paths_{{{view, host, false, identity.seed + 4}, {view, host, true, identity.seed + 6}}},
      balancers_(config.balancers.begin(), config.balancers.end()),
      caught_up_at_(node != nullptr && !tables_.has_id ? node->caught_up_at_ : now + catch_up_time),
      last_tick_(now),
      calls_(identity.seed) {
  static_assert(GateTables::max_routers >= FleetConfig::max_routers);
  channel_.widen_query_window(query_window);
  if (tables_.key.first != keys.flow.first) tables_.epoch = tables_.counter = 0;  // They were another fleet's.
  tables_.key = keys.flow;
  tables_.self = node != nullptr ? node->tables_.self : identity.address;
  std::ranges::copy(config.routers, tables_.routers);
  tables_.router_count = config.routers.size();
  for (const Ipv4 balancer : balancers_) tables_.balancers.add(balancer);
  tables_.balancers.for_each([&](Ipv4 balancer) {
    if (balancers_.contains(balancer)) return;
    unlisted_[balancer] = caught_up_at_;
    channel_.send(balancer, greeting());
  });
  follow_standing(now);
  examine(now);
  if (claims_.is_busy())
    call_every_balancer();  // Otherwise its first socket dump is soon over, and it calls them then.
}

void Gate::call_every_balancer() {
  for (const Ipv4 balancer : balancers_) channel_.send(balancer, greeting());
}

// A process with an old or empty disk knows less than the tables that it has inherited, until it has caught up.
void Gate::follow_standing(Instant now) {
  const Enrolment& standing = member_.standing();
  const bool knows = is_abreast() && standing.version != Version{};
  if (is_abreast()) {
    tables_.epoch = standing.version.epoch;
    tables_.counter = standing.changed_at;
    tenancy_.follow(member_.services(), member_.pool());
    udp_.follow(tenancy_.doors());
    newcomer_.follow(member_);
    if (!newcomer_.is_new()) service_closing_.follow(member_.services(), member_.former_doors());
    tables_.mtu = std::min(member_.mtu(), std::max(host_.device_mtu(), least_device_mtu)) - tunnel_overhead;
    tables_.stamps = standing.stamps;
    tables_.counts_stalls = member_.set() && member_.set()->is_upgrade_finished();
  }
  member_.set_holding(newcomer_.is_new());
  if (knows && standing.entry.is_member() && !must_keep_id()) {
    tables_.id = standing.entry.id;
    std::atomic_thread_fence(std::memory_order_release);
    tables_.has_id = true;
  }
  if (member_.max_connections() != limit_setter_.cap()) keep_room(now);  // Before the first client is let in.
  if (takes_connections(now)) {
    tables_.answers_until_ms.set(host_.clock_ms() + longest_unnoticed_pause / 1ms);
  } else if (now >= caught_up_at_ || (knows && !member_.is_active()) || member_.must_close(now)) {
    tables_.answers_until_ms.set(0);
  }
  drain_.follow(member_.drain(now));
  paced_.follow(now >= caught_up_at_ && socket_dump_ended_, now);
  keep_drain_age(now);
}

// Joining two histories of the store can give a member another id. Its clients hold stamps and cookies with the old
// one, so the gate keeps that until it is idle, and tells the balancers.
bool Gate::must_keep_id() const {
  if (!tables_.has_id || tables_.id == member_.standing().entry.id) return false;
  return !socket_dump_ended_ || has_connections() || host_.clock_ms() < tables_.answers_until_ms.get();
}

bool Gate::has_connections() const {
  return has_sockets_ || drain_.handshakes() != 0 || drain_.may_hold_connections() || udp_.connections() != 0;
}

// The tables last as long as the connections do, so a drain keeps its age even if every process and disk is lost.
// They hold its start, and not its age, which a stall between two readings of the clock would add to.
void Gate::keep_drain_age(Instant now) {
  const Instant kept{std::chrono::milliseconds(static_cast<int64_t>(tables_.drain_began_ms))};
  member_.hear_of(DrainAge::since(tables_.drain, kept, now), now);
  const DrainAge age = member_.drain_age(now);
  const Instant began = now - age.milliseconds * 1ms;
  if (!is_abreast() || (age.drain == tables_.drain && (age.drain == 0 || kept - began < 1s))) return;
  tables_.drain = 0;  // In case the process is killed half way.
  std::atomic_signal_fence(std::memory_order_release);
  tables_.drain_began_ms = std::chrono::ceil<std::chrono::milliseconds>(began.time_since_epoch()).count();
  std::atomic_signal_fence(std::memory_order_release);
  tables_.drain = age.drain;
}

void Gate::handle_message(Ipv4 source, ByteView datagram, Instant now) {
  auto received = channel_.receive(source, datagram);
  if (!received) return heir_.overhear(source, datagram);
  for (; received; received = channel_.receive_next())
    is_for_an_endpoint(*received) ? pass_on(*received, now) : handle(*received, now);
}

// Balancers' packets pass the host's programs first, so it is those that must trust them.
void Gate::pass_on(const Received& message, Instant now) {
  const bool is_delivered = deliver_ && deliver_(message, now);
  const auto* poll = std::get_if<Poll>(&message.message);
  if (poll == nullptr) return;
  if (!is_delivered) member_.fetch_for(message, *poll, now);
  if (!poll->wants_claims) return;
  trust(message.from, now);
  lonely_at_ = now + lonely_after;
}

void Gate::handle(const Received& message, Instant now) {
  const bool was_active = member_.is_active();
  if (member_.handle(message, now)) follow_standing(now);
  paced_.handle(message, now);
  heir_.handle(message, member_.keys(), now);
  if (member_.is_active() && !was_active) examine(now);  // Its last look may be from before a deploy.
  std::visit(Match{
                 [&](const Hello&) {
                   if (!is_alias(channel_.address())) channel_.reply(message, greeting());
                   if (deliver_) deliver_(message, now);
                 },
                 [&](const Status& status) { reference_gate_.hear(message, status, now); },
                 [&](const Poll& poll) { answer_poll(message, poll, now); },
                 [&](const Query& query) { answer_query(message, query); },
                 [&](const ListUpdates& wills) {
                   if (wills.receipt) list_sender_.take(message.from, *wills.receipt);
                 },
                 [](const auto& /*other*/) {},
             },
             message.message);
}

void Gate::answer_query(const Received& message, const Query& query) {
  if (query.tap) taps_.handle(message, *query.tap, member_.keys());
  Answers answers;
  stats_.lookups += query.lookups.size();
  for (const Lookup& lookup : query.lookups) answers.lookups.push_back(answer_lookup(view_, host_, lookup));
  for (const Flow& flow : query.locates) {
    if (const auto place = locate(view_, host_, flow)) answers.located.push_back(*place);
  }
  for (const Orphan& orphan : query.orphans) {
    const bool claimed = claims_.includes(hash_flow(tables_.key, orphan.flow)) ||
                         answers_cookie_of(tables_, orphan, seals_.former_periods());
    if (reset_orphan(view_, host_, orphan, claimed)) ++stats_.reset_orphans;
  }
  for (const Orphan& orphan : query.unowned) {
    heir_.take(orphan);
    if (reset_at_closed_record(view_, host_, orphan)) ++stats_.reset_orphans;
  }
  if (!answers.lookups.empty() || !answers.located.empty()) channel_.reply(message, std::move(answers));
}

// A balancer takes the claims for complete as of its poll. So until they are, it gets a page that follows no cursor,
// and keeps those that it has. A gate that cannot list its sockets stays silent, or a new balancer would wait for it.
void Gate::answer_poll(const Received& message, const Poll& poll, Instant now) {
  if (poll.wants_claims) trust(message.from, now);
  if (!socket_dump_ended_ && socket_dump_failed_) return;
  ++stats_.polls;
  follow_standing(now);  // So that the programs do what the answer says.
  // Or a new door would pass for one that is served.
  if (!health_.watches(tenancy_.doors())) examine(now);
  take_notices(now);
  udp_.take_changes();
  limit_setter_.hear_bound(poll.bound, now);
  health_.note_behind(poll.doors_behind, poll.doors_left_behind);
  seals_.hear_of(poll.sealing, host_.clock_ms());
  PollAnswer answer{poll.serial, member_.version(), status(now)};
  answer.checkup = Checkup{release(), health_.ailments(), sealing_at(tables_, host_.clock_ms())};
  if (poll.wants_claims) {
    lonely_at_ = now + lonely_after;
    unmet_.erase(message.from);
    members_ = poll.members;
    if (Arrivals* arrivals = host_.arrivals())
      answer.arrivals = ArrivalCounts::of(arrivals->read(message.from, host_.clock_ms()));
    socket_reader_.read_new(now);
    const auto page_after = [&](const ClaimCursor& cursor) {
      return claims_.page_after(cursor, answer.room_for_claims(), !poll.reads_numbers);
    };
    const auto send = [&](PollAnswer early) { channel_.reply(message, std::move(early)); };
    answer.claims =
        socket_dump_ended_ ? stream_pages(poll, page_after, send) : ClaimPage{.follows = {.position = UINT64_MAX}};
  } else {
    answer.findings = health_.findings(poll.readiness_probes);
    answer.findings->spared = paced_.spared() + udp_.connections();
    answer.findings->holds_drain = newcomer_.holds_drain();
    heir_.describe(*answer.findings);
    if (poll.sample_size != 0) answer.findings->sample = sample_clients(poll.sample_size, now);
  }
  channel_.reply(message, std::move(answer));
}

std::optional<ClientSample> Gate::sample_clients(size_t size, Instant now) {
  if (sampler_.may_begin(now)) sampler_.begin(list_sender_.some_flows(size, remix(now.time_since_epoch() / 1us)), now);
  return sampler_.result(now);
}

void Gate::take_notices(Instant now) {
  for (const Notice& notice : host_.take_notices()) {
    const uint32_t connections = claims_.connections();
    const bool is_new = notice.kind != Notice::Kind::answered && claims_.take(notice);
    if (claims_.connections() < connections) paced_.note_ended(notice.flow);
    // Backends are compared by what the balancers send them.
    const bool is_placed = is_new && notice.ending != Notice::Ending::unplaced;
    if (is_placed) ++stats_.status.opened;
    if (is_new) {
      intake_.note_opened(notice.flow);
      turnover_.note_opened(notice.flow);
    } else if (claims_.connections() < connections) {
      turnover_.note_closed(notice, drain_.is_closing() || service_closing_.is_closing());
    }
    if (notice.kind == Notice::Kind::answered) {
      claims_.note_answered(notice.flow);
      drain_.note_answered(notice.flow);
      seals_.note_answered_syn();
      stats_.status.answered = stats_.status.answered.value_or(0) + 1;
    }
    has_sockets_ = has_sockets_ || is_new;
    if (notice.kind == Notice::Kind::answered || notice.kind == Notice::Kind::opened)
      reminders_.take(notice, now, is_new);
    health_.take(notice, is_placed);
  }
}

// Until it has counted the sockets, the last process's limit holds.
void Gate::keep_room(Instant now) {
  if (!socket_dump_ended_ || !is_abreast()) return;
  take_notices(now);
  limit_setter_.keep_cap(member_.max_connections(), claims_.connections() + uncounted_away_,
                         in_socket_dump_ || tables_.lost_notice.get() != 0, now);
  limit_setter_.keep_bound(claims_.connections(), now);
}

void Gate::stand_by(Instant now) {
  caught_up_at_ = now + catch_up_time;
  last_tick_ = now;
  claims_.work(now);
  udp_.work();
  end_socket_dump(now);
}

Instant Gate::tick(Instant now) {
  Duration elapsed = now - std::exchange(last_tick_, now);
  if (elapsed > longest_unnoticed_pause) {
    caught_up_at_ = now + catch_up_time;
    call_every_balancer();
  }
  elapsed = std::min(elapsed, longest_unnoticed_pause);

  // Sockets that were there before it first joined are not the fleet's to close.
  member_.tick(now, tables_.has_id && has_connections());
  follow_standing(now);
  call_balancers(now);
  call_unmet(now);
  forget_retired(now);
  reference_gate_.tick(now);
  if (now >= examine_at_) examine(now);
  take_notices(now);
  claims_.work(now);
  udp_.work();
  end_socket_dump(now);
  socket_reader_.tick(elapsed, now);
  claims_.tick(host_.clock_ms(), now);
  seals_.tick(host_.clock_ms());
  // A backend that turns clients away on purpose is behind for that reason. It shows only until room is made again.
  if (!member_.is_active() || tables_.lacks_room_for({.attempt = Label::pass_on_bit})) {
    for (const bool ipv6 : {false, true}) health_.forgive(ipv6);
  }
  keep_room(now);
  reminders_.tick(elapsed, now);
  list_sender_.set_forsaken(member_.is_forsaken(now));
  list_sender_.tick(member_.set(), elapsed, now);
  member_.set_wants_every_change(list_sender_.wants_newer_set());
  heir_.tick(balancers_, elapsed, now);
  intake_.tick(now);
  for (const Flow& flow : reminders_.take_dropped()) health_.note_dropped(flow);
  watch_replies(now);
  drain_.tick(now >= caught_up_at_ ? member_.close_until(now) : Instant::min(), elapsed, now);
  udp_.tick(elapsed, drain_.must_close());
  paced_.tick(elapsed, now);
  if (now >= caught_up_at_) service_closing_.tick(elapsed, now);
  if (claims_.is_busy() || udp_.is_busy() || heir_.is_behind()) return now;
  if (socket_reader_.is_busy()) return now + closing_tick_interval;
  if (std::ranges::any_of(reply_paths_, &ReplyPath::is_busy)) return now + closing_tick_interval;
  if (list_sender_.is_busy() || heir_.is_busy() || service_closing_.is_closing()) return now + closing_tick_interval;
  return now + (drain_.is_closing() || paced_.would_bunch_in(tick_interval) ? closing_tick_interval : tick_interval);
}

bool Gate::begin_socket_dump(Instant now) {
  if (in_socket_dump_ || drain_.is_closing()) return false;
  const bool urgent = drain_.needs_socket_dump() || paced_.needs_socket_dump() ||
                      service_closing_.needs_socket_dump() || tenancy_.needs_socket_dump() ||
                      newcomer_.needs_socket_dump() || claims_.needs_socket_dump(now) || tables_.lost_notice.get() != 0;
  if (socket_dump_ended_ &&
      now < *socket_dump_ended_ + rest_after_socket_dump(*socket_dump_ended_ - socket_dump_began_, urgent)) {
    return false;
  }
  take_notices(now);
  tables_.lost_notice.set(0);
  claims_.begin_socket_dump();
  drain_.begin_socket_dump();
  newcomer_.begin_socket_dump();
  paced_.begin_socket_dump();
  socket_dump_began_ = now;
  return in_socket_dump_ = true;
}

void Gate::finish_socket_dump(SocketDump socket_dump, Instant now) {
  // A socket that is being moved cannot be closed, so it is waited for only until the deadline. It still takes a word.
  const bool has_any = !socket_dump.is_empty();
  uncounted_away_ = drain_.must_close() ? std::exchange(socket_dump.moving, {}).size() : 0;
  if (drain_.must_close()) drain_.watch_for(uncounted_away_);
  take_notices(now);
  claims_.finish_socket_dump(socket_dump, now);
  drain_.finish_socket_dump(socket_dump);
  paced_.finish_socket_dump(socket_dump);
  service_closing_.finish_socket_dump(socket_dump);
  std::ranges::copy(udp_.addresses(), std::back_inserter(socket_dump.self_called));  // So that the host keeps them.
  tenancy_.finish_socket_dump(socket_dump, now);
  has_sockets_ = claims_.connections() != 0 || has_any;
  newcomer_.finish_socket_dump(socket_dump);
  is_listed_ = true;
  end_socket_dump(now);
}

void Gate::end_socket_dump(Instant now) {
  if (!is_listed_ || claims_.is_busy() || udp_.is_busy()) return;
  if (!std::exchange(socket_dump_ended_, now)) call_every_balancer();
  in_socket_dump_ = is_listed_ = false;
  limit_setter_.note_socket_dump();
}

void Gate::abandon_socket_dump() {
  tables_.lost_notice.set(1);
  socket_dump_failed_ = true;
  in_socket_dump_ = false;
}

// Under a thousandth of a core.
std::optional<Bytes> Gate::take_opened(Instant now) {
  if (now < store_opened_at_) return std::nullopt;
  auto bytes = claims_.store(now);
  if (bytes) store_opened_at_ = now + 1s + static_cast<int64_t>(bytes->size() / sizeof(uint64_t)) * 500us;
  return bytes;
}

Bytes Gate::take_newly_opened(Instant now) {
  take_notices(now);
  return claims_.take_additions();
}

void Gate::set_keys(const NodeKeys& keys) {
  channel_.set_keys(keys.control);
  member_.set_keys(keys);
}

GateStats Gate::stats(Instant now) const {
  GateStats stats = stats_;
  stats.status = status(now);
  stats.ailments = health_.ailments();
  stats.served = health_.ever_served();
  stats.services = member_.services();
  stats.standing = member_.standing();
  stats.drain_deadline = member_.drain_deadline();
  stats.closed_at_deadline = drain_.closed() + service_closing_.closed();
  stats.closed_before_deadline = paced_.closed_by_spreads();
  stats.repeated_syn_acks = reminders_.sent();
  stats.heirs = list_sender_.heirs();
  stats.will_amendments = list_sender_.amendments_sent();
  stats.told_as_heir = heir_.told();
  stats.turnover = turnover_.by_service(*member_.services(), tenancy_.doors());
  for (const ReplyPath& path : reply_paths_) stats.reply_probes += path.probes_sent();
  stats.reply_relays = {reply_paths_[0].relays(), reply_paths_[1].relays()};
  stats.drops = channel_.drops();
  return stats;
}

bool Gate::is_abreast() const { return member_.standing().version >= Version{tables_.epoch, tables_.counter}; }

bool Gate::is_finished() const { return is_abreast() && !is_member() && socket_dump_ended_ && !has_connections(); }

bool Gate::takes_connections(Instant now) const {
  return wired_.any() && is_abreast() && member_.is_active() && !member_.must_close(now) && now >= caught_up_at_ &&
         now - last_tick_ <= longest_unnoticed_pause;
}

GateStatus Gate::status(Instant now) const {
  return {.accepting = health_.serves_any() && takes_connections(now),
          .listening = health_.listens(),
          .applied = member_.standing().version.counter,
          .drain = member_.has_stored_drain() ? member_.drain_age(now) : DrainAge{},
          .connections = std::max(claims_.connections() + udp_.connections(), drain_.may_hold_connections() ? 1U : 0U),
          .handshakes = drain_.handshakes() + (udp_.has_handshakes() ? 1 : 0),
          .opened = stats_.status.opened,
          .life = tables_.life,
          .id = tables_.has_id ? std::optional(tables_.id) : std::nullopt,
          .unconfirmed_ms = member_.unconfirmed_ms(now),
          .is_counting = !socket_dump_ended_,
          .rebalanced = static_cast<uint32_t>(paced_.closed_by_rebalances()),
          .is_full = tables_.connection_limit.is_full(),
          .load = stats_.status.load,
          .is_booked = tables_.bookings.is_full(),
          .served = health_.served(),
          .relays_replies = host_.reply_ways().has_relays(),
          .is_unwatched = member_.is_unwatched(now),
          .warming_ms = warming_.age_ms(host_.clock_ms()),
          .exact_load = stats_.status.exact_load,
          .maybe_served = health_.maybe_served(),
          .answered = stats_.status.answered,
          .doors_that_reply = health_.doors_that_reply(),
          .intake = intake_.intake(),
          .quic_id_lengths = udp_.id_lengths()};
}

void Gate::watch_replies(Instant now) {
  for (const bool ipv6 : {false, true}) {
    ReplyPath& path = reply_paths_.at(ipv6 ? 1 : 0);
    const bool had_relays = path.relays() != 0;
    path.tick(balancers_, now);
    if (!had_relays && path.relays() != 0) health_.forgive(ipv6);
  }
}

void Gate::examine(Instant now) {
  examine_at_ = now + tick_interval - closing_tick_interval;
  health_.examine(tenancy_.doors(), member_.is_active());
  const std::optional<Ill> unready = ready_ ? std::nullopt : std::optional(Ill::not_ready);
  health_.set_general(wired_.ipv4 ? unready : Ill::not_wired, wired_.ipv6 ? unready : Ill::not_wired);
  if (!has_namespace_) health_.set_general(Ill::no_namespace, Ill::no_namespace);
  const bool starts_slowly = member_.set() && member_.set()->policy.slow_start_s != 0;
  if (!tenancy_.doors().empty() && !health_.listens()) warming_.note_no_server();
  warming_.follow(member_.is_active() && health_.serves_any(), starts_slowly, host_.clock_ms());
}

void Gate::trust(Ipv4 balancer, Instant now) {
  if (balancers_.insert(balancer).second || unlisted_.contains(balancer)) unlisted_[balancer] = now + unlisted_trust;
  tables_.balancers.add(balancer);
}

// One that the programs trust for its knock may never be heard here.
void Gate::note_knockers(Instant now) {
  note_knockers_at_ = now + unlisted_trust;
  tables_.balancers.for_each([&](Ipv4 balancer) {
    const auto found = unlisted_.find(balancer);
    if (found == unlisted_.end() ? !balancers_.contains(balancer) : found->second == Instant::max())
      unlisted_[balancer] = now + unlisted_trust;
  });
}

// A balancer that is not listed is trusted while it polls. Its silence counts only while others are heard.
void Gate::forget_retired(Instant now) {
  if (now < caught_up_at_ || now >= lonely_at_) return;
  if (now >= note_knockers_at_) note_knockers(now);
  for (auto& [balancer, until] : unlisted_) {
    if (now < until) continue;
    tables_.balancers.remove(balancer);
    until = Instant::max();
  }
}

// A balancer that is cut off from all but the gates can learn of a new member only from that member. One that never
// polls is probably down, and is called ever more rarely.
void Gate::call_unmet(Instant now) {
  if (!member_.standing().entry.is_member()) return member_since_.reset();
  if (!member_since_) {
    member_since_ = now;
    unmet_ = balancers_;
    call_unmet_at_ = now + lonely_after;
  }
  if (now < call_unmet_at_) return;
  call_unmet_at_ = now + std::clamp<Duration>((now - *member_since_) / 4, lonely_after, 1min);
  for (const Ipv4 balancer : unmet_) channel_.send(balancer, greeting());
}

void Gate::call_balancers(Instant now) {
  if (now < next_call_ || member_.version() == Version{} || !member_.standing().entry.is_member() || balancers_.empty())
    return;
  next_call_ = now + call_interval;
  const uint32_t draw = scale(static_cast<uint32_t>(remix(++calls_)), members_);
  if (now < lonely_at_ && draw >= callers) return;
  channel_.send(*std::next(balancers_.begin(), static_cast<ptrdiff_t>(calls_ % balancers_.size())), greeting());
}

}  // namespace hover
