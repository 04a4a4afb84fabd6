#include "balancer/peers.hpp"

#include "fleet/base/ports.hpp"
#include "fleet/base/times.hpp"

namespace hover {
namespace {

constexpr Duration watcher_lifetime = 10min;
constexpr Duration unlisted_lifetime = 10min;
constexpr Duration count_lifetime = 1500ms;

constexpr Duration gap_that_routers_notice = 600ms;
constexpr Duration rehash_lifetime = 4s;
constexpr Duration time_to_start_together = 1s;

// As many again as a balancer looks up with nothing to speak for them.
constexpr double flood_drops_per_second = 1'000;
constexpr Duration shortest_count = 100ms;

}  // namespace

Peers::Peers(Ipv4 self, const std::vector<Ipv4>& configured) : self_(self) {
  for (const Ipv4 address : configured) {
    if (address != self) peers_[address].listed = true;
  }
}

void Peers::hear(Ipv4 peer, const Greeting& greeting, Instant now) {
  Peer& known = peers_[peer];
  follow_service(known, greeting.ready, now);
  known.known_until = now + unlisted_lifetime;
  known.heard_until = now + times::peer_greeting_life;
  known.table_counter = greeting.ready ? greeting.table_counter : UINT64_MAX;
  known.table_digest = greeting.table_digest;
  known.alive_until = greeting.ready ? now + times::peer_greeting_life : now;
  const Fitness* fitness = known.fitness.at(now);
  known.relays_until =
      greeting.ready || (fitness != nullptr && fitness->still_relays) ? now + times::peer_greeting_life : now;
  if (now < known.counted_at + shortest_count) return;
  const double seconds = std::chrono::duration<double>(now - std::exchange(known.counted_at, now)).count();
  const auto rate_of = [&](uint64_t& total, uint64_t next) {
    return static_cast<double>(next - std::min(std::exchange(total, next), next)) / seconds;
  };
  known.packets_per_s = rate_of(known.forwarded, greeting.load.forwarded);
  if (rate_of(known.dropped, greeting.load.dropped) > flood_drops_per_second)
    flooded_until_ = now + times::peer_greeting_life;
}

void Peers::hear(Ipv4 peer, const Reach& reach) {
  const auto found = peers_.find(peer);
  const size_t first_byte = index_of(reach.first) / 8;
  if (found == peers_.end() || first_byte + reach.bits.size() > found->second.reach.size()) return;
  std::ranges::copy(reach.bits, &found->second.reach[first_byte]);
}

void Peers::hear(const Roll& roll, Instant now) {
  for (const Ipv4 address : roll.balancers) {
    if (address != self_) peers_[address].known_until = now + unlisted_lifetime;
  }
}

void Peers::note_better(Ipv4 reference_gate, Betters betters, Instant now) {
  absl::erase_if(better_, [&](const auto& entry) { return now >= entry.second.good_until; });
  better_[reference_gate] = {betters, now + count_lifetime};
}

void Peers::hear(Ipv4 peer, const Fitness& fitness, Instant now) {
  Peer& known = peers_[peer];
  known.known_until = now + unlisted_lifetime;
  known.fitness.hear(fitness, now);
}

void Peers::note_watcher(Ipv4 peer, Instant now) {
  Peer& known = peers_[peer];
  known.known_until = now + unlisted_lifetime;
  known.hinted_at = now;
}

void Peers::note_deaf(Ipv4 peer, Instant now) {
  Peer& known = peers_[peer];
  known.known_until = now + unlisted_lifetime;
  known.heard_until = known.deaf_until = now + times::peer_greeting_life;
}

void Peers::note_starved(Ipv4 peer, Instant now) {
  if (const auto found = peers_.find(peer); found != peers_.end())
    found->second.starved_until = now + Fitness::lifetime;
}

size_t Peers::watchers(Instant now) const {
  return std::ranges::count_if(peers_,
                               [&](const auto& entry) { return now < entry.second.hinted_at + watcher_lifetime; });
}

std::vector<Ipv4> Peers::take_retired(Instant now) {
  std::vector<Ipv4> retired;
  for (const auto& [address, peer] : peers_) {
    if (!peer.listed && now > peer.known_until) retired.push_back(address);
  }
  for (const Ipv4 address : retired) peers_.erase(address);
  return retired;
}

std::vector<Ipv4> Peers::addresses() const {
  std::vector<Ipv4> addresses;
  addresses.reserve(peers_.size());
  for (const auto& [address, peer] : peers_) addresses.push_back(address);
  return addresses;
}

bool Peers::lacks_table(Ipv4 peer, uint64_t counter, const Digest& digest) const {
  const Peer& known = peers_.at(peer);
  return known.table_counter < counter || (known.table_counter == counter && known.table_digest != digest);
}

bool Peers::any_lacks_table(uint64_t counter, const Digest& digest) const {
  return std::ranges::any_of(peers_, [&](const auto& entry) { return lacks_table(entry.first, counter, digest); });
}

bool Peers::most_are_out(Instant now) const {
  const size_t alive = std::ranges::count_if(peers_, [&](const auto& entry) { return now < entry.second.alive_until; });
  return 2 * alive <= peers_.size();
}

void Peers::follow_service(Peer& peer, bool is_ready, Instant now) {
  if (is_ready && peer.heard_until == Instant{}) first_served_at_ = Instant::min();
  const bool had_gap = peer.ready_at && now > *peer.ready_at + gap_that_routers_notice;
  if (is_ready != peer.ready_at.has_value() || had_gap) note_rehash(now);
  peer.ready_at = is_ready ? std::optional(now) : std::nullopt;
}

// Balancers that start together have no flows to take from each other.
void Peers::note_rehash(Instant now) {
  first_served_at_ = std::min(first_served_at_, now);
  if (first_served_at_ < now - time_to_start_together) rehashing_until_ = now + rehash_lifetime;
}

bool Peers::may_be_rehashing(Instant now) const {
  return now < rehashing_until_ || std::ranges::any_of(
                                       peers_,
                                       [&](const auto& entry) {
                                         const Duration quiet_for = now - entry.second.ready_at.value_or(now);
                                         return quiet_for > times::peer_greeting_overdue &&
                                                quiet_for < times::peer_greeting_overdue + rehash_lifetime;
                                       });
}

bool Peers::is_deaf(Ipv4 peer, Instant now) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && now < found->second.deaf_until;
}

