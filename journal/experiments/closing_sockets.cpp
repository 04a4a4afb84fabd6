// How fast sockets can be aborted, by the size of a netlink batch and the number of threads.
// It works on loopback in a network namespace of its own, so each abort also resets a client's socket.
#include <fmt/format.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <thread>

#include "fleet/base/text.hpp"
#include "os/net/tcp_sockets.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr size_t connections = 9000;
constexpr uint32_t server = 0x7f000002;

void enter_own_network() {
  checked(unshare(CLONE_NEWNET), "make a network namespace");
  ifreq loopback{.ifr_ifrn = {"lo"}};
  loopback.ifr_flags = IFF_UP;
  checked(ioctl(Fd(socket(AF_INET, SOCK_DGRAM, 0)).get(), SIOCSIFFLAGS, &loopback), "bring up loopback");
  const rlimit files{2 * connections + 100, 2 * connections + 100};
  checked(setrlimit(RLIMIT_NOFILE, &files), "set the limit on files");
}

std::vector<Fd> connect_all() {
  const sockaddr_in address{AF_INET, htons(443), {htonl(server)}};
  const auto* name = reinterpret_cast<const sockaddr*>(&address);
  const Fd listener(socket(AF_INET, SOCK_STREAM, 0));
  checked(bind(listener.get(), name, sizeof address), "bind");
  checked(listen(listener.get(), 16), "listen");
  std::vector<Fd> ends;
  while (ends.size() < 2 * connections) {
    checked(connect(ends.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get(), name, sizeof address), "connect");
    ends.emplace_back(checked(accept(listener.get(), nullptr, nullptr), "accept"));
  }
  return ends;
}

void measure(size_t batch, size_t threads) {
  const Service service{.ipv4 = parse_address("127.0.0.2").value()};
  const std::vector<Fd> ends = connect_all();
  const SocketDump socket_dump = TcpSockets().list(service);
  const std::span<const SocketEntry> all = socket_dump.all();
  const Instant began = now();
  std::vector<std::jthread> crew(threads);
  for (size_t thread = 0; thread < threads; ++thread) {
    crew[thread] = std::jthread([&, thread] {
      TcpSockets kernel;
      for (size_t at = thread * batch; at < all.size(); at += threads * batch)
        kernel.destroy(service, all.subspan(at, std::min(batch, all.size() - at)), Instant::max());
    });
  }
  crew.clear();
  fmt::print("batches of {:2}, {} threads: {} a second\n", batch, threads, all.size() * 1s / (now() - began));
}

}  // namespace
}  // namespace hover

int main() try {
  hover::enter_own_network();
  for (const size_t threads : {1, 2, 3}) {
    for (const size_t batch : {1, 32}) hover::measure(batch, threads);
  }
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}
