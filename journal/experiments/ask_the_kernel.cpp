// For journal/ask-the-kernel.md: one sock_diag question against a dump, over loopback connections in a new namespace.
#include <arpa/inet.h>

#include <algorithm>

#include "fleet/text.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "os/linux_host.hpp"
#include "os/wait.hpp"

using namespace hover;

int main() {
  const auto network = lab::NetNamespace::create();
  const lab::NetNamespace::Visit visit(network);
  network.ip("link set lo up\n");
  const Service service{.ipv4 = *parse_address("127.0.0.1"), .ports = {5222}};
  sockaddr_in server{.sin_family = AF_INET, .sin_port = htons(5222), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const Fd listener(socket(AF_INET, SOCK_STREAM, 0));
  checked(bind(listener.get(), reinterpret_cast<sockaddr*>(&server), sizeof server), "bind");
  checked(listen(listener.get(), 16), "listen");
  std::vector<Fd> ends;
  while (ends.size() < 10'000) {
    const int phone = ends.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    checked(connect(phone, reinterpret_cast<sockaddr*>(&server), sizeof server), "connect");
    ends.emplace_back(accept(listener.get(), nullptr, nullptr));
  }

  const TunQueue unused("unused", TunQueue::Lifetime::process);
  LinuxHost host(service, unused);
  for (int round = 0; round < 5; ++round) {
    const Instant start = now();
    const std::vector<Flow> flows = host.open_sockets();
    const Instant dumped = now();
    const auto open =
        std::ranges::count(flows, SocketState::open, [&](const Flow& flow) { return host.socket_state(flow); });
    fmt::print("dump of {} sockets: {} us; one question: {} ns\n", flows.size(), (dumped - start) / 1us,
               (now() - dumped) / 1ns / open);
  }
}
