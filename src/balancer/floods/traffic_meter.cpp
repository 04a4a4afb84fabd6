#include "balancer/floods/traffic_meter.hpp"

namespace hover {
namespace {

constexpr Duration period = 100ms;
constexpr size_t max_recent = 100'000;

}  // namespace

Volume TrafficMeter::Sample::volume() const {
  return {weight, uint64_t{weight} * packet.length, packet.opens && !is_dropped ? weight : 0, is_dropped ? weight : 0,
          1};
}

void TrafficMeter::tick(const SharedSet& set, const FleetConfig& config, Instant now) {
  if (set != set_) follow(set, config);
  sampler_.take([&](const Sampler::Note& note, const uint8_t* bytes, size_t size) {
    const std::optional<Glimpse> packet = Glimpse::of({bytes, size});
    if (!packet) return;
    if (packet->source == packet->destination && !packet->opens) return;  // One of the fleet's own probes.
    const bool has_backend = note.fate == Fate::forwarded && set_ && index_of(note.backend) < set_->set.backends.size();
    add({now, *packet, has_backend ? set_->set.backends[index_of(note.backend)].address : Ipv4{}, note.weight,
         note.fate == Fate::dropped});
  });
  while (!recent_.empty() && (recent_.size() > max_recent || recent_.front().at + TrafficSummary::window_s * 1s <= now))
    recent_.pop_front();
  if (now < period_ends_at_) return;
  period_ends_at_ = now + period;
  sampler_.end_period();
}

// The totals of a service or a backend that has gone are forgotten, which makes room for another's.
void TrafficMeter::follow(const SharedSet& set, const FleetConfig& config) {
  set_ = set;
  std::map<Ipv4, Volume> backends = std::exchange(by_backend_, {});
  by_backend_.insert(backends.extract(Ipv4{}));
  for (const Backend& backend : set->set.backends) {
    if (backends.empty()) break;
    if (backend.is_member()) by_backend_.insert(backends.extract(backend.address));
  }

  SharedServices services = in_force(set.get(), config).services;
  if (services == services_) return;
  services_ = std::move(services);
  names_.clear();
  std::map<std::string, Volume> totals = std::exchange(by_service_, {});
  by_service_.insert(totals.extract(""));
  for (const ServiceEntry& service : *services_) {
    by_service_[service.name] = totals[service.name];
    for (const Address& address : {service.ipv4, service.ipv6}) {
      for (const ServiceListener& listener : service.listeners)
        names_[{address.head, address.tail, listener.port, listener.service_port().on_the_wire().protocol}] =
            &service.name;
    }
  }
}

void TrafficMeter::add(const Sample& sample) {
  recent_.push_back(sample);
  by_service_[service_of(sample.packet)] += sample.volume();
  if (!sample.backend) return;
  const bool is_named = by_backend_.size() < max_named_backends || by_backend_.contains(sample.backend);
  by_backend_[is_named ? sample.backend : Ipv4{}] += sample.volume();
}

const std::string& TrafficMeter::service_of(const Glimpse& packet) const {
  static const std::string none;
  const auto found =
      names_.find({packet.destination.head, packet.destination.tail, packet.destination_port, packet.protocol});
  return found != names_.end() ? *found->second : none;
}

TrafficSummary TrafficMeter::summary() const {
  TrafficTally tally;
  tally.sources.reserve(recent_.size());
  for (const Sample& sample : recent_) {
    const Volume volume = sample.volume();
    tally.services[service_of(sample.packet)] += volume;
    tally.sources[sample.packet.source] += volume;
    if (sample.backend) tally.backends[sample.backend] += volume;
  }
  return tally.summary();
}

}  // namespace hover
