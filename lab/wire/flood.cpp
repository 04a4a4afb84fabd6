#include "lab/wire/flood.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <cmath>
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

std::vector<uint32_t> flood_targets(const Plan& plan, const std::vector<uint32_t>& balancers, int fleet_size) {
  std::vector<uint32_t> targets(std::max<ptrdiff_t>(fleet_size - std::ssize(balancers), 0));
  for (const uint32_t balancer : balancers) {
    const int machine = plan.machine_of(host_at(balancer).value());
    if (machine < plan.balancer_machines) {
      targets.push_back(balancer);
    } else if (machine == plan.machine) {
      targets.insert(targets.end(), plan.machines - plan.balancer_machines, balancer);
    }
  }
  return targets;
}

void send_flood(const RoleSetup& role, Flood flood, const SharedEcmp& ecmp, const std::stop_token& stop) {
  constexpr int64_t burst_size = 256;
  constexpr Duration grace_time = 100ms;
  constexpr Duration rest = 2ms;
  // A lab that is short of CPU must send less flood, and say so, before it starves its own phones and servers.
  constexpr int niceness = 10;
  ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()), niceness);
  SpreadSender uplink(Ipv4{address_of({NodeKind::router, role.index})}, data_port);
  RecordWriter<RouterTally> tallies(role.folder.records());
  std::vector<Bytes> packets;

  const LabTime began = role.clock.now();
  const Instant start = steady_now();
  double done = 0;
  double owed = 0;
  int64_t sent = 0;
  for (Duration passed{}; (done < 1 || owed >= 0.5) && passed < flood.span + grace_time && !stop.stop_requested();
       passed = steady_now() - start) {
    const auto group = ecmp.load();
    const std::vector<uint32_t> targets = flood_targets(role.plan, group->members, flood.fleet_size);
    const double part = static_cast<double>(targets.size()) / flood.fleet_size;
    const double done_before =
        std::exchange(done, passed < flood.span ? to_seconds(passed) / to_seconds(flood.span) : 1);
    owed += (done - done_before) * part * static_cast<double>(flood.flows);
    packets.resize(std::clamp<int64_t>(std::llround(owed), 0, burst_size));
    for (Bytes& packet : packets) {
      packet = build_flood_packet(flood.kind, flood.random);
      const FlowId flow = flood.random.next();
      const uint32_t target = targets.empty() ? 0 : targets[flood.random.below(targets.size())];
      if (const uint32_t balancer = target != 0 ? target : group->pick(flow); balancer != 0) {
        uplink.add(Ipv4{balancer}, remix(flow), packet);
      }
    }
    uplink.flush();
    sent += std::ssize(packets);
    owed -= static_cast<double>(packets.size());
    if (owed < 1) std::this_thread::sleep_for(rest);
  }
  tallies.write({.at = micros(began), .flood_flows = static_cast<uint32_t>(sent)});
}

}  // namespace hover::lab
