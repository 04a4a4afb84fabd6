#include "lab/fleet/machine_link.hpp"

#include <fmt/format.h>
#include <netinet/ip.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <thread>

#include "fleet/text.hpp"
#include "lab/fleet/tasks.hpp"
#include "os/socket.hpp"

namespace hover::lab {
namespace {

// Packets wait for a round, which is longer the more machines there are. So up to 64 machines, small datagrams
// number at most 4,000 a second, whatever the load.
constexpr Duration round_per_machine = 250us;
constexpr Duration longest_round = 16ms;
constexpr int most_packets_per_round = 4096;
constexpr int receiver_count = 6;   // Writing a packet to the TUN also delivers it, which is most of the work.
constexpr int link_niceness = -10;  // It stands for the network, which does not slow down when the hosts are busy.
// Like a switch, an overloaded link drops packets soon. Deeper queues would make every packet seconds late.
constexpr int buffer_bytes = 2 << 20;
constexpr int queue_packets = 10'000;
constexpr std::size_t udp_overhead = 28;

const sockaddr* generic(const sockaddr_in& address) { return reinterpret_cast<const sockaddr*>(&address); }

Fd make_socket() { return Fd(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "make a socket")); }

std::size_t room_towards(const sockaddr_in& address, const std::string& name) {
  const Fd probe = make_socket();
  checked(::connect(probe.get(), generic(address), sizeof address), fmt::format("reach {} of --machines", name));
  int mtu = 0;
  socklen_t size = sizeof mtu;
  checked(::getsockopt(probe.get(), IPPROTO_IP, IP_MTU, &mtu, &size), "read the network's MTU");
  return static_cast<std::size_t>(mtu) - udp_overhead;
}

iphdr header_of(std::span<const std::uint8_t> packet) {
  iphdr header{};
  std::memcpy(&header, packet.data(), std::min(sizeof header, packet.size()));
  return header;
}

void hurry() { ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()), link_niceness); }

}  // namespace

MachineLink::MachineLink(Plan plan, const NetNamespace& outside, std::span<const std::string> machines,
                         std::uint16_t port)
    : plan_(std::move(plan)), tun_(NetNamespace::current().make_tun("tunnel")) {
  NetNamespace::current().ip(fmt::format("link set tunnel mtu {} txqueuelen {} up\nroute add 10.0.0.0/8 dev tunnel\n",
                                         lab_mtu, queue_packets));
  const NetNamespace::Visit visit(outside);
  for (const std::string& machine : machines) {
    const sockaddr_in address = socket_address(parse_ipv4(machine).value(), port);
    peers_.push_back({address, room_towards(address, machine), {}});
  }
  socket_ = make_socket();
  set_option(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, buffer_bytes, "size the link between machines; it needs root");
  set_option(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, buffer_bytes, "size the link between machines; it needs root");
  set_option(socket_.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  const auto own = static_cast<std::size_t>(plan_.machine);
  checked(::bind(socket_.get(), generic(peers_[own].address), sizeof(sockaddr_in)),
          fmt::format("bind {}:{}, which --machine and --tunnel-port name", machines[own], port));

  in_background([this] { send_forever(); });
  for (int receiver = 0; receiver < receiver_count; ++receiver) in_background([this] { receive_forever(); });
}

void MachineLink::send_forever() {
  hurry();
  const Duration round = std::min(plan_.machines * round_per_machine, longest_round);
  std::array<std::uint8_t, lab_mtu> packet{};
  while (true) {
    const Instant next = steady_now() + round;
    int taken = 0;
    for (; taken < most_packets_per_round; ++taken) {
      const ssize_t size = ::read(tun_.get(), packet.data(), packet.size());
      if (size <= 0) break;
      queue(std::span(packet).first(static_cast<std::size_t>(size)));
    }
    for (Peer& peer : peers_) flush(peer);
    if (taken < most_packets_per_round) std::this_thread::sleep_until(next);
  }
}

void MachineLink::queue(std::span<const std::uint8_t> packet) {
  const std::optional<Node> host = host_at(ntohl(header_of(packet).daddr));
  // One of this machine's own hosts has no route while it is down.
  if (!host || plan_.is_local(*host) || plan_.machine_of(*host) >= plan_.machines) return;
  Peer& peer = peers_[static_cast<std::size_t>(plan_.machine_of(*host))];
  if (peer.waiting.size() + packet.size() > peer.room) flush(peer);
  peer.waiting.insert(peer.waiting.end(), packet.begin(), packet.end());
}

void MachineLink::flush(Peer& peer) {
  if (peer.waiting.empty()) return;
  ::sendto(socket_.get(), peer.waiting.data(), peer.waiting.size(), 0, generic(peer.address), sizeof peer.address);
  peer.waiting.clear();
}

void MachineLink::receive_forever() const {
  hurry();
  std::vector<std::uint8_t> datagram(IP_MAXPACKET);
  while (true) {
    sockaddr_in from{};
    socklen_t from_size = sizeof from;
    const ssize_t size =
        ::recvfrom(socket_.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<sockaddr*>(&from), &from_size);
    const auto is_sender = [&](const Peer& peer) { return peer.address.sin_addr.s_addr == from.sin_addr.s_addr; };
    if (size < 0 || std::ranges::none_of(peers_, is_sender)) continue;
    for (auto rest = std::span(datagram).first(static_cast<std::size_t>(size)); !rest.empty();) {
      const std::size_t length = ntohs(header_of(rest).tot_len);
      if (length < sizeof(iphdr) || length > rest.size()) break;
      std::ignore = ::write(tun_.get(), rest.data(), length);
      rest = rest.subspan(length);
    }
  }
}

}  // namespace hover::lab
