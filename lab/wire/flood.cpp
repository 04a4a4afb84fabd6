#include "lab/wire/flood.hpp"

#include <thread>

#include "lab/check/record_file.hpp"
#include "lab/fleet/steady_time.hpp"
#include "lab/wire/marks.hpp"
#include "os/spread_sender.hpp"
#include "packet/tunnel.hpp"

namespace hover::lab {

Bytes build_flood_packet(FloodKind kind, Random& random) {
  const auto word = [&] { return static_cast<uint32_t>(random.next()); };
  const bool ipv6 = random.chance(0.5);
  Segment segment{.source = fake_address(ipv6, word()),
                  .destination = service_address(ipv6),
                  .source_port = static_cast<uint16_t>(1024 + random.below(65536 - 1024)),
                  .destination_port = vip_port,
                  .seq = word(),
                  .ack = word(),
                  .window = 65535};
  if (random.chance(0.5)) segment.timestamp = {.value = word(), .echo = word()};
  if (kind == FloodKind::syn) {
    segment.flags = tcp::syn;
    segment.ack = 0;
  } else if (kind == FloodKind::rst) {
    segment.flags = random.chance(0.5) ? tcp::rst : tcp::rst | tcp::ack;
  }
  return build_segment(segment);
}

void send_flood(const RoleSetup& role, Flood flood, const SharedEcmp& ecmp, const std::stop_token& stop) {
  constexpr int64_t burst_size = 256;
  constexpr Duration grace_time = 100ms;
  SpreadSender uplink(Ipv4{address_of({NodeKind::router, role.index})}, data_port);
  RecordWriter<RouterTally> tallies(role.folder.records());
  std::vector<Bytes> packets;

  const LabTime began = role.clock.now();
  const Instant start = steady_now();
  int64_t sent = 0;
  for (Duration passed{}; sent < flood.flows && passed < flood.span + grace_time && !stop.stop_requested();
       passed = steady_now() - start) {
    const double done = passed < flood.span ? std::chrono::duration<double>(passed) / flood.span : 1;
    const int64_t behind = static_cast<int64_t>(done * static_cast<double>(flood.flows)) - sent;
    const auto group = ecmp.load();
    packets.resize(std::min(behind, burst_size));
    for (Bytes& packet : packets) {
      packet = build_flood_packet(flood.kind, flood.random);
      const FlowId flow = flood.random.next();
      if (const uint32_t balancer = group->pick(flow); balancer != 0) uplink.add(Ipv4{balancer}, remix(flow), packet);
    }
    uplink.flush();
    sent += std::ssize(packets);
    if (behind <= burst_size) std::this_thread::sleep_for(500us);
  }
  tallies.write({.at = micros(began), .flood_flows = static_cast<uint32_t>(sent)});
}

}  // namespace hover::lab