bool Peers::can_relay(Ipv4 peer, Instant now) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && now < found->second.relays_until;
}

bool Peers::is_true_of_most(absl::FunctionRef<bool(const Fitness&)> holds, Instant now) const {
  int lead = 0;
  for (const auto& [address, peer] : peers_) {
    const Fitness* fitness = peer.fitness.at(now);
    if (fitness != nullptr && fitness->router != RouterSign::none && fitness->is_ready)
      lead += holds(*fitness) ? 1 : -1;
  }
  return lead > 0;
}

double Peers::busiest_packets_per_s(Instant now) const {
  double most = 0;
  for (const auto& [address, peer] : peers_) most = std::max(most, now < peer.heard_until ? peer.packets_per_s : 0);
  return most;
}

bool Peers::can_take(Ipv4 peer, uint32_t packets_per_s, Instant now) const {
  const auto found = peers_.find(peer);
  const Fitness* fitness = found != peers_.end() ? found->second.fitness.at(now) : nullptr;
  return fitness == nullptr || fitness->can_take(packets_per_s);
}

Betters Peers::count_better(const Losses& losses, Instant now) const {
  Betters betters;
  for (const auto& [address, peer] : peers_) {
    if (is_in_service(peer, now)) betters.consider(peer.fitness.at(now), losses);
  }
  return betters;
}

Betters Peers::told_better(Instant now) const {
  Betters most;
  for (const auto& [reference_gate, told] : better_) {
    if (now < told.good_until) most = most.at_least(told.betters);
  }
  return most;
}

bool Peers::reaches(Ipv4 peer, BackendId backend, Instant now) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.reaches(backend, now);
}

Ipv4 Peers::relay_for(BackendId backend, uint32_t turn, Instant now) const {
  std::vector<Ipv4> relays;
  for (const auto& [address, peer] : peers_) {
    if (peer.reaches(backend, now)) relays.push_back(address);
  }
  return relays.empty() ? Ipv4{} : relays[(turn + index_of(backend)) % relays.size()];
}

std::vector<Ipv4> Peers::deputies(const std::vector<BackendId>& unproven, Instant now) const {
  std::vector<Ipv4> able;
  for (const auto& [address, peer] : peers_) {
    const Fitness* fitness = peer.fitness.at(now);
    if (now >= peer.alive_until || now < peer.starved_until || fitness == nullptr) continue;
    if (fitness->is_sound && std::ranges::includes(unproven, fitness->unproven)) able.push_back(address);
  }
  if (2 * able.size() < peers_.size()) able.clear();
  return able;
}

Ipv4 Peers::meeting_point(uint64_t key, Instant now) const {
  Ipv4 best = self_;
  for (const auto& [address, peer] : peers_) {
    if (now < peer.alive_until && remix(key ^ address.value) > remix(key ^ best.value)) best = address;
  }
  return best;
}

bool Peers::Peer::reaches(BackendId backend, Instant now) const {
  return now < relays_until && (reach[index_of(backend) / 8] >> index_of(backend) % 8 & 1) != 0;
}

}  // namespace hover
