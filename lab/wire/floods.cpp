#include "lab/wire/floods.hpp"

#include <fcntl.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <iostream>
#include <map>
#include <thread>

#include "lab/check/record_file.hpp"
#include "lab/wire/flood.hpp"
#include "os/net/host_facts.hpp"
#include "os/sockets/socket.hpp"
#include "os/sockets/udp.hpp"
#include "packet/tunnel.hpp"

namespace hover::lab {
namespace {

// A lab that is short of CPU must send less flood, and say so, before it starves its own clients and servers.
constexpr int niceness = 10;
constexpr uint32_t fakes_per_turn = 512;

// Sends fakes in runs of one size, each as one datagram that the kernel cuts up only before the balancer's device.
class FakeSender {
 public:
  explicit FakeSender(uint32_t router) {
    const sockaddr_in source = socket_address(Ipv4{router}, 0);
    for (Fd& port : ports_) {
      port = Fd(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
      set_option(port.get(), IPPROTO_IP, IP_TRANSPARENT, 1, "make a socket transparent");
      // A send waits while the last ones are queued, so that fakes never fill the lab's queue before a balancer.
      set_option(port.get(), SOL_SOCKET, SO_SNDBUF, 1);
      checked(bind(port.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source), "bind a router's address");
    }
  }

  void add(uint32_t balancer, ByteView fake) {
    const Shape shape{balancer, static_cast<int>(fake.size())};
    Bytes& run = runs_[shape];
    run.insert(run.end(), fake.begin(), fake.end());
    if (run.size() == longest_run * fake.size() || run.size() + fake.size() > most_bytes) send(shape, run);
  }

  void flush() {
    for (auto& [shape, run] : runs_) {
      if (!run.empty()) send(shape, run);
    }
  }

 private:
  using Shape = std::pair<uint32_t, int>;  // The balancer, and each packet's size.
  static constexpr size_t longest_run = 64;
  static constexpr size_t most_bytes = 65'000;

  void send(Shape shape, Bytes& run) {
    const Fd& port = ports_[sends_++ % ports_.size()];
    const sockaddr_in to = socket_address(Ipv4{shape.first}, data_port);
    set_option(port.get(), IPPROTO_UDP, UDP_SEGMENT, shape.second);
    const ssize_t sent =
        sendto(port.get(), run.data(), run.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
    // A cut refuses with the first, and a crashed host's missing route with the second.
    if (sent < 0 && errno != EPERM && errno != EINVAL) fail("send fakes, which takes Linux 6.11");
    run.clear();
  }

  std::array<Fd, 8> ports_;  // The balancer's threads share the load by these.
  std::map<Shape, Bytes> runs_;
  size_t sends_ = 0;
};

// It blocks, so that an order wakes one thread only.
UdpSocket open_orders(const Plan& plan) {
  checked(setns(operator_space_fd, CLONE_NEWNET), "enter the operator's namespace");
  UdpSocket orders(Ipv4{address_of({NodeKind::operator_host, plan.machine})}, fake_orders_port);
  checked(fcntl(orders.fd(), F_SETFL, 0), "make a socket block");
  return orders;
}

// Until the socket is shut down. Returns how many fakes it sent.
int64_t fill_orders(const RoleSetup& role, const UdpSocket& orders, int router) {
  ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()), niceness);
  FakeSender sender(address_of({NodeKind::router, router}));
  int64_t sent = 0;
  for (FakeOrder order; recv(orders.fd(), &order, sizeof order, 0) != 0; sender.flush()) {
    uint32_t made = 0;
    do {
      if (micros(role.clock.now()) - order.at > longest_fake_delay) order.count = 0;
      made += order.count;
      for (Random random(order.seed, 0); order.count > 0; --order.count) {
        sender.add(order.balancer, build_flood_packet(order.kind, random, order.service));
      }
    } while (made < fakes_per_turn && recv(orders.fd(), &order, sizeof order, MSG_DONTWAIT) > 0);
    sent += made;
  }
  return sent;
}

}  // namespace

int run_floods(const RoleSetup& role) {
  const UdpSocket orders = std::async(std::launch::async, open_orders, role.plan).get();
  std::vector<std::future<int64_t>> workers;
  for (int worker = 0; worker < std::clamp<int>(usable_cores(), 2, 12); ++worker) {
    workers.push_back(std::async(std::launch::async, fill_orders, role, std::cref(orders), worker % role.plan.routers));
  }
  std::cout << "ready\n" << std::flush;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());

  shutdown(orders.fd(), SHUT_RD);
  int64_t sent = 0;
  for (auto& worker : workers) sent += worker.get();
  RecordWriter<RouterTally>(role.folder.records())
      .write({.at = micros(role.clock.now()), .flood_flows = static_cast<int32_t>(sent)});
  return 0;
}

}  // namespace hover::lab
