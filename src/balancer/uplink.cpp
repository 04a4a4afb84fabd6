#include "balancer/uplink.hpp"

namespace hover {
namespace {

constexpr Duration probe_interval = 500ms;
constexpr Duration hurried_interval = 100ms;
constexpr Duration path_life = 1250ms;  // Outlasts one lost probe.
constexpr Duration prompt = 500ms;
constexpr Duration hop_cost = 20ms;  // So that noise does not pick the longer path.
constexpr Duration forget_controller_after = 10min;
constexpr Duration oldest_word_on_set = 3s;
constexpr Duration clock_margin = 10ms;
constexpr uint32_t most_relayed_for_gate = 4;

uint64_t milliseconds_of(Instant time) { return time.time_since_epoch() / 1ms; }

}  // namespace

Uplink::Uplink(Ipv4 self, const std::vector<Ipv4>& controllers, Channel& channel, const Peers& peers)
    : self_(self), channel_(channel), peers_(peers) {
  for (const Ipv4 controller : controllers) controllers_[controller] = Instant::max();
}

void Uplink::handle(const Received& message, Instant now) {
  // The link has only just come up, so that controller did not take the last probe.
  if (std::holds_alternative<Hello>(message.message) && controllers_.contains(message.from))
    channel_.send(message.from, Quorum{.seek = SeekQuorum{milliseconds_of(now)}});
  const Greeting* greeting = part_of(message.message, &Status::greeting);
  if (greeting != nullptr && greeting->role == Role::controller) {
    Instant& forget_at = controllers_[message.from];
    forget_at = std::max(forget_at, now + forget_controller_after);
  }

  const auto* quorum = std::get_if<Quorum>(&message.message);
  if (quorum == nullptr) return;
  if (const Path* path = best_path(now); path != nullptr && quorum->seek)
    channel_.reply(message, Quorum{.path = offer_for(*quorum->seek, *path, now)});
  if (quorum->path) learn(message.from, *quorum->path, now);
  if (quorum->ask_drain) relay(message.from, *quorum->ask_drain, now);
  if (quorum->drain_stands) relay(*quorum->drain_stands);
}

void Uplink::probe_controllers(Instant now) {
  hurry_at_ = now + hurried_interval;
  for (const Ipv4 controller : controllers())
    channel_.send(controller, Quorum{.seek = SeekQuorum{milliseconds_of(now)}});
}

void Uplink::tick(Instant now, bool hurried) {
  if (now < probe_at_) {
    if (hurried && now >= hurry_at_) probe_controllers(now);
    return;
  }
  probe_at_ = now + probe_interval;
  relayed_.clear();
  std::erase_if(controllers_, [&](const auto& entry) { return now > entry.second; });
  std::erase_if(paths_, [&](const auto& entry) { return now > entry.second.good_until; });

  probe_controllers(now);
  const Path* path = best_path(now);
  if (path != nullptr && path->nodes.size() == 1 && path->round_trip < prompt) return;
  for (const Ipv4 peer : peers_.addresses()) channel_.send(peer, Quorum{.seek = SeekQuorum{milliseconds_of(now)}});
}

std::vector<Ipv4> Uplink::controllers() const {
  std::vector<Ipv4> addresses;
  addresses.reserve(controllers_.size());
  for (const auto& [address, forget_at] : controllers_) addresses.push_back(address);
  return addresses;
}

// It passes on its own word about the set, which ages. The margin is for clocks that run at different rates.
QuorumPath Uplink::offer_for(const SeekQuorum& probe, const Path& path, Instant now) const {
  QuorumPath offer{probe.sent_at, static_cast<uint16_t>(path.round_trip / 1ms), path.nodes};
  if (newest_at_ < now - oldest_word_on_set) return offer;
  offer.newest = newest_;
  offer.confirmed_ms_ago = (now - newest_at_ + clock_margin) / 1ms;
  return offer;
}

void Uplink::note_newest(const QuorumPath& offer, Instant now) {
  const Instant at = time_of(offer, now);
  if (offer.newest == Version{} || at <= newest_at_) return;
  newest_ = offer.newest;
  newest_at_ = at;
}

void Uplink::learn(Ipv4 neighbour, const QuorumPath& offer, Instant now) {
  note_newest(offer, now);
  const uint64_t waited_ms = std::min<uint64_t>(milliseconds_of(now) - offer.sent_at, UINT16_MAX);
  Path path{{neighbour}, std::chrono::milliseconds(waited_ms + offer.round_trip_ms) + hop_cost, now + path_life};
  path.nodes.insert(path.nodes.end(), offer.beyond.begin(), offer.beyond.end());
  const bool loops = std::ranges::count(path.nodes, self_) > 0;
  if (loops || path.nodes.size() > max_word_relays || path.round_trip >= word_life) {
    paths_.erase(neighbour);
  } else {
    paths_[neighbour] = std::move(path);
  }
}

void Uplink::relay(Ipv4 from, AskDrain ask, Instant now) {
  const Path* path = best_path(now);
  if (path == nullptr || ask.way_back.size() >= max_word_relays || relayed_.size() >= max_backends) return;
  if (++relayed_[ask.question.gate] > most_relayed_for_gate) return;
  ask.way_back.push_back(from);
  channel_.send(path->nodes.front(), Quorum{.ask_drain = std::move(ask)});
}

void Uplink::relay(DrainStands word) {
  if (word.way_back.empty() || word.way_back.size() > max_word_relays) return;
  const Ipv4 next = word.way_back.back();
  word.way_back.pop_back();
  channel_.send(next, Quorum{.drain_stands = std::move(word)});
}

const Uplink::Path* Uplink::best_path(Instant now) const {
  const Path* best = nullptr;
  for (const auto& [neighbour, path] : paths_) {
    if (now <= path.good_until && (best == nullptr || path.round_trip < best->round_trip)) best = &path;
  }
  return best;
}

}  // namespace hover
