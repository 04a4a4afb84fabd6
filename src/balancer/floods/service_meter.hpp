#pragma once

#include <utility>
#include <vector>

#include "packet/balancer/floods/service_loads.hpp"

namespace hover {

// Reads running counts as what each service has had since the last reading.
class ServiceMeter {
 public:
  [[nodiscard]] std::vector<double> read(const ServiceCounts& counts) {
    std::vector<double> more(service_numbers);
    for (uint32_t service = 0; service < service_numbers; ++service) {
      const uint64_t total = counts.of(service);
      more[service] = static_cast<double>(total - std::exchange(totals_[service], total));
    }
    return more;
  }

 private:
  std::vector<uint64_t> totals_ = std::vector<uint64_t>(service_numbers);
};

}  // namespace hover
