#include "gate/reply_path.hpp"

#include <algorithm>
#include <utility>

#include "gate/placement/held_addresses.hpp"
#include "packet/tcp/stamp.hpp"

namespace hover {
namespace {

// A pair adds one to the evidence if only its relayed probe returns, and takes three if only its direct one does. Loss
// that hits both alike reaches the threshold in one try of two million (journal/reply-paths.md).
constexpr int evidence_to_relay = 24;
constexpr int most_evidence = 48;
constexpr int against_relays = 3;
constexpr int fading = 6;  // In a round in which no pair speaks for relays.

// The few clients on one dead link repeat seldom. So the turns in which no probe was needed are saved up for them.
constexpr size_t most_scouts = 48;
constexpr size_t pairs_in_trial = 32;
constexpr size_t pairs_per_relay = 2;
constexpr uint32_t misses_until_replaced = 3;
constexpr uint32_t lease_ms = 500;

// Until there is evidence of a fault, probes beyond the least are earned by replies. So a quiet gate sends few.
constexpr uint64_t replies_per_probe = 8;
constexpr size_t least_scouts = 2;
constexpr size_t least_pairs = 2;
constexpr uint64_t most_savings = most_scouts + 2 * pairs_per_relay * Relays::most;

constexpr Duration shortest_wait = 20ms;  // For probes to come back.
constexpr Duration longest_wait = 90ms;
constexpr Duration rest = 500ms;  // Between rounds of pairs, unless they are needed at once.
constexpr Duration most_extra_wait = 2s;
constexpr Duration extra_wait_half_life = 10s;
constexpr Duration longest_overdue = 5s;
constexpr size_t most_overdue = ReplyWays::probe_cells / 2;
constexpr Duration shortest_hold = 3s;
constexpr Duration longest_hold = 96s;

}  // namespace

// It carries on with an earlier process's relays.
ReplyPath::ReplyPath(const GateView& gate, Host& host, bool ipv6, uint64_t seed)
    : gate_(gate),
      tables_(*gate.tables),
      host_(host),
      ipv6_(ipv6),
      relays_(host.reply_ways().relays[ipv6 ? 1 : 0]),
      is_relaying_(relays() != 0),
      evidence_(is_relaying_ ? most_evidence : 0),
      seq_(2 * static_cast<uint32_t>(remix(seed)) + (ipv6 ? 1 : 0)),  // The families use different cells.
      turn_(seq_) {
  for (uint32_t place = 0; place < relays(); ++place) candidates_.push_back({{relays_.addresses[place].get()}});
}

// Relays that an earlier release has left name no door until a reply is repeated, so the default service's is tried.
void ReplyPath::follow_latest_repeat() {
  Flow flow{.client = ipv6_ ? Address{1, 1} : Address::of({1}),
            .service_port = static_cast<uint16_t>(relays_.repeat_port.get()),
            .called = relays_.repeat_called.get()};
  if (flow.service_port == 0 && is_relaying_) flow.service_port = tables_.service.ports[0];
  if (flow.service_port == 0) return;
  if (const Address address = address_for(gate_, flow)) door_ = {{flow.service_port, ipv6_, flow.called}, address};
}

void ReplyPath::tick(const absl::btree_set<Ipv4>& balancers, Instant now) {
  if (!door_.address) follow_latest_repeat();
  if (!door_.address || !tables_.has_id) return;
  take_late_probes(now);
  if (is_relaying_) relays_.checked_until_ms.set(host_.clock_ms() + lease_ms);
  if (awaits_probes(now)) return;
  const Scout* lost = lost_scout();  // Ask only once, since the programs may see it return at any moment.
  const bool has_lost_scout = lost != nullptr;
  if (has_lost_scout) {
    suspect_port_ = lost->port;
    note_overdue(lost->seq, true);
  }
  scouts_.clear();
  const bool is_promising = !pairs_.empty() && weigh_pairs(now) && !is_relaying_;

  const size_t turns = (now - sent_at_) / (longest_wait + restraint_);
  const bool in_doubt = relays_.longest_repeat.get() != 0 && turns > 0;
  const bool is_rested = now >= rests_until_;
  if (is_relaying_ ? in_doubt || is_rested : is_promising || (has_lost_scout && is_rested)) {
    rests_until_ = now + rest + restraint_;
    choose_candidates(balancers);
    send_pairs(is_promising ? pairs_in_trial : afford(2 * pairs_per_relay * candidates_.size(), 2 * least_pairs) / 2);
  } else if (in_doubt) {
    if (evidence_ == 0 && !has_lost_scout) follow_latest_repeat();
    send_scouts(afford(std::min(turns, most_scouts), least_scouts));
  } else {
    return;
  }
  relays_.longest_repeat.set(0);
  sent_at_ = now;
}

size_t ReplyPath::afford(size_t wanted, size_t least) {
  const uint64_t earned = host_.replies_sent() / replies_per_probe;
  const uint64_t savings = std::min(earned - spent_, most_savings);
  const uint64_t paid = std::min<uint64_t>(wanted, savings);
  spent_ = earned - savings + paid;
  return std::max<size_t>(paid, std::min(wanted, least));
}

const ReplyPath::Scout* ReplyPath::lost_scout() const {
  const auto found =
      std::ranges::find_if(scouts_, [&](Scout scout) { return !host_.reply_ways().has_returned(scout.seq); });
  return found != scouts_.end() ? &*found : nullptr;
}

// A missing scout only starts a trial, so it is not given long.
bool ReplyPath::awaits_probes(Instant now) const {
  const Duration waited = now - sent_at_ - extra_wait_;
  return pairs_.empty() ? waited < shortest_wait && lost_scout() != nullptr : waited < longest_wait;
}

void ReplyPath::note_overdue(uint32_t seq, bool is_direct) {
  if (overdue_.size() == most_overdue) overdue_.pop_front();
  overdue_.push_back({seq, sent_at_, is_direct});
}

// A way that is slow is not lossy. What a late probe seemed to show is taken back, and the next ones get longer.
void ReplyPath::take_late_probes(Instant now) {
  if (now >= extra_wait_until_) {
    extra_wait_ /= 2;
    restraint_ /= 2;
    extra_wait_until_ = now + extra_wait_half_life;
  }
  int late_directly = 0;
  std::erase_if(overdue_, [&](const Overdue& probe) {
    const Duration took = now - probe.sent_at;
    if (!host_.reply_ways().has_returned(probe.seq)) return took > longest_overdue;
    extra_wait_ = std::clamp<Duration>(2 * took, extra_wait_, most_extra_wait);
    extra_wait_until_ = now + extra_wait_half_life;
    late_directly += probe.is_direct ? 1 : 0;
    return true;
  });
  if (late_directly == 0) return;
  restraint_ = 4 * extra_wait_;  // The way works but its queue is long, and all gates' probes would keep it so.
  evidence_ = std::max(evidence_ - (1 + against_relays) * late_directly, 0);
  if (evidence_ == 0 && std::exchange(is_relaying_, false)) publish();
}

bool ReplyPath::weigh_pairs(Instant now) {
  const ReplyWays& ways = host_.reply_ways();
  int only_relayed = 0;
  int only_direct = 0;
  for (Candidate& candidate : candidates_) ++candidate.misses;
  for (const Pair& pair : std::exchange(pairs_, {})) {
    const bool relayed = ways.has_returned(pair.relayed);
    const bool direct = ways.has_returned(pair.direct);
    if (!direct) note_overdue(pair.direct, true);
    if (!relayed) note_overdue(pair.relayed, false);
    if (relayed) candidates_[pair.candidate].misses = 0;
    if (relayed && !direct) suspect_port_ = pair.port;
    if (relayed != direct) ++(relayed ? only_relayed : only_direct);
  }
  const int change = only_relayed - against_relays * only_direct - (only_relayed == 0 ? fading : 0);
  evidence_ = std::clamp(evidence_ + change, 0, most_evidence);
  if (!is_relaying_ && evidence_ >= evidence_to_relay) begin_relaying(now);
  const bool has_relay = std::ranges::count(candidates_, 0, &Candidate::misses) != 0;
  if (evidence_ == 0 && (now >= holds_until_ || !has_relay)) is_relaying_ = false;
  publish();
  return change > 0;
}

// A fault that keeps coming back is relayed round for ever longer.
void ReplyPath::begin_relaying(Instant now) {
  is_relaying_ = true;
  hold_ = now < holds_until_ + longest_hold ? std::clamp(2 * hold_, shortest_hold, longest_hold) : shortest_hold;
  holds_until_ = now + hold_;
}

// If no probe passed at all, the relays that last worked are still the best bet.
void ReplyPath::publish() {
  uint32_t count = 0;
  for (const Candidate& candidate : candidates_) {
    if (is_relaying_ && candidate.misses == 0) relays_.addresses[count++].set(candidate.balancer.value);
  }
  if (count != 0 || !is_relaying_) relays_.count.set(count);
}

// Each gate draws its own, so that a whole rack's replies spread over all the balancers.
void ReplyPath::choose_candidates(const absl::btree_set<Ipv4>& balancers) {
  std::erase_if(candidates_, [](const Candidate& candidate) { return candidate.misses >= misses_until_replaced; });
  std::vector<Ipv4> others;
  for (const Ipv4 balancer : balancers) {
    if (std::ranges::count(candidates_, balancer, &Candidate::balancer) == 0) others.push_back(balancer);
  }
  while (candidates_.size() < Relays::most && !others.empty()) {
    std::swap(others[remix(++turn_) % others.size()], others.back());
    candidates_.push_back({.balancer = others.back(), .misses = 1});
    others.pop_back();
  }
}

void ReplyPath::send_scouts(size_t count) {
  long_size_ = std::min<size_t>(relays_.longest_repeat.get(), tables_.mtu);
  while (scouts_.size() < count) {
    const uint16_t port = next_port();
    scouts_.push_back({port, send_probe(port, {})});
  }
}

// A fabric picks a link by the ports. So half of the pairs go where a probe was lost, and the rest go elsewhere.
void ReplyPath::send_pairs(size_t count) {
  while (pairs_.size() < count && !candidates_.empty()) {
    const size_t place = pairs_.size() % candidates_.size();
    const uint16_t port = pairs_.size() / candidates_.size() % 2 == 0 ? suspect_port_ : next_port();
    pairs_.push_back({place, port, send_probe(port, {}), send_probe(port, candidates_[place].balancer)});
  }
}

uint32_t ReplyPath::send_probe(uint16_t port, Ipv4 relay) {
  const uint16_t service_port = door_.door.port;
  const FlowHash on_return = hash_flow(tables_.key, {door_.address, port, service_port, door_.door.called});
  seq_ += 2;
  ++sent_;
  Segment probe{.source = door_.address,
                .destination = door_.address,
                .source_port = port,
                .destination_port = service_port,
                .seq = seq_,
                .ack = relay.value,
                .flags = tcp::syn | tcp::ack};
  probe.timestamp = {1, Stamp{tables_.id, 0}.write(on_return)};
  if (port % 2 != 0) probe.payload.resize(long_size_ - std::min(build_segment(probe).size(), long_size_));
  host_.send_reply_probe(probe);
  return seq_;
}

}  // namespace hover
