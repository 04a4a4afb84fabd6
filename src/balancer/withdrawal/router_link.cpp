#include "balancer/withdrawal/router_link.hpp"

#include <bit>

#include "fleet/base/build_packet.hpp"
#include "fleet/messages/fitness.hpp"

namespace hover {
namespace {

constexpr Duration round_interval = 100ms;
constexpr uint32_t rounds_per_second = 1s / round_interval;
constexpr Duration window = 2s;
constexpr Duration longest_trip = 3 * round_interval / 2;  // A train that takes longer has stood in a queue.
constexpr Duration detours_longest_rest = 10s;

// One search in 55 finds no way. Those of one window fit in RouterProbes::cells, beside the trains.
constexpr size_t scouts_per_balancer = 4;
constexpr size_t most_scouts = 512;
constexpr size_t most_ways = 8;
constexpr uint16_t first_port = 0xc000;

constexpr uint32_t short_train = 2;
constexpr uint32_t long_train = 32;
constexpr size_t least_per_tick = 4;

// Every network must carry the first size. The second is used only once it has been seen to pass.
constexpr uint32_t large_size = 1280;
constexpr uint32_t full_size = 1500;

// One brief outage is no lossy link.
constexpr uint32_t least_probes = 128;
constexpr uint32_t least_lossy_trains = 4;
constexpr uint8_t harmless_percent = 4;
// A loss that has not shown for this long is over, though it is still in the window.
constexpr Duration longest_lull = 5 * round_interval;

// For peers to measure a loss that they all have.
constexpr Duration patience = 1200ms;

// Each try of a link that is still lossy makes its clients wait again.
constexpr Duration shortest_absence = 30s;
constexpr Duration longest_absence = 16 * shortest_absence;

}  // namespace

RouterLink::RouterLink(Tables& tables, uint64_t seed)
    : tables_(tables), seq_(remix(seed + 1) >> 32), scouts_(remix(seed + 2) >> 32) {
  tables.router_probes.secret.set(remix(seed + 3) >> 32);
}

void RouterLink::note_relaying(Instant now) { relays_until_ = now + detours_longest_rest; }

// A burst could overflow a short queue, and so cause the loss that it measures.
void RouterLink::tick(const Circumstances& circumstances, Instant now) {
  if (now >= round_at_ && unsent_.empty()) begin_round(circumstances, now);
  const size_t most = std::max(least_per_tick, ways_.empty() ? circumstances.balancers / 2 : 0);
  for (probes_.clear(); probes_.size() < most && !unsent_.empty(); unsent_.pop_front())
    probes_.push_back(std::move(unsent_.front()));
}

void RouterLink::begin_round(const Circumstances& circumstances, Instant now) {
  round_at_ = now + round_interval;
  const bool has_forwarded = std::exchange(forwarded_, circumstances.forwarded) != circumstances.forwarded;
  const bool has_heard = tables_.router_probes.any_came.get() != 0 || (has_forwarded && now >= relays_until_);
  tables_.router_probes.any_came.set(0);
  if (has_heard) heard_until_ = now + sign_lifetime - round_interval;
  if (std::exchange(shed_, circumstances.shed) != circumstances.shed || circumstances.is_overloaded)
    overloaded_until_ = now + window;

  follow_service();
  if (circumstances.has_other_cause) {
    loss_ = {};
    excused_until_ = now + window;
  }
  if (!circumstances.wants_traffic || service_.ports[0] == 0) return sit_out(now);

  while (!trains_.empty() && trains_.front().sent_at < now - window) trains_.pop_front();
  const Tally tally = count_returns(now);
  seen_percent_ = tally.lossy_trains > 1 ? tally.percent() : 0;
  loss_ = now < excused_until_ ? Handicap{} : judge(tally, now);
  send_round(tally, circumstances.balancers, now);
}

void RouterLink::follow_service() {
  const Service before = std::exchange(service_, tables_.service);
  if (before.ipv4 == service_.ipv4 && before.ipv6 == service_.ipv6 && before.ports[0] == service_.ports[0]) return;
  trains_.clear();
  ways_.clear();
}

void RouterLink::sit_out(Instant now) {
  const bool has_just_left = !trains_.empty();
  if (has_just_left && loss_.loss_percent >= Losses::least_percent) {
    const bool is_relapse = now < retry_at_ + longest_absence;
    absence_ = is_relapse ? std::min(4 * absence_, longest_absence) : shortest_absence;
    retry_at_ = now + absence_;
  }
  if (now >= retry_at_) loss_ = {};
  seen_percent_ = 0;
  trains_.clear();
  ways_.clear();
  rounds_astray_ = 0;
}

// Every train of the window is counted anew, so a probe that comes late is no loss.
RouterLink::Tally RouterLink::count_returns(Instant now) {
  const RouterProbes& table = tables_.router_probes;
  passes_full_size_ = passes_full_size_ || (full_size_seq_ && table.has_returned(*full_size_seq_));
  Tally tally;
  for (Train& train : trains_) {
    std::array<uint32_t, 2> lost{};
    for (uint32_t place = 0; place < train.length; ++place)
      lost.at(place % 2) += table.has_returned(train.first_seq + place) ? 0 : 1;
    const uint32_t missing = lost[0] + lost[1];
    const bool had_arrived = std::exchange(train.has_arrived, missing < train.length);
    if (!had_arrived) note_way(train.way, train.has_arrived);
    if (!train.has_arrived || train.length < short_train) continue;
    if (!had_arrived) {
      if (now > train.sent_at + longest_trip) overloaded_until_ = now + window;
      continue;
    }
    tally.sent += train.length;
    tally.small_lost += lost[0];
    tally.large_lost += lost[1];
    if (missing == 0) continue;
    ++tally.lossy_trains;
    tally.last_loss_at = train.sent_at;
  }
  return tally;
}

void RouterLink::note_way(Way way, bool leads_here) {
  std::erase(ways_, way);
  if (!leads_here) return;
  if (ways_.size() == most_ways) ways_.pop_front();
  ways_.push_back(way);
}

// A flood can fill this host's own queues, and an overloaded balancer stays. But a full queue loses small packets too.
bool RouterLink::may_be_overload(const Tally& tally, Instant now) const {
  return now < overloaded_until_ && tally.small_lost != 0;
}

Handicap RouterLink::judge(const Tally& tally, Instant now) const {
  if (tally.sent < least_probes || tally.lossy_trains < least_lossy_trains || may_be_overload(tally, now)) return {};
  if (now > tally.last_loss_at + longest_lull) return {};
  const bool are_large = tally.large_lost > 4 * tally.small_lost;
  return {tally.percent(), patience,
          are_large ? "the link from its router loses large packets" : "the link from its router loses many packets",
          /*is_sampled=*/true};
}

void RouterLink::send_round(const Tally& tally, size_t balancers, Instant now) {
  ++rounds_;
  rounds_astray_ = ways_.empty() ? rounds_astray_ + 1 : 0;
  if (!ways_.empty()) {
    const bool is_in_doubt = tally.sent < least_probes ? tally.lossy_trains != 0 : tally.percent() > harmless_percent;
    send_train(ways_.front(), is_in_doubt && !may_be_overload(tally, now) ? long_train : short_train, now);
  }
  // Searches slow down to one a second. A scout in each other round finds the ways by a second router or link.
  const bool searches = rounds_astray_ < rounds_per_second ? std::has_single_bit(rounds_astray_)
                                                           : rounds_astray_ % rounds_per_second == 8;
  const size_t scouts = searches ? std::min(scouts_per_balancer * balancers, most_scouts) : 1;
  for (size_t scout = 0; scout < scouts; ++scout, ++scouts_) {
    const bool ipv6 = service_.ipv6 && (!service_.ipv4 || scouts_ % 2 != 0);
    send_train({static_cast<uint16_t>(first_port | scouts_), ipv6}, 1, now);
  }
}

void RouterLink::send_train(Way way, uint32_t length, Instant now) {
  trains_.push_back({way, seq_, length, now});
  const bool tries_full_size =
      !passes_full_size_ && length > 1 && (!full_size_seq_ || rounds_ % rounds_per_second == 0);
  const Address& address = way.ipv6 ? service_.ipv6 : service_.ipv4;
  const auto send = [&](uint32_t size) {
    const uint32_t headers = way.ipv6 ? 60 : 40;
    ++sent_;
    unsent_.push_back(
        build_segment({.source = address,
                       .destination = address,
                       .source_port = way.port,
                       .destination_port = service_.ports[0],
                       .seq = seq_++,
                       .ack = tables_.router_probes.secret.get(),
                       .flags = tcp::syn | tcp::ack,
                       .payload = Bytes(std::clamp(size, headers, tables_.mtu - tunnel_overhead) - headers)}));
  };
  for (uint32_t place = 0; place < length; ++place)
    send(place % 2 == 0 ? 0 : passes_full_size_ ? full_size : large_size);
  if (!tries_full_size) return;
  full_size_seq_ = seq_;
  send(full_size);
}

}  // namespace hover
