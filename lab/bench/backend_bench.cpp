#include "lab/bench/backend_bench.hpp"

#include <absl/cleanup/cleanup.h>
#include <linux/if_packet.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <future>

#include "daemon/bpf_frame.hpp"
#include "daemon/config.hpp"
#include "daemon/gate/preflight.hpp"
#include "daemon/node_loop.hpp"
#include "embedded/echo_phone_bpf.hpp"
#include "fleet/build_packet.hpp"
#include "fleet/set_exchange.hpp"
#include "fleet/text.hpp"
#include "lab/bench/contender.hpp"
#include "lab/bench/echo_phone.hpp"
#include "lab/bench/rate.hpp"
#include "lab/fleet/child.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "os/routing.hpp"
#include "os/socket.hpp"
#include "os/traffic_control.hpp"

namespace hover::lab {
namespace {

constexpr Ipv4 backend{0x0a02'0001};
constexpr Ipv4 balancer{0x0a02'0002};
constexpr Ipv4 service{0xc000'020a};
constexpr uint16_t port = 5222;
constexpr int phones_at_once = 64;
constexpr uint8_t message_byte = 'm';

PhoneFrame frame_of(Segment segment, bool tunnelled) {
  segment.source = Address::of({});
  segment.destination = Address::of(service);
  segment.destination_port = port;
  segment.window = 64'240;
  segment.timestamp = {.value = 1000};
  const Bytes packet = build_segment(segment);

  constexpr uint32_t echo_in_packet = 20 + 20 + 8;
  PhoneFrame frame{.bytes = {2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2, ethertype_ipv4 >> 8}};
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

// A gate, and as much of a balancer as it needs to take connections.
class RunningGate {
 public:
  explicit RunningGate(const std::filesystem::path& hover)
      : folder_(std::filesystem::temp_directory_path() / fmt::format("hover-bench-{:x}", random_seed())),
        keys_(make_fleet(hover)),
        channel_(balancer, keys_.control, random_seed()),
        exchange_(channel_, keys_.set),
        gate_(start_logged({{hover, "gate", "--config", config(), "--address", to_string(backend), "--interface",
                             "eth0", "--state-dir", folder_ / "gate", "--threads", "1"}},
                           folder_ / "log")) {
    exchange_.adopt(sign_set({.counter = 1, .backends = {{.address = backend, .changed_at = 1}}},
                             load_signing_keys(KeyFolder(config())).front()));
  }
  RunningGate(const RunningGate&) = delete;

  ~RunningGate() {
    gate_.signal(SIGKILL);
    gate_.wait();
    std::filesystem::remove_all(folder_);
  }

  void await_accepting() {
    ControlPort control(balancer);
    for (uint32_t serial = 1; !accepting_; ++serial) {
      if (gate_.poll() || serial > 1000) throw Error("the gate takes no connections: {}", tail_of(folder_ / "log"));
      Poll poll = poll_for(*exchange_.set(), exchange_.set()->set.backends.front());
      poll.serial = serial;
      channel_.send(backend, poll);
      control.send(channel_.take_outgoing());
      std::this_thread::sleep_for(20ms);
      control.receive(*this);
    }
  }

  void handle_message(Ipv4 source, ByteView datagram, Instant /*now*/) {
    const auto received = channel_.receive(source, datagram);
    if (!received) return;
    if (const auto* request = std::get_if<SetRequest>(&received->message)) exchange_.serve(*received, *request);
    if (const auto* answer = std::get_if<PollAnswer>(&received->message)) accepting_ = answer->status.accepting;
  }

 private:
  [[nodiscard]] std::filesystem::path config() const { return folder_ / "fleet.toml"; }

  [[nodiscard]] NodeKeys make_fleet(const std::filesystem::path& hover) const {
    run_tool({hover, "init", "--dir", folder_, "--ipv4", to_string(service), "--ports", std::to_string(port),
              "--controllers", "10.2.0.3", "--balancers", to_string(balancer)});
    return load_node_keys(KeyFolder(config()));
  }

  std::filesystem::path folder_;
  NodeKeys keys_;
  Channel channel_;
  SetExchange exchange_;
  Child gate_;
  bool accepting_ = false;
};

void set_up_host(const NetNamespace& network, BackendWork work, bool gated) {
  network.set("ipv6/conf/default/disable_ipv6", "1");
  network.set("ipv4/conf/all/rp_filter", "2");
  network.set("ipv4/conf/all/accept_local", "1");  // The balancer's address is on this host too.
  network.set("ipv4/tcp_syncookies", work == BackendWork::fake_syn ? "2" : "1");  // As it comes to be in a flood.
  network.ip(fmt::format(
      "link add eth0 address 02:00:00:00:00:01 type veth peer name nowhere\nlink set nowhere up\nlink set eth0 up\n"
      "link set lo up\naddress add {}/24 dev eth0\naddress add {}/32 dev lo\n"
      "neighbour add 10.2.0.254 lladdr 02:00:00:00:00:02 dev eth0\nroute add default via 10.2.0.254\n",
      backend, balancer));
  if (!gated) network.ip(fmt::format("address add {}/32 dev lo\n", service));
}

Fd listen_for_phones() {
  Fd listener(checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a TCP socket"));
  const sockaddr_in any = socket_address({}, port);
  checked(bind(listener.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind the server");
  checked(listen(listener.get(), 4 * phones_at_once), "listen");
  set_option(listener.get(), SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 5});
  return listener;
}

// Until the listener is shut down. Returns how many messages were wrong.
uint64_t serve(const Fd& listener) {
  const Bytes expected(PhoneScript::message_size, message_byte);
  Bytes message(expected.size());
  uint64_t wrong = 0;
  while (const Fd phone{accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)}) {
    const ssize_t size = read(phone.get(), message.data(), message.size());
    if (size == 0) continue;  // A gate's own call, to see whether the server accepts.
    const bool right = size == std::ssize(expected) && message == expected &&
                       write(phone.get(), message.data(), size) == size && read(phone.get(), message.data(), 1) == 0;
    wrong += right ? 0 : 1;
  }
  return wrong;
}

void start_phones() {
  const Fd raw(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a packet socket"));
  const sockaddr_ll device{.sll_family = AF_PACKET,
                           .sll_protocol = htons(PhoneScript::starter_ethertype),
                           .sll_ifindex = static_cast<int>(device_index("eth0")),
                           .sll_halen = 6};
  const std::array<uint8_t, 64> nothing{};
  for (int i = 0; i < phones_at_once; ++i) {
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

  BpfObject phones(embedded::echo_phone_bpf());
  phones.set_value_size("script_map", sizeof(PhoneScript));
  phones.load();
  const Mapping memory(phones.map_fd("script_map"), sizeof(PhoneScript));
  auto& script = *reinterpret_cast<PhoneScript*>(memory.bytes().data());
  script = {
      {frame_of({.flags = tcp::syn, .options = {2, 4, 0x05, 0xb4, 4, 2, 1, 1, 1, 3, 3, 8}}, gated), frame_of({}, gated),
       frame_of({.flags = tcp::ack | tcp::psh, .payload = Bytes(PhoneScript::message_size, message_byte)}, gated),
       frame_of({.flags = tcp::ack | tcp::fin}, gated)},
      1,
      work == BackendWork::fake_syn};
  attach_filter({device_index("eth0"), Side::egress, gate_filter_priority + 1}, phones.program_fd("play_phones"));

  const Fd listener = listen_for_phones();
  auto server = std::async(std::launch::async, serve, std::cref(listener));
  const absl::Cleanup stop = [&] {
    std::atomic_ref(script.running) = 0;
    shutdown(listener.get(), SHUT_RDWR);
  };
  std::optional<RunningGate> gate;
  if (gated) gate.emplace(hover).await_accepting();

  const auto finished = [&] { return std::atomic_ref(script.finished).load(); };
  start_phones();
  const double rate = rate_of(finished, time);
  std::atomic_ref(script.running) = 0;
  for (int waits = 0; waits < 100 && finished() < script.started; ++waits) std::this_thread::sleep_for(10ms);
  shutdown(listener.get(), SHUT_RDWR);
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
