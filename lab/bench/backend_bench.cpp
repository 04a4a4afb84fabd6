#include "lab/bench/backend_bench.hpp"

#include <absl/cleanup/cleanup.h>
#include <linux/if_packet.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "bpf/frame.hpp"
#include "daemon/gate/host/preflight.hpp"
#include "embedded/echo_client_bpf.hpp"
#include "fleet/base/build_packet.hpp"
#include "fleet/base/text.hpp"
#include "lab/bench/contender.hpp"
#include "lab/bench/echo_client.hpp"
#include "lab/bench/running_gate.hpp"
#include "lab/fleet/steady_time.hpp"
#include "os/net/routing.hpp"
#include "os/net/traffic_control.hpp"
#include "os/sockets/socket.hpp"

namespace hover::lab {
namespace {

using namespace site;

constexpr int clients_at_once = 64;
constexpr size_t clients_hanging_up = clients_at_once / 2;
constexpr uint8_t message_byte = 'm';

ClientFrame frame_of(Segment segment, bool tunnelled) {
  segment.source = Address::of({});
  segment.destination = Address::of(service);
  segment.destination_port = port;
  segment.window = 64'240;
  segment.timestamp = {.value = 1000};
  const Bytes packet = build_segment(segment);

  constexpr uint32_t echo_in_packet = 20 + 20 + 8;
  ClientFrame frame{.bytes = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, ethertype_ipv4 >> 8}};
  frame.packet_at = ethernet_size + (tunnelled ? tunnel_overhead : 0);
  frame.echo_at = frame.packet_at + echo_in_packet;
  frame.size = frame.packet_at + packet.size();
  if (tunnelled) {
    write_outer_headers(frame.bytes + ethernet_size, balancer, backend, {}, label_size + packet.size());
    write_label(frame.bytes + ethernet_size + outer_size, {}, true);
  }
  std::ranges::copy(packet, frame.bytes + frame.packet_at);
  return frame;
}

void set_up_host(const NetNamespace& network, BackendWork work, bool gated) {
  network.set("ipv6/conf/default/disable_ipv6", "1");
  network.set("ipv4/tcp_syncookies", work == BackendWork::fake_syn ? "2" : "1");  // As it comes to be in a flood.
  network.ip("link add eth0 type veth peer name nowhere\nlink set nowhere up\n");
  set_up_backend(network, "eth0", gated);
}

// Until the listener is shut down. Returns how many clients were wrong. It takes others while one hangs up, or else it
// would time a gate's delay and not its cost.
uint64_t serve(const Fd& listener) {
  const Bytes expected(ClientScript::message_size, message_byte);
  Bytes message(expected.size());
  uint64_t wrong = 0;
  std::deque<Fd> answered;
  const auto close_all_but = [&](size_t kept) {
    for (; answered.size() > kept; answered.pop_front())
      wrong += read(answered.front().get(), message.data(), 1) == 0 ? 0 : 1;
  };
  while (Fd client{accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
    const ssize_t size = read(client.get(), message.data(), message.size());
    if (size == 0) continue;  // A gate's own call, to see whether the server accepts.
    wrong += size == std::ssize(expected) && message == expected && write(client.get(), message.data(), size) == size
                 ? 0
                 : 1;
    answered.push_back(std::move(client));
    close_all_but(clients_hanging_up);
  }
  close_all_but(0);
  return wrong;
}

void start_clients() {
  const Fd raw(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a packet socket"));
  const sockaddr_ll device{.sll_family = AF_PACKET,
                           .sll_protocol = htons(ClientScript::starter_ethertype),
                           .sll_ifindex = static_cast<int>(device_index("eth0")),
                           .sll_halen = 6};
  const std::array<uint8_t, 64> nothing{};
  for (int i = 0; i < clients_at_once; ++i) {
    // The program takes the frame, which the kernel reports as a failure.
    sendto(raw.get(), nothing.data(), nothing.size(), 0, reinterpret_cast<const sockaddr*>(&device), sizeof device);
  }
}

// The calling thread is on the backend's core, and so is all that it starts.
double time_on_this_cpu(BackendWork work, const std::filesystem::path& hover, Duration time) {
  const bool gated = !hover.empty();
  const NetNamespace network = NetNamespace::create();
  const NetNamespace::Visit visit(network);
  set_up_host(network, work, gated);

  BpfObject clients(embedded::echo_client_bpf());
  clients.set_value_size("script_map", sizeof(ClientScript));
  clients.load();
  const Mapping memory(clients.map_fd("script_map"), sizeof(ClientScript));
  auto& script = *reinterpret_cast<ClientScript*>(memory.bytes().data());
  script = {
      {frame_of({.flags = tcp::syn, .options = {2, 4, 0x05, 0xb4, 4, 2, 1, 1, 1, 3, 3, 8}}, gated), frame_of({}, gated),
       frame_of({.flags = tcp::ack | tcp::psh, .payload = Bytes(ClientScript::message_size, message_byte)}, gated),
       frame_of({.flags = tcp::ack | tcp::fin}, gated)},
      work == BackendWork::fake_syn};
  attach_filter({device_index("eth0"), Side::egress, gate_filter_priority + 1}, clients.program_fd("play_clients"));

  const Fd listener = listen_for_clients();
  auto server = std::async(std::launch::async, serve, std::cref(listener));
  const absl::Cleanup stop = [&] { shutdown(listener.get(), SHUT_RDWR); };
  std::optional<RunningGate> gate;
  if (gated) gate.emplace(hover, "eth0").await_accepting();

  const auto finished = [&] { return std::atomic_ref(script.finished).load(); };
  // The clients must stop within a second. Then the gate begins to repeat SYN-ACKs, and each of its sends would do
  // milliseconds of the clients' work. On a shared core it would fall so far behind that it took no connections.
  const auto timed_from = std::chrono::steady_clock::now() + time / 2;
  script.timed_from_ns = timed_from.time_since_epoch() / 1ns;
  script.stops_at_ns = script.timed_from_ns + time / 1ns;
  start_clients();
  std::this_thread::sleep_until(timed_from + time + 20ms);  // The program's clock is coarse.
  const auto await_all_but = [&](size_t some) {
    for (int waits = 0; waits < 500 && finished() + some < script.started; ++waits) std::this_thread::sleep_for(10ms);
  };
  await_all_but(clients_hanging_up);
  shutdown(listener.get(), SHUT_RDWR);
  await_all_but(0);
  const double rate = static_cast<double>(script.finished_in_time) / to_seconds(time);
  if (const uint64_t wrong = script.wrong + server.get(); wrong != 0 || finished() < script.started || rate == 0) {
    throw Error("of {} phones, {} were answered, and {} answers were wrong", script.started, finished(), wrong);
  }
  return 1e9 / rate;
}

}  // namespace

double time_backend(BackendWork work, const std::filesystem::path& hover, unsigned cpu, Duration time) {
  return std::async(std::launch::async,
                    [&] {
                      pin_to_cpu(cpu);
                      return time_on_this_cpu(work, hover, time);
                    })
      .get();
}

}  // namespace hover::lab
