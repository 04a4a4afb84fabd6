#pragma once

#include "fleet/base/text.hpp"
#include "simulation/call_checker.hpp"
#include "simulation/change_checker.hpp"
#include "simulation/network.hpp"

namespace hover::sim {

class UdpCalls;

// What everything in one trial shares.
struct World {
  World(uint64_t seed, const Settings& settings) : dice(seed, 0), plan(settings, dice), time(settings.trace) {}

  // Traces a TCP segment.
  void trace_packet(std::string_view what, Ipv4 where, const Packet& packet) const {
    time.trace("{} {}: {} > {} flags {:02x} seq {} ack {} length {} clock {} echo {} window {}", where, what,
               packet.source_port, packet.destination_port, packet.flags, packet.seq, packet.ack, packet.payload_size(),
               packet.timestamp, packet.timestamp_echo, packet.window);
  }

  Dice dice;
  const Plan plan;
  Timeline time;
  Network network{time, dice};
  Weather internet;  // Between the clients and the router.
  Instant gates_answer_from;
  Survey survey;
  Tally tally;
  UdpCalls* udp = nullptr;  // With --udp.
  ChangeChecker changes{time, plan, survey};
  ServiceChecker services{time, plan, survey, changes};
  CallChecker calls{time, plan, survey, changes, services, tally};
};

}  // namespace hover::sim
