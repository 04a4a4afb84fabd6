#include "gate/adoption.hpp"

#include <tuple>

#include "fleet/build_packet.hpp"
#include "gate/tcp_options.hpp"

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
  if (awaits(flow)) hastened_.push_back(flow);
}

bool Adoption::hear(const Packet& segment, std::span<uint8_t> bytes, Connection& connection) {
  const auto found = unheard_.find(segment.outbound_flow());
  if (found == unheard_.end() || !found->second || segment.end_seq() != segment.seq) return true;
  const SocketFacts socket = *found->second;
  handshaking_.erase(found->first);
  unheard_.erase(found);

  const uint32_t first_unacknowledged = segment.seq - socket.unacknowledged;
  uint32_t& acked = connection.position.sent_acked;
  if (after(acked, first_unacknowledged)) acked = first_unacknowledged;
  connection.server_finished = connection.server_finished || socket.sent_fin;
  connection.phone_finished = connection.phone_finished || socket.received_fin;
  undo_backoffs(connection.flow, first_unacknowledged, socket.orphan_backoffs);
  if (!socket.awaits_window) return false;  // A restart should not wake every phone's radio.

  // The phone may have opened its window while no gate ran. A segment that is one behind makes it say so again.
  rewrite_word(segment, bytes, segment.transport_at + 4, segment.seq - 1);
  return true;
}

// Linux gives a socket that its server has closed only 102 s to deliver the rest, and its few tries in that time may
// all fall where no gate runs. Each ICMP error takes back one doubling of its timeout (RFC 6069), so it tries again
// now. Other sockets get none: they have 15 minutes, and a server that asked for such errors would take one as fatal.
void Adoption::undo_backoffs(const Flow& flow, uint32_t first_unacknowledged, int backoffs) {
  if (backoffs == 0) return;
  prompts_.insert(prompts_.end(), backoffs,
                  build_unreachable(to_phone(service_, flow, first_unacknowledged, tcp::ack)));
}

bool Adoption::hear_handshake(const Packet& segment) {
  const auto found = handshaking_.find(segment.outbound_flow());
  return found != handshaking_.end() && segment.end_seq() == segment.seq && !std::exchange(found->second, true);
}

bool Adoption::tick(Instant now, std::vector<Bytes>& for_kernel) {
  std::ranges::move(std::exchange(prompts_, {}), std::back_inserter(for_kernel));
  if (round_.empty() && !unheard_.empty() && now >= next_round_) {
    for (const auto& [flow, socket] : unheard_) round_.push_back(flow);
    std::ranges::sort(round_, {}, [](const Flow& flow) {
      return std::tuple(flow.phone.head, flow.phone.tail, flow.phone_port, flow.service_port);
    });
  }
  if (!round_.empty()) next_round_ = now + round_interval;
  for (size_t done = 0; done < probes_per_tick; ++done) {
    std::vector<Flow>& queue = hastened_.empty() ? round_ : hastened_;
    if (queue.empty()) return false;
    if (awaits(queue.back())) probe(queue.back(), for_kernel);
    queue.pop_back();
  }
  return true;
}

void Adoption::probe(const Flow& flow, std::vector<Bytes>& for_kernel) {
  const SocketFacts socket = host_.socket_facts(flow);
  if (socket.state == SocketState::handshake) {
    if (!handshaking_[flow]) for_kernel.push_back(build_from_phone(service_, flow, 0, 0));
    return;
  }
  handshaking_.erase(flow);
  if (socket.state != SocketState::open) {
    unheard_.erase(flow);
    return;
  }
  unheard_[flow] = socket;
  for_kernel.push_back(build_from_phone(service_, flow, 0, tcp::syn | tcp::ack));
}

}  // namespace hover
