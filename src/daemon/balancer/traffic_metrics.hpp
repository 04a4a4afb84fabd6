#pragma once

#include "balancer/floods/traffic_meter.hpp"
#include "daemon/metrics.hpp"
#include "fleet/base/text.hpp"

namespace hover {

inline void describe(Metrics& metrics, const TrafficMeter& meter) {
  const auto by_service = [&](const char* name, const char* help, uint64_t Volume::* figure) {
    for (const auto& [service, volume] : meter.by_service())
      metrics.counter(name, help, volume.*figure, {{"service", service}});
  };
  const auto by_backend = [&](const char* name, const char* help, uint64_t Volume::* figure) {
    for (const auto& [backend, volume] : meter.by_backend())
      metrics.counter(name, help, volume.*figure, {{"backend", backend ? to_string(backend) : "other"}});
  };
  by_service("service_packets_total", "Packets that came for a service, by samples.", &Volume::packets);
  by_service("service_bytes_total", "The bytes of those packets.", &Volume::bytes);
  by_service("service_syns_total", "The SYNs among them that were let in.", &Volume::syns);
  by_service("service_drops_total", "Those of them that were dropped at once.", &Volume::dropped);
  by_backend("backend_packets_total", "Packets sent on to a backend, by samples.", &Volume::packets);
  by_backend("backend_bytes_total", "The bytes of those packets.", &Volume::bytes);
  by_backend("backend_syns_total", "The SYNs among them.", &Volume::syns);
}

}  // namespace hover
