#include "lab/bench/upload_bench.hpp"

#include <absl/cleanup/cleanup.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "embedded/upload_wire_bpf.hpp"
#include "fleet/base/text.hpp"
#include "lab/bench/contender.hpp"
#include "lab/bench/cpu_clocks.hpp"
#include "lab/bench/running_gate.hpp"
#include "lab/bench/upload_wire.hpp"
#include "lab/fleet/steady_time.hpp"
#include "os/net/routing.hpp"
#include "os/net/xdp.hpp"
#include "os/sockets/socket.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

using namespace site;

constexpr size_t chunk = 1 << 17;
constexpr size_t period = 65'521;  // A prime, so that no misplaced segment fits.

const uint8_t* upload_from(uint64_t offset) {
  static const Bytes bytes = [] {
    Bytes all(period + chunk);
    for (size_t at = 0; at < all.size(); ++at) all[at] = remix(at % period);
    return all;
  }();
  return &bytes[offset % period];
}

// Three hosts in a row. The devices' names are the machine's only, so that their threads can be found.
class Path {
 public:
  Path(bool gated, unsigned backend_cpu, unsigned client_cpu, unsigned wire_cpu) {
    const std::string name = fmt::format("u{:x}", random_seed() >> 32);
    const std::string clients_side = name + "p";
    const std::string backends_side = name + "b";
    device = name + "e";
    for (const NetNamespace* host : {&client, &wire_, &server}) host->set("ipv6/conf/default/disable_ipv6", "1");
    wire_.ip(fmt::format("link add {} up type veth peer name {} netns {}\n", clients_side, name, client.path()) +
             fmt::format("link add {} up type veth peer name {} netns {}\n", backends_side, device, server.path()));
    client.ip(fmt::format(
        "link set {0} address {1} up\naddress add 100.64.0.1/24 dev {0}\nneighbour add 100.64.0.2 lladdr {1} dev {0}\n"
        "route add default via 100.64.0.2\n",
        name, link_address));
    set_up_backend(server, device, gated);

    const auto take_frames = [](const NetNamespace& host, const std::string& its_device, unsigned cpu) {
      const NetNamespace::Visit visit(host);
      run_tool({"ethtool", "-K", its_device, "tx", "off", "gro", "on"});  // XDP loses an unfinished checksum.
      return poll_on(its_device, cpu);
    };
    take_frames(client, name, client_cpu);
    backend_poller = take_frames(server, device, backend_cpu);

    const NetNamespace::Visit visit(wire_);
    const UploadWire constants{device_index(clients_side), device_index(backends_side), gated ? balancer.value : 0,
                               backend.value};
    program_.set_constants({reinterpret_cast<const uint8_t*>(&constants), sizeof constants});
    program_.load();
    for (const std::string& side : {clients_side, backends_side}) {
      attach_native_xdp(device_index(side), program_.program_fd("carry"));
      poll_on(side, wire_cpu);
    }
  }

  NetNamespace client = NetNamespace::create();
  NetNamespace server = NetNamespace::create();
  std::string device;  // The backend's.
  pid_t backend_poller = 0;

 private:
  NetNamespace wire_ = NetNamespace::create();
  BpfObject program_{embedded::upload_wire_bpf()};
};

// Returns how many bytes it sent.
uint64_t upload(const NetNamespace& network, unsigned cpu, const std::atomic<bool>& running) {
  pin_to_cpu(cpu);
  const NetNamespace::Visit visit(network);
  const Fd client(checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a TCP socket"));
  set_option(client.get(), SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = 5});
  set_option(client.get(), IPPROTO_TCP, TCP_CONGESTION, "reno");  // It does not pace, and every kernel has it.
  const sockaddr_in name = socket_address(service, port);
  checked(connect(client.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "call the server");
  uint64_t sent = 0;
  while (running) sent += checked(send(client.get(), upload_from(sent), chunk, MSG_NOSIGNAL), "upload");
  return sent;
}

void take_upload(const Fd& listener, std::atomic<uint64_t>& received, std::atomic<clockid_t>& own_clock) {
  clockid_t clock = 0;
  pthread_getcpuclockid(pthread_self(), &clock);
  own_clock = clock;
  Bytes bytes(chunk);
  while (received == 0) {  // A gate's own call, to see whether the server accepts, is empty.
    const Fd client(checked(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept the upload"));
    while (const size_t size = checked(read(client.get(), bytes.data(), chunk), "read the upload")) {
      if (std::memcmp(bytes.data(), upload_from(received), size) != 0) throw Error("an upload's bytes are wrong");
      received += size;
    }
  }
}

// The calling thread is on the backend's core, and so is the gate that it starts.
UploadFigures time_from_backend(const std::filesystem::path& hover, std::span<const unsigned> cpus, Duration time) {
  const unsigned client_cpu = cpus[1 % cpus.size()];
  const Path path(!hover.empty(), cpus[0], client_cpu, cpus[2 % cpus.size()]);
  const NetNamespace::Visit visit(path.server);
  const Fd listener = listen_for_clients();
  std::atomic<uint64_t> received = 0;
  std::atomic<clockid_t> servers_clock = CLOCK_THREAD_CPUTIME_ID;
  auto server = std::async(std::launch::async, [&] { take_upload(listener, received, servers_clock); });
  const absl::Cleanup stop_server = [&] { shutdown(listener.get(), SHUT_RDWR); };
  std::optional<RunningGate> gate;
  if (!hover.empty()) gate.emplace(hover, path.device).await_accepting();

  std::atomic<bool> running = true;
  auto client = std::async(std::launch::async, [&] { return upload(path.client, client_cpu, running); });
  const absl::Cleanup stop = [&] { running = false; };
  const auto backend_ns = [&] {
    return cpu_ns(clock_of(path.backend_poller)) + cpu_ns(servers_clock) + (gate ? cpu_ns(clock_of(gate->pid())) : 0);
  };
  std::this_thread::sleep_for(500ms);
  const auto [start, bytes_before, ns_before] = std::tuple(now(), received.load(), backend_ns());
  std::this_thread::sleep_for(time);
  const auto bytes = static_cast<double>(received - bytes_before);
  const UploadFigures figures{8e-9 * bytes / to_seconds(now() - start), 1024 * (backend_ns() - ns_before) / bytes};
  running = false;
  server.get();
  if (const uint64_t sent = client.get(); sent != received) throw Error("{} of {} bytes came", received.load(), sent);
  return figures;
}

}  // namespace

UploadFigures time_upload(const std::filesystem::path& hover, std::span<const unsigned> cpus, Duration time) {
  const auto on_backends_core = [&] {
    pin_to_cpu(cpus[0]);
    return time_from_backend(hover, cpus, time);
  };
  return std::async(std::launch::async, on_backends_core).get();
}

}  // namespace hover::lab
