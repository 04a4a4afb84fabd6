#include "unit/kernel_bench.hpp"

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_ether.h>
#include <linux/if_tun.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <latch>
#include <thread>

#include "bpf/frame.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "os/net/routing.hpp"
#include "os/sockets/socket.hpp"
#include "os/wait.hpp"

namespace hover::testing {
namespace {

constexpr std::array<uint8_t, 6> own_mac = {2, 0, 0, 0, 0, 1};

// Loading takes longer than any test.
GatePrograms& loaded_programs() {
  static GatePrograms programs(0, {});
  return programs;
}

void stay_on(int core) {
  cpu_set_t one{};
  CPU_SET(core, &one);
  checked(sched_setaffinity(0, sizeof one, &one), "stay on one core");
}

Fd open_tap(const std::string& name) {
  Fd tap(checked(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun"));
  const Fd any(checked(::socket(AF_INET, SOCK_DGRAM, 0), "open a socket"));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI;
  checked(ioctl(tap.get(), TUNSETIFF, &request), "make a TAP device");
  request.ifr_flags = IFF_NOARP;
  checked(ioctl(any.get(), SIOCSIFFLAGS, &request), "turn off ARP");
  request.ifr_hwaddr = {.sa_family = 1};  // Ethernet.
  std::ranges::copy(own_mac, request.ifr_hwaddr.sa_data);
  checked(ioctl(any.get(), SIOCSIFHWADDR, &request), "set the device's address");
  return tap;
}

// With no port, the socket is connected to itself.
Fd connect_to_loopback(int type, uint16_t port = 0) {
  Fd fd(checked(::socket(AF_INET, type, 0), "open a socket"));
  sockaddr_in name = socket_address({INADDR_LOOPBACK}, port);
  auto* any_name = reinterpret_cast<sockaddr*>(&name);
  socklen_t size = sizeof name;
  if (port == 0) {
    checked(bind(fd.get(), any_name, size), "bind");
    checked(getsockname(fd.get(), any_name, &size), "read a socket's port");
  }
  checked(connect(fd.get(), any_name, size), "connect");
  return fd;
}

}  // namespace

KernelBench::Isolation::Isolation()
    : outside_(checked(open("/proc/thread-self/ns/net", O_RDONLY), "find this namespace")) {
  checked(unshare(CLONE_NEWNET), "make a network namespace, which takes root");
  sched_getaffinity(0, sizeof cores_, &cores_);
  stay_on(sched_getcpu());
}

KernelBench::Isolation::~Isolation() {
  sched_setaffinity(0, sizeof cores_, &cores_);
  setns(outside_.get(), CLONE_NEWNET);
}

void KernelBench::Isolation::move_to_core(int index) const {
  int core = 0;
  for (int left = index % CPU_COUNT(&cores_); !CPU_ISSET(core, &cores_) || left-- > 0;) ++core;
  stay_on(core);
}

KernelBench::KernelBench()
    : programs(loaded_programs()),
      tap_(open_tap(device)),
      options_{.fleet = {.service = test_service}, .address = self, .interface = device} {
  DeviceRouting("lo").bring_up(65'536, 1000);
  for (const char* scope : {"all", device}) set_sysctl(fmt::format("net/ipv4/conf/{}/rp_filter", scope), 0);
  DeviceRouting routing(device);
  routing.bring_up(1500, 1000);
  routing.add_address(Address::of(self));
  for (const Address& peer :
       {Address::of(balancer), Address::of(router), Call(0).flow.client, Call(1).flow.client,
        probe_flow(true, 0).client, probe_flow(false, 0).client, test_service.ipv4, test_service.ipv6}) {
    routing.capture_to(peer);
  }
  begin();
  const int living = programs.object().map_fd(GatePrograms::living_map);
  for (const uint64_t hash : list_keys(living)) erase_key(living, hash);
  programs.local().has_no_syn_limit.set(false);
  std::memset(static_cast<void*>(&programs.local().segment_limits), 0, sizeof(SegmentLimits));
  if (const std::string fault = host_setup_.mend(host_setup_.plan()).fault; !fault.empty()) throw Error("{}", fault);
}

uint64_t KernelBench::clock_ms() { return std::chrono::steady_clock::now().time_since_epoch() / 1ms; }

// Each of a packet's steps queues the next behind what is there already. The core's queue is the whole host's, so a
// datagram can be lost.
void KernelBench::settle() {
  constexpr int most_steps = 9;  // Three to end a remnant, and six for a splice.
  const Fd barrier = connect_to_loopback(SOCK_DGRAM);
  for (int step = 0; step <= most_steps; ++step) {
    char byte = 0;
    checked(send(barrier.get(), &byte, 1, 0), "send on loopback");
    if (wait_readable({barrier.get()}, 1s) != 0) checked(recv(barrier.get(), &byte, 1, 0), "receive on loopback");
  }
}

size_t KernelBench::accept_all() {
  for (size_t count = 0;; ++count) {
    sockaddr_in6 name{};
    socklen_t size = sizeof name;
    Fd fd(queued_ ? -1 : accept4(listener_.get(), reinterpret_cast<sockaddr*>(&name), &size, SOCK_NONBLOCK));
    if (!fd) return count;
    set_option(fd.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    // Closing aborts it. One that lingered would go on using the programs that the next bench has.
    set_option(fd.get(), SOL_SOCKET, SO_LINGER, linger{1, 0});
    const Flow flow{Address::from_ipv6(name.sin6_addr.s6_addr), ntohs(name.sin6_port), test_service.ports[0]};
    accepted_[flow] = {std::move(fd)};
  }
}

void KernelBench::write_frame(const Bytes& packet) const {
  Bytes frame = in_ethernet(packet);
  std::ranges::copy(own_mac, frame.begin());
  checked(::write(tap_.get(), frame.data(), frame.size()), "write to the TAP device");
}

size_t KernelBench::inject(const Bytes& packet) {
  write_frame(packet);
  settle();
  return accept_all();
}

size_t KernelBench::inject_on_many_cores(const Bytes& packet, const std::function<void()>& meanwhile) {
  constexpr int others = 3;
  std::latch ready(others + 1);
  std::vector<std::jthread> threads;
  threads.reserve(others);
  for (int other = 1; other <= others; ++other) {
    threads.emplace_back([&, core = sched_getcpu() + other] {
      isolation_.move_to_core(core);
      ready.arrive_and_wait();
      for (int copy = 0; copy < 20; ++copy) write_frame(packet);
      settle();
    });
  }
  ready.arrive_and_wait();
  meanwhile();
  threads.clear();
  return accept_all();
}

Fate KernelBench::take_in(Ipv4 source, Bytes& datagram) {
  const GateCounts before = programs.counts();
  const size_t connections = inject(in_udp(source, self, datagram));
  const GateCounts after = programs.counts();
  for (uint32_t reason = 0; reason < drop_kinds; ++reason) {
    if (after.drops.by_reason[reason] != before.drops.by_reason[reason]) return dropped(static_cast<Drop>(reason));
  }
  if (connections != 0) return opened;
  if (after.answered != before.answered) return answered;
  if (after.resets != before.resets) return reset;
  if (after.bounced == before.bounced) return after.delivered != before.delivered ? delivered : dropped(Drop::none);

  sent_ = take_sent();
  const auto bounce = std::ranges::find_if(sent_, [&](const Bytes& ip) { return is_tunnelled(ip.data(), source); });
  if (bounce == sent_.end()) return dropped(Drop::send_failed);
  datagram.assign(bounce->begin() + outer_size, bounce->end());
  sent_.erase(bounce);
  return bounced;
}

std::vector<Bytes> KernelBench::take_sent() {
  std::array<uint8_t, 2000> frame{};
  for (ssize_t size = 0; (size = read(tap_.get(), frame.data(), frame.size())) > 0;) {
    const uint8_t* ip = &frame[ethernet_size];
    const bool finds_neighbours = ip[0] >> 4 == 6 && ip[24] == 0xff;
    if (!finds_neighbours) sent_.emplace_back(frame.begin() + ethernet_size, frame.begin() + size);
  }
  return std::exchange(sent_, {});
}

void KernelBench::set_listener(Listener listener) {
  listener_ = {};
  queued_ = {};
  if (listener == Listener::none) return;
  listener_ = Fd(checked(::socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK, 0), "open a listener"));
  set_option(listener_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in6 name{.sin6_family = AF_INET6, .sin6_port = htons(test_service.ports[0])};
  checked(bind(listener_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "bind");
  checked(listen(listener_.get(), listener == Listener::full ? 0 : 100), "listen");
  if (listener != Listener::full) return;
  queued_ = connect_to_loopback(SOCK_STREAM, test_service.ports[0]);
  settle();
}

void KernelBench::set_options(const HostOptions& options) {
  set_sysctl("net/ipv4/tcp_timestamps", options.timestamps ? 1 : 0);
  set_sysctl("net/ipv4/tcp_sack", options.sack ? 1 : 0);
  set_sysctl("net/ipv4/tcp_window_scaling", options.window_scaling ? 1 : 0);
  set_sysctl("net/ipv4/tcp_ecn", options.ecn ? 2 : 0);
  set_sysctl("net/ipv4/tcp_reflect_tos", options.reflects_traffic_class ? 1 : 0);
  tables().host = read_host_options();
}

void KernelBench::hold_packet_sockets(bool on) {
  packet_sockets_.clear();
  if (!on) return;
  for (const uint16_t protocol : {ETH_P_IP, ETH_P_IPV6})
    packet_sockets_.emplace_back(checked(::socket(AF_PACKET, SOCK_DGRAM, htons(protocol)), "open a packet socket"));
}

void KernelBench::follow_rfc_1337(bool on) { set_sysctl("net/ipv4/tcp_rfc1337", on ? 1 : 0); }

std::string KernelBench::received(const Flow& flow) {
  auto& [fd, text] = accepted_.at(flow);
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(fd.get(), buffer.data(), buffer.size())) > 0;) text.append(buffer.data(), size);
  return text;
}

void KernelBench::write(const Flow& flow, std::string_view text) {
  EXPECT_EQ(send(server_fd(flow), text.data(), text.size(), MSG_NOSIGNAL), text.size());
}

void KernelBench::finish(const Flow& flow) { checked(shutdown(server_fd(flow), SHUT_WR), "send a FIN"); }

void KernelBench::abort(const Flow& flow) { accepted_.erase(flow); }

void KernelBench::vanish(const Flow& flow) {
  take_away(flow);
  erase_key(programs.object().map_fd(GatePrograms::living_map), hash_flow(tables().key, flow).bits);
}

void KernelBench::take_away(const Flow& flow) {
  set_option(server_fd(flow), IPPROTO_TCP, TCP_REPAIR, 1);
  accepted_.erase(flow);
}

}  // namespace hover::testing
