#pragma once

#include <deque>
#include <map>

#include "fleet/messages/traffic.hpp"
#include "fleet/set/in_force.hpp"
#include "packet/balancer/floods/sampler.hpp"

namespace hover {

// Adds up a balancer's samples, by service, backend and source. Not thread-safe.
class TrafficMeter {
 public:
  // Each balancer has a series for each backend, so only so many backends get totals of their own.
  static constexpr size_t max_named_backends = 200;

  explicit TrafficMeter(Sampler& sampler) : sampler_(sampler) {}

  // Call it every few milliseconds, with the set in force.
  void tick(const SharedSet& set, const FleetConfig& config, Instant now);

  [[nodiscard]] TrafficSummary summary() const;

  // Since the start. What belongs to no service is under the empty name, and the unnamed backends are under address 0.
  [[nodiscard]] const std::map<std::string, Volume>& by_service() const { return by_service_; }
  [[nodiscard]] const std::map<Ipv4, Volume>& by_backend() const { return by_backend_; }

 private:
  struct Sample {
    Instant at;
    Glimpse packet;
    Ipv4 backend;  // If it was forwarded.
    uint32_t weight = 0;
    bool is_dropped = false;

    [[nodiscard]] Volume volume() const;
  };

  void follow(const SharedSet& set, const FleetConfig& config);
  void add(const Sample& sample);
  [[nodiscard]] const std::string& service_of(const Glimpse& packet) const;

  Sampler& sampler_;
  SharedSet set_;
  SharedServices services_;
  absl::flat_hash_map<std::tuple<uint64_t, uint64_t, uint16_t, Protocol>, const std::string*> names_;  // By socket.
  std::deque<Sample> recent_;
  std::map<std::string, Volume> by_service_;
  std::map<Ipv4, Volume> by_backend_;
  Instant period_ends_at_;
};

}  // namespace hover
