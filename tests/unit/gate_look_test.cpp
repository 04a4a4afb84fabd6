// The gate's process asks its programs about many sockets in one system call.
#include "daemon/gate/host/linux_host.hpp"
#include "unit/kernel_bench.hpp"

namespace hover::testing {
namespace {

TEST(GateLook, EachOfManySocketsGetsItsOwnAnswer) {
  KernelBench bench;
  bench.begin();
  std::vector<SocketName> names;
  std::vector<std::pair<SocketState, uint32_t>> expected;
  for (uint32_t number = 1; number <= 50; ++number) {
    Client client(bench, number);
    const bool connects = number % 3 != 0;
    if (connects) client.connect();
    names.push_back({test_service.address_for(client.flow), client.flow});
    expected.emplace_back(connects ? SocketState::open : SocketState::none, connects ? client.server_seq : 0);
  }

  LinuxHost host(bench.programs, bench.host_setup());
  const unsigned device = device_index(KernelBench::device);
  constexpr unsigned vanished = 9999;
  for (const auto& devices : std::vector<std::vector<unsigned>>{{vanished}, {loopback_index, device}, {device}}) {
    bench.programs.look_through(devices);
    std::vector<std::pair<SocketState, uint32_t>> found;
    for (const SocketView& socket : host.sockets(names)) found.emplace_back(socket.state, socket.send_next);
    EXPECT_EQ(found, expected);
  }
}

}  // namespace
}  // namespace hover::testing
