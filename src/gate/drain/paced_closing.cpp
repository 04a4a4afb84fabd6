#include "gate/drain/paced_closing.hpp"

namespace hover {
namespace {

// What is left so near to the deadline goes at this pace, or with the deadline.
constexpr Duration least_time_left = 100ms;

absl::flat_hash_set<uint64_t> shut_doors_of(const Services& services) {
  const Service by_default{services.front().ipv4, services.front().ipv6};
  absl::flat_hash_set<uint64_t> doors;
  for (const ServiceEntry& service : services) {
    for (const ServiceListener& listener : service.listeners) {
      for (const Address& address : {service.ipv4, service.ipv6}) {
        if (address && !listener.is_open && listener.protocol == Protocol::tcp)
          doors.insert(door_key(called_at(by_default, address), listener.port, !address.is_ipv4()));
      }
    }
  }
  return doors;
}

}  // namespace

// A command that fails over can leave two controllers running its rebalance. The gate follows one at a time.
void PacedClosing::handle(const Received& message, Instant now) {
  if (const auto* word = part_of(message.message, &Quorum::drain_stands)) seeker_.take(*word, member_.keys(), now);
  const auto* poll = std::get_if<Poll>(&message.message);
  if (poll == nullptr || (message.from != rebalancer_ && now < overfull_until_)) return;
  rebalancer_ = message.from;
  overfull_until_ = poll->is_overfull ? now + word_life : Instant::min();
}

void PacedClosing::follow(bool may_close, Instant now) {
  spread_.follow(may_close ? pace_of_spread(now) : std::nullopt);
  rebalance_.follow(may_close ? pace_of_rebalance(now) : std::nullopt);
}

void PacedClosing::tick(Duration elapsed, Instant now) {
  if (is_overfull(now)) seeker_.seek_shedding(rebalancer_, now);
  spread_.tick(elapsed);
  if (std::exchange(services_, member_.services()) != member_.services()) {
    const auto before = std::exchange(shut_doors_, shut_doors_of(*services_));
    has_new_doors_ = has_new_doors_ || before != shut_doors_;
  }
  rebalance_.tick(elapsed, shut_doors_);
}

void PacedClosing::finish_socket_dump(const SocketDump& socket_dump) {
  const auto is_spared = [&](const SocketEntry& socket) { return shut_doors_.contains(door_key(socket.flow)); };
  spared_ = shut_doors_.empty() ? 0 : std::ranges::count_if(socket_dump.live(), is_spared);
  has_new_doors_ = false;
  if (!socket_dump_has_silences_) return;
  spread_.finish_socket_dump(socket_dump);
  rebalance_.finish_socket_dump(socket_dump);
}

void PacedClosing::note_ended(const Flow& flow) {
  if (spared_ != 0 && shut_doors_.contains(door_key(flow))) --spared_;
}

// The pace is worked out afresh from what is left, so it allows for clients that hang up, and for restarts and outages.
std::optional<Pace> PacedClosing::pace_of_spread(Instant now) const {
  const Instant until = member_.spread_until(now);
  if (now >= until) return std::nullopt;
  const double seconds = std::max(member_.time_to_deadline(now), least_time_left) / 1.0s;
  return Pace{.per_s = static_cast<double>(spread_.left()) / seconds, .until = until};
}

std::optional<Pace> PacedClosing::pace_of_rebalance(Instant now) const {
  if (!is_overfull(now) || !seeker_.has_word(rebalancing, now)) return std::nullopt;
  const Shedding& part = seeker_.shedding();
  return Pace{static_cast<double>(part.per_1000_s) / 1000, part.keep + spared_, seeker_.good_until()};
}

}  // namespace hover
