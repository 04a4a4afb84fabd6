// The system calls of one lookup and nothing else: a packet in, a question out, its answer in, and the packet out.
// It times only the balancer's side, in full batches, and nobody sleeps. The results are in journal/lookup-speed.md.

#include <deque>

#include "fleet/base/text.hpp"
#include "lab/bench/scale_puppets.hpp"
#include "lab/fleet/sandbox.hpp"
#include "os/sockets/udp.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

constexpr uint32_t gate_count = 1'800;
constexpr uint32_t batches = 4'000;

int run() {
  ScaleFleet::take_addresses();
  const Ipv4 self = ScaleFleet::address(Role::balancer);
  const UdpSocket balancer(self, control_port);
  std::deque<UdpSocket> gates;
  while (gates.size() < gate_count) gates.emplace_back(ScaleFleet::address(Role::gate, gates.size()), control_port);
  const Bytes datagram(100);
  ReceiveBatch in;
  SendBatch out(balancer);
  SendBatch back(gates.front());
  Duration sending{};
  Duration receiving{};
  for (uint32_t batch = 0; batch < batches; ++batch) {
    const auto gate = [&](uint32_t i) { return remix(batch * batch_size + i) % gate_count; };
    Instant began = now();
    for (uint32_t i = 0; i < batch_size; ++i) out.add(ScaleFleet::address(Role::gate, gate(i)), control_port, datagram);
    sending += now() - began;
    for (uint32_t i = 0; i < batch_size; ++i) {
      in.receive(gates[gate(i)]);
      back.add(self, control_port, datagram);
    }
    began = now();
    if (in.receive(balancer) != batch_size) throw Error("a datagram was lost");
    receiving += now() - began;
  }
  const auto each_us = [](Duration total) { return total / 1.0us / (batches * batch_size); };
  fmt::print("send {:.2f} us, receive {:.2f} us: at most {:.0f} lookups a second\n", each_us(sending),
             each_us(receiving), 1e6 / (2 * each_us(sending + receiving)));
  std::fflush(stdout);
  return 0;
}

}  // namespace
}  // namespace hover::lab

int main() {
  using namespace hover::lab;
  const Folder folder{std::filesystem::temp_directory_path() / fmt::format("hover-floor-{}", getpid())};
  return Sandbox::run(folder, Sandbox::Files::removed, [](Sandbox& /*sandbox*/) { return run(); });
}
