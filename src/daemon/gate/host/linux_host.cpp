#include "daemon/gate/host/linux_host.hpp"

#include "daemon/gate/host/socket_closer.hpp"
#include "os/kernel_clock.hpp"
#include "os/net/host_facts.hpp"
#include "os/sockets/tcp_call.hpp"

namespace hover {

uint64_t LinuxHost::clock_ms() { return kernel_time() / 1ms; }

SocketView LinuxHost::socket(const Address& service, const Flow& flow) { return programs_.look(service, flow).socket; }

std::vector<SocketView> LinuxHost::sockets(std::span<const SocketName> names) {
  std::vector<SocketQuestion> questions;
  questions.reserve(names.size());
  for (const auto& [service, flow] : names) questions.push_back({.service = service, .flow = flow});
  programs_.look_at_all(questions);
  std::vector<SocketView> views(names.size());
  std::ranges::transform(questions, views.begin(), &SocketQuestion::socket);
  return views;
}

QueueView LinuxHost::queue(const Address& service, const Flow& flow) { return programs_.look(service, flow).queue; }

std::unique_ptr<Closer> LinuxHost::make_closer() {
  constexpr unsigned most_threads = 16;
  return make_socket_closer(std::min(usable_cores(), most_threads));
}

void LinuxHost::send_to_client(const Address& service, const Flow& flow, const BareSegment& segment) {
  BareSegment limited = segment;
  if ((segment.flags & tcp::syn) != 0) {
    const SegmentLimits& limits = programs_.local().segment_limits;
    limits.apply(flow, limited.options);
    limits.narrow(flow, limited.window);
  }
  write({service, flow, limited});
}

// On one host the handshake is over before connect() returns. If it fails, the probes say why.
// A call from the service's own address stays on the host.
void LinuxHost::knock(const Address& service, uint16_t port) {
  const uint16_t target = programs_.local().target_ports.of(port);
  std::ignore = call_and_hang_up(service, target != 0 ? target : port, 0s, service);
}

void LinuxHost::probe(const Address& service, const Flow& flow, uint32_t index) {
  Shared<uint32_t>& latest = programs_.local().probe_isns[index];
  const bool timestamps = (latest.get() & probe_has_timestamps) == 0;
  const uint32_t isn = ++probes_ << 16 | (timestamps ? probe_has_timestamps : 0) | index;
  latest.set(isn);
  const Offer offer{.mss = 1220, .sack = true, .timestamps = timestamps};
  write({service, flow, {.seq = isn, .options = offer, .window = 1024, .flags = tcp::syn}});
}

ProbeAnswer LinuxHost::take_probe_answer(uint32_t index) {
  Shared<ProbeAnswer>& cell = programs_.local().probe_answers[index];
  const ProbeAnswer answer = cell.get();
  if (answer != ProbeAnswer::none) cell.set(ProbeAnswer::none);
  return answer;
}

}  // namespace hover
