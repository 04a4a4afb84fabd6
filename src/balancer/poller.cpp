#include "balancer/poller.hpp"

#include "balancer/steering.hpp"

namespace hover {
namespace {

// A crash is noticed within longest_interval + misses_until_silent * retry_interval, one second. A cut loses packets
// until the first retry, which also goes by a peer.
constexpr Duration longest_interval = 400ms;
constexpr Duration retry_interval = 100ms;
constexpr uint32_t misses_until_detour = 1;
constexpr uint32_t misses_until_silent = 6;

// A gate that is told of a change needs a round trip to fetch it.
constexpr Duration fetch_time = 20ms;

// These keep the answers within the socket's buffer when thousands of gates have snapshots to send.
constexpr uint32_t max_polls_per_tick = 512;
constexpr uint32_t max_hurried = 256;

}  // namespace

bool Poller::Watched::silent() const { return misses > misses_until_silent; }

// A poll that only brought the link up, and is being followed by another, was not missed.
bool Poller::Watched::overdue() const { return misses > 1 && !queued && !hurried; }

// Retries and detours multiply the polls, which would keep a congested network or host congested. So a gate whose
// answers come late, but do come, is given longer.
void Poller::Watched::note_round_trip(Duration took) {
  patience = std::min(std::max(3 * took, patience * 3 / 4), longest_interval);
}

// Every 100 ms up to 10 nodes, rising to 400 ms at 40, so a small fleet finds a cut sooner.
Duration Poller::interval() const {
  const auto nodes = static_cast<int>(std::max(members_.size(), peers_.count() + 1));
  return std::clamp<Duration>(nodes * 10ms, retry_interval, longest_interval);
}

void Poller::follow(SharedSet set, Instant now) {
  const SharedSet before = std::exchange(set_, std::move(set));
  const auto& backends = set_->set.backends;
  gates_.resize(std::max(gates_.size(), backends.size()));
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    Watched& gate = gates_[index];
    const Backend entry = index < backends.size() ? backends[index] : Backend{.state = BackendState::removed};
    const Ipv4 address = entry.is_member() ? entry.address : Ipv4{};
    if (address != gate.address) {
      if (member_at(gate.address) == backend_id(index)) members_.erase(gate.address);
      if (address) members_[address] = backend_id(index);
      claims_.forget(backend_id(index));
      hurried_ -= gate.hurried ? 1 : 0;
      connections_ -= gate.connections;
      gate = {.address = address, .serial = gate.serial, .answered = gate.serial};
    }
    if (entry.drain != gate.drain) {
      gate.drain = entry.drain;
      gate.drain_began = now;
    }
    if (!before || entry.changed_at > before->version.counter) gate.poll_at = now;
  }
  publish_routes();
}

void Poller::tick(Instant now) {
  uint32_t polls = 0;
  for (size_t scanned = 0; scanned < gates_.size() && polls < max_polls_per_tick; ++scanned) {
    next_to_scan_ = (next_to_scan_ + 1) % gates_.size();
    const Watched& gate = gates_[next_to_scan_];
    if (!gate.address || now < gate.poll_at) continue;
    poll(backend_id(next_to_scan_), now);
    ++polls;
  }
  poll_queued(now);
  if (routes_stale_) publish_routes();
}

void Poller::poll(BackendId id, Instant now) {
  Watched& gate = gates_[index_of(id)];
  hurried_ -= std::exchange(gate.hurried, false) ? 1 : 0;
  Poll request = poll_for(*set_, set_->set.backends[index_of(id)]);
  request.serial = ++gate.serial;
  request.members = members_.size();
  request.drain = DrainAge::since(gate.drain, gate.drain_began, now);
  request.wants_claims = true;
  request.cursor = gate.cursor;
  channel_.send(gate.address, request);

  if (gate.direct_misses >= misses_until_detour) {
    const bool relay_works = gate.misses < 2 && peers_.reaches(gate.via, id, now);
    const Ipv4 relay = relay_works ? gate.via : peers_.relay_for(id, gate.serial / 2, now);
    if (relay) channel_.send(gate.address, request, relay);
  }
  ++gate.direct_misses;
  if (++gate.misses == misses_until_silent + 1) {
    gate.via = {};
    routes_stale_ = true;
  }
  if (gate.misses == 1) {
    gate.asked_at = now;
    gate.poll_at = now + std::max(gate.patience, retry_interval);
  } else {
    gate.poll_at = now + (gate.misses > 4 * misses_until_silent ? longest_interval : retry_interval);
  }
}

