// How much of the work that floods cause is for each service. In zeroed memory all services are treated alike.
#pragma once

#include "packet/balancer/placement/doors.hpp"

namespace hover {

// About how many packets each service has had. Cores would contend for an exact count.
class ServiceCounts {
 public:
  HOVER_INLINE void count(uint32_t service, uint32_t random_bits) {
    if (random_bits % sampled_one_in != 0) return;
    Shared<uint64_t>& sampled = sampled_[bounded(service, service_numbers)];
    sampled.set(sampled.get() + 1);
  }
  [[nodiscard]] uint64_t of(uint32_t service) const { return sampled_[service].get() * sampled_one_in; }

 private:
  static constexpr uint32_t sampled_one_in = 64;

  Shared<uint64_t> sampled_[service_numbers];
};

struct ServiceLoads {
  ServiceCounts strays;  // Mid-stream packets that needed a lookup.
  // Another service is flooded. This one's packets draw on allowances that the flood cannot use up.
  Shared<bool> spared[service_numbers];

  [[nodiscard]] HOVER_INLINE bool is_spared(uint32_t service) const {
    return spared[bounded(service, service_numbers)].get();
  }
};

}  // namespace hover
