#include "lab/bench/veth_loop.hpp"

#include <bpf/bpf.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include <atomic>
#include <future>
#include <list>

#include "embedded/reflector_bpf.hpp"
#include "fleet/base/text.hpp"
#include "lab/bench/rate.hpp"
#include "lab/fleet/child.hpp"
#include "lab/fleet/net_namespace.hpp"
#include "os/net/routing.hpp"
#include "os/net/xdp.hpp"
#include "packet/checksum.hpp"

namespace hover::lab {
namespace {

constexpr int frames_in_flight = 240;  // A veth's ring holds 256.

BpfObject load_reflector() {
  BpfObject object(embedded::reflector_bpf());
  object.set_value_size("loop_map", sizeof(Loop));
  object.load();
  return object;
}

void balance_by_nftables(const NetNamespace& network, const std::string& device) {
  std::string backends;
  for (uint32_t i = 0; i < Workload::backends; ++i) backends += fmt::format("{} : {},", i, Ipv4{0x0a02'0001 + i});
  run_tool({"nft", "-f", "-"},
           fmt::format("add table ip bench; add chain ip bench in {{ type nat hook prerouting priority -100; }}\n"
                       "add rule ip bench in ip daddr {} dnat to jhash ip saddr . tcp sport mod {} map {{ {} }}\n",
                       service_address, Workload::backends, backends));
  run_tool({"ethtool", "-K", device, "gro", "on"});  // Without a receive queue it takes no frames from XDP.
  network.ip(
      fmt::format("address add 10.1.0.1/24 dev {0}\nneighbour add 10.1.0.2 lladdr 02:00:00:00:00:02 dev {0}\n"
                  "route add default via 10.1.0.2\n",
                  device));
  network.set("ipv4/ip_forward", "1");
  network.set("ipv4/conf/all/send_redirects", "0");
  network.set(fmt::format("ipv4/conf/{}/send_redirects", device), "0");
  network.set("netfilter/nf_conntrack_checksum", "0");
}

// One core's veth pair, with the balancer and the reflector.
class Circuit {
 public:
  Circuit(const NetNamespace& network, Contender& contender, Crossings crossings, uint32_t part, uint32_t parts) {
    const std::string near = fmt::format("near{}", part);
    const std::string far = fmt::format("far{}", part);
    network.ip(
        fmt::format("link add {0} address 02:00:00:00:00:01 type veth peer name {1} address 02:00:00:00:00:02\nlink "
                    "set {0} up\nlink set {1} up\n",
                    near, far));
    far_index_ = device_index(far);
    if (contender.kind() == Contender::Kind::nftables) {
      balance_by_nftables(network, near);
      attach_native_xdp(far_index_, reflector_.program_fd("reflect_nat"));
    } else if (crossings == Crossings::one) {
      const int feeder = feeder_for(contender.program_fd());
      attach_native_xdp(device_index(near), feeder);
      attach_native_xdp(far_index_, feeder);
    } else {
      attach_native_xdp(device_index(near), contender.program_fd());
      attach_native_xdp(far_index_, reflector_.program_fd("reflect"));
    }
    std::ranges::generate(loop_.draws, [&] { return contender.next(part, parts); });
  }

  ~Circuit() { std::atomic_ref(loop_.running) = 0; }

  // The frames stay on the core that first sends them.
  void start(Bytes frame, unsigned cpu) {
    pin_to_cpu(cpu);
    std::atomic_ref(loop_.running) = 1;
    const Fd raw(checked(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "open a packet socket"));
    const sockaddr_ll far{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(far_index_)};
    for (int i = 0; i < frames_in_flight; ++i) {
      loop_.draws[i].write(&frame[ethernet_size]);
      seal_ipv4_header(&frame[ethernet_size], 20);
      checked(sendto(raw.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&far), sizeof far),
              "send a frame");
    }
  }

  [[nodiscard]] uint64_t forwarded() const {
    if (const uint64_t astray = std::atomic_ref(loop_.misplaced))
      throw Error("{} packets went astray over veth", astray);
    return std::atomic_ref(loop_.forwarded);
  }

 private:
  // The kernel does not say whether a program takes frames in several buffers, but only one slot will accept it.
  [[nodiscard]] int feeder_for(int balancer_fd) const {
    const auto put_in = [&](const char* slot) {
      const uint32_t key = 0;
      return bpf_map_update_elem(reflector_.map_fd(slot), &key, &balancer_fd, BPF_ANY);
    };
    if (put_in("slot") == 0) return reflector_.program_fd("feed");
    checked(put_in("slot_frags"), "chain the XDP program to the reflector");
    return reflector_.program_fd("feed_frags");
  }

  BpfObject reflector_ = load_reflector();
  Mapping memory_{reflector_.map_fd("loop_map"), sizeof(Loop)};
  Loop& loop_ = *reinterpret_cast<Loop*>(memory_.bytes().data());
  unsigned far_index_ = 0;
};

}  // namespace

double forward_over_veth(Contender& contender, const Workload& workload, std::span<const unsigned> cpus,
                         Crossings crossings, Duration time) {
  const NetNamespace network = NetNamespace::create();
  const NetNamespace::Visit visit(network);
  network.set("ipv6/conf/default/disable_ipv6", "1");
  std::list<Circuit> circuits;
  for (const unsigned cpu : cpus) {
    Circuit& circuit = circuits.emplace_back(network, contender, crossings, circuits.size(), cpus.size());
    std::async(std::launch::async, &Circuit::start, &circuit, Frames(tcp::ack).usual(), cpu).get();
  }

  const auto forwarded = [&] {
    uint64_t total = 0;
    for (const Circuit& circuit : circuits) total += circuit.forwarded();
    return total;
  };
  // Every flow is seen before the clock starts, so that a balancer which tracks them is timed on hits.
  for (int waits = 0; waits < 100 && forwarded() < 4 * workload.flows().size(); ++waits)
    std::this_thread::sleep_for(50ms);
  return rate_of(forwarded, time);
}

}  // namespace hover::lab