void Poller::take(const Received& message, const PollAnswer& answer, Instant now) {
  const auto id = member_at(message.from);
  if (!id) return;
  Watched& gate = gates_[index_of(*id)];
  note_way(gate, message.via);
  // A serial that has yet to be used is from a poll by an earlier process, which the gate got late.
  if (!after(answer.serial, gate.answered) || after(answer.serial, gate.serial)) return;
  if (!message.via && answer.serial == gate.answered + 1) gate.note_round_trip(now - gate.asked_at);
  gate.answered = answer.serial;
  hurried_ -= std::exchange(gate.hurried, false) ? 1 : 0;

  routes_stale_ = routes_stale_ || !gate.heard || gate.silent() || gate.accepting != answer.status.accepting;
  gate.heard = true;
  gate.misses = 0;
  gate.accepting = answer.status.accepting;
  if (gate.drain != 0 && gate.drain == answer.status.drain.drain) answer.status.drain.backdate(gate.drain_began, now);

  const Backend& entry = set_->set.backends[index_of(*id)];
  const bool about_to_accept = entry.state == BackendState::active && answer.status.applied < entry.changed_at;
  gate.poll_at = now + (about_to_accept ? fetch_time : interval());
  connections_ -= std::exchange(gate.connections, answer.status.connections);
  connections_ += gate.connections;
  claims_.expect(connections_);
  note_claims(*id, answer.claims);
  poll_queued(now);
}

void Poller::note_way(Watched& gate, Ipv4 via) {
  if (!via) gate.direct_misses = 0;
  if (via == gate.via || (via && gate.direct_misses <= misses_until_detour)) return;
  gate.via = via;
  routes_stale_ = true;
}

void Poller::note_claims(BackendId id, const ClaimPage& page) {
  Watched& gate = gates_[index_of(id)];
  if (page.follows != gate.cursor) return;
  claims_.apply(id, page);
  gate.cursor = page.next;
  if (page.kind == PageKind::delta || !page.more) gate.has_all_claims = true;
  if (page.more) enqueue(id);
}

void Poller::hurry(Ipv4 address, Instant now) {
  if (const auto id = member_at(address)) enqueue(*id);
  poll_queued(now);
}

void Poller::enqueue(BackendId id) {
  if (!std::exchange(gates_[index_of(id)].queued, true)) queue_.push_back(id);
}

void Poller::poll_queued(Instant now) {
  for (; !queue_.empty() && hurried_ < max_hurried; queue_.pop_front()) {
    Watched& gate = gates_[index_of(queue_.front())];
    if (!std::exchange(gate.queued, false)) continue;
    poll(queue_.front(), now);
    gate.hurried = true;
    ++hurried_;
  }
}

void Poller::start_over(Instant now) {
  for (Watched& gate : gates_) {
    gate.answered = gate.serial;
    gate.has_all_claims = false;
    gate.misses = std::min(gate.misses, misses_until_silent);
    gate.poll_at = now;
  }
}

bool Poller::caught_up(bool needed) const {
  return std::ranges::all_of(gates_, [&](const Watched& gate) {
    return !gate.address || gate.has_all_claims || gate.silent() || (needed && gate.overdue());
  });
}

bool Poller::send(BackendId backend, const Message& message) {
  if (index_of(backend) >= gates_.size()) return false;
  const Watched& gate = gates_[index_of(backend)];
  if (gate.address) channel_.send(gate.address, message, gate.via);
  return static_cast<bool>(gate.address);
}

std::optional<BackendId> Poller::member_at(Ipv4 address) const {
  const auto found = members_.find(address);
  return found == members_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<Reach> Poller::reach() const {
  std::vector<Reach> pages;
  for (uint32_t index = 0; index < gates_.size(); ++index) {
    if (index % Reach::max_bits == 0) pages.push_back({backend_id(index)});
    if (index % 8 == 0) pages.back().bits.push_back(0);
    const Watched& gate = gates_[index];
    if (gate.heard && gate.direct_misses <= misses_until_detour) pages.back().bits.back() |= 1 << index % 8;
  }
  return pages;
}

void Poller::describe(BalancerLoad& load) const {
  load.silent_backends = std::ranges::count_if(gates_, &Watched::silent);
  load.detoured_backends = std::ranges::count_if(gates_, [](const Watched& gate) { return bool{gate.via}; });
}

// Health steers new connections only. If it would rule out every backend, the fault is more likely this balancer's.
void Poller::publish_routes() {
  routes_stale_ = false;
  std::vector<Backend> active;
  std::ranges::copy_if(set_->set.backends, std::back_inserter(active),
                       [](const Backend& backend) { return backend.state == BackendState::active; });
  std::vector<Backend> accepting;
  std::ranges::copy_if(active, std::back_inserter(accepting), [&](const Backend& backend) {
    const Watched& gate = gates_[index_of(backend.id)];
    return gate.accepting && !gate.silent();
  });
  if (accepting.empty()) accepting = std::move(active);

  std::vector<bool> accepts(gates_.size());
  for (const Backend& backend : accepting) accepts[index_of(backend.id)] = true;
  for (size_t index = 0; index < gates_.size(); ++index) {
    const Watched& gate = gates_[index];
    const Route route{gate.via ? gate.via : gate.address, accepts[index], gate.silent(), bool{gate.via}};
    if (tables_.routes[index].get() != route.pack()) tables_.routes[index].set(route.pack());
  }
  install_standby(tables_, accepting);
}

}  // namespace hover
