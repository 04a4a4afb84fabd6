#include "balancer/peers.hpp"

namespace hover {
namespace {

constexpr Duration greeting_lifetime = 800ms;

}  // namespace

Peers::Peers(Ipv4 self, const std::vector<Ipv4>& configured) : self_(self) {
  for (const Ipv4 address : configured) {
    if (address != self) peers_[address];
  }
}

void Peers::hear(Ipv4 peer, const Greeting& greeting, Instant now) {
  peers_[peer].alive_until = greeting.ready ? now + greeting_lifetime : now;
}

void Peers::hear(Ipv4 peer, const Reach& reach) {
  const auto found = peers_.find(peer);
  const size_t first_byte = index_of(reach.first) / 8;
  if (found == peers_.end() || first_byte + reach.bits.size() > found->second.reach.size()) return;
  std::ranges::copy(reach.bits, &found->second.reach[first_byte]);
}

std::vector<Ipv4> Peers::addresses() const {
  std::vector<Ipv4> addresses;
  addresses.reserve(peers_.size());
  for (const auto& [address, peer] : peers_) addresses.push_back(address);
  return addresses;
}

bool Peers::most_are_out(Instant now) const {
  const size_t alive = std::ranges::count_if(peers_, [&](const auto& entry) { return now < entry.second.alive_until; });
  return 2 * alive <= peers_.size();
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

Ipv4 Peers::meeting_point(uint64_t key, Instant now) const {
  Ipv4 best = self_;
  for (const auto& [address, peer] : peers_) {
    if (now < peer.alive_until && remix(key ^ address.value) > remix(key ^ best.value)) best = address;
  }
  return best;
}

bool Peers::Peer::reaches(BackendId backend, Instant now) const {
  return now < alive_until && (reach[index_of(backend) / 8] >> index_of(backend) % 8 & 1) != 0;
}

}  // namespace hover
