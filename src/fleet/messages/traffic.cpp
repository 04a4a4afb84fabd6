#include "fleet/messages/traffic.hpp"

#include "packet/parse.hpp"

namespace hover {

std::optional<Glimpse> Glimpse::of(ByteView packet) {
  Glimpse seen;
  size_t ports_at = packet.size();
  uint8_t transport = 0;
  if (packet.size() >= 20 && packet[0] >> 4 == 4) {
    seen = {Address::from_ipv4(&packet[12]), Address::from_ipv4(&packet[16])};
    seen.length = load16(&packet[2]);
    const bool is_later_fragment = (load16(&packet[6]) & 0x1fff) != 0;
    transport = packet[9];
    if (!is_later_fragment) ports_at = (packet[0] & 15) * 4;
  } else if (packet.size() >= 40 && packet[0] >> 4 == 6) {
    seen = {Address::from_ipv6(&packet[8]), Address::from_ipv6(&packet[24])};
    seen.length = 40 + load16(&packet[4]);
    transport = packet[6];
    ports_at = 40;
  } else {
    return std::nullopt;
  }
  const bool is_tcp = transport == protocol::tcp;
  if ((!is_tcp && transport != protocol::udp) || ports_at + (is_tcp ? 14 : 4) > packet.size()) return seen;
  seen.protocol = is_tcp ? Protocol::tcp : Protocol::udp;
  seen.source_port = load16(&packet[ports_at]);
  seen.destination_port = load16(&packet[ports_at + 2]);
  seen.opens = is_tcp && (packet[ports_at + 13] & (tcp::syn | tcp::ack)) == tcp::syn;
  return seen;
}

void TrafficTally::add(const TrafficSummary& summary) {
  for (const auto& [name, volume] : summary.services) services[name] += volume;
  for (const auto& [name, volume] : summary.backends) backends[name] += volume;
  for (const auto& [name, volume] : summary.sources) sources[name] += volume;
}

TrafficSummary TrafficTally::summary(size_t most) const {
  return {busiest(services, most), busiest(backends, std::min(most, TrafficSummary::max_backends)),
          busiest(sources, std::min(most, TrafficSummary::max_sources))};
}

}  // namespace hover
