#include "gate/adoption.hpp"

#include <tuple>

#include "fleet/build_packet.hpp"

namespace hover {
namespace {

// Fewer than the packets of one turn, or phones' packets would queue behind the probes and be dropped.
constexpr size_t probes_per_tick = 32;

// Linux sends a socket's challenge ACKs no closer than tcp_invalid_ratelimit, 500 ms by default.
constexpr Duration round_interval = 600ms;

}  // namespace

Adoption::Adoption(const Service& service, Host& host) : service_(service), host_(host), round_(host.open_sockets()) {
  for (const Flow& flow : round_) expect(flow);
}

void Adoption::hasten(const Flow& flow) {
  if (awaits(flow)) round_.push_back(flow);
}

bool Adoption::hear(const Packet& segment) {
  const auto found = unheard_.find(segment.outbound_flow());
  if (found == unheard_.end() || !found->second || segment.end_seq() != segment.seq) return false;
  handshaking_.erase(found->first);
  unheard_.erase(found);
  return true;
}

bool Adoption::hear_handshake(const Packet& segment) {
  const auto found = handshaking_.find(segment.outbound_flow());
  return found != handshaking_.end() && segment.end_seq() == segment.seq && !std::exchange(found->second, true);
}

bool Adoption::tick(Instant now, std::vector<Bytes>& for_kernel) {
  if (round_.empty() && !unheard_.empty() && now >= next_round_) {
    for (const auto& [flow, probed] : unheard_) round_.push_back(flow);
    std::ranges::sort(round_, {}, [](const Flow& flow) {
      return std::tuple(flow.phone.head, flow.phone.tail, flow.phone_port, flow.service_port);
    });
  }
  for (size_t done = 0; done < probes_per_tick && !round_.empty(); ++done, round_.pop_back()) {
    const Flow& flow = round_.back();
    next_round_ = now + round_interval;
    if (!unheard_.contains(flow)) continue;
    const SocketState socket = host_.socket_state(flow);
    if (socket == SocketState::handshake) {
      if (!handshaking_[flow]) for_kernel.push_back(build_from_phone(service_, flow, 0, 0));
      continue;
    }
    handshaking_.erase(flow);
    if (socket != SocketState::open) {
      unheard_.erase(flow);
      continue;
    }
    unheard_[flow] = true;
    for_kernel.push_back(build_from_phone(service_, flow, 0, tcp::syn | tcp::ack));
  }
  return !round_.empty();
}

}  // namespace hover
