#include "lab/fleet/machine_link.hpp"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <thread>

#include "embedded/link_exit_bpf.hpp"
#include "fleet/base/text.hpp"
#include "lab/fleet/child.hpp"
#include "lab/fleet/link_exit.hpp"
#include "lab/fleet/return_path.hpp"
#include "lab/fleet/tasks.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/traffic_control.hpp"
#include "os/sockets/socket.hpp"

namespace hover::lab {
namespace {

// Packets wait for a round, which is longer the more machines there are. So up to 64 machines, small datagrams
// number at most 4,000 a second, whatever the load.
constexpr Duration round_per_machine = 250us;
constexpr Duration longest_round = 16ms;
// Beyond that, most pairs of machines exchange only servers' replies, for which no part of the product waits. Those
// take more rounds, so that the number stays near 4,000.
constexpr int machines_per_reply_round = 48;
constexpr Duration longest_turn = 2ms;  // What has come is sorted this often.
constexpr int most_reads_per_turn = 1024;
// The tunnel stands for the network, which does not slow down when the hosts are busy. But clients' lanes can fill
// every core, and must leave the routers some.
constexpr int link_niceness = -10;
constexpr int client_lane_niceness = -5;
// These queues are emptied every turn. They fill only while the machine stands still, and hold a second or two of that.
constexpr int buffer_bytes = 32 << 20;
constexpr int queue_packets = 32'000;  // About the most that a device may have.

const sockaddr* generic(const sockaddr_in& address) { return reinterpret_cast<const sockaddr*>(&address); }

Fd make_socket() { return Fd(checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "make a socket")); }

std::size_t room_towards(const sockaddr_in& address, const std::string& name) {
  const Fd probe = make_socket();
  checked(::connect(probe.get(), generic(address), sizeof address), fmt::format("reach {} of --machines", name));
  int mtu = 0;
  socklen_t size = sizeof mtu;
  checked(::getsockopt(probe.get(), IPPROTO_IP, IP_MTU, &mtu, &size), "read the network's MTU");
  return static_cast<std::size_t>(std::min(mtu, IP_MAXPACKET) - outer_size);
}

std::uint32_t destination_of(ByteView packet) { return load32(&packet[16]); }

bool is_data(ByteView packet) { return packet.size() > outer_size && is_client_traffic(packet.data()); }

BpfObject load_exit() {
  BpfObject program(embedded::link_exit_bpf());
  program.set_value_size("scratch", link_exit_room);
  program.set_ring_size("leaving", buffer_bytes);
  program.load();
  return program;
}

void hurry(const char* name, int niceness) {
  ::pthread_setname_np(::pthread_self(), name);
  ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()), niceness);
}

}  // namespace

MachineLink::MachineLink(Plan plan, const Folder& folder, Shortcuts& shortcuts, const NetNamespace& outside,
                         std::span<const std::string> machines, std::uint16_t port, Duration gathering)
    : plan_(std::move(plan)),
      clock_(folder),
      shortcuts_(shortcuts),
      round_(std::clamp(plan_.machines * round_per_machine, gathering, longest_round)),
      tun_(NetNamespace::current().make_tun("tunnel")),
      exit_(load_exit()),
      leaving_(exit_.map_fd("leaving"), [this](ByteView packet) { take_leaving(packet); }),
      bundles_(Ipv4{fabric_address}, bundle_port),
      buffer_(IP_MAXPACKET),
      lanes_(1 + static_cast<std::size_t>(std::clamp<int>(usable_cores(), 2, 8))) {
  run_tool({"tc", "qdisc", "add", "dev", "tunnel", "root", "noqueue"});  // The device has a queue of its own.
  NetNamespace::current().ip(fmt::format("link set tunnel mtu {} txqueuelen {} up\nroute add 10.0.0.0/8 dev tunnel\n",
                                         lab_mtu, queue_packets));
  attach_filter({::if_nametoindex("tunnel"), Side::egress, 1}, exit_.program_fd("take_leaving"));
  shortcuts_.take_with(NodeKind::backend, exit_.program_fd("take_reply"));
  if (plan_.machine < plan_.balancer_machines)
    shortcuts_.take_with(NodeKind::balancer, exit_.program_fd("take_unmarked"));
  for (const Node router : plan_.local(nodes_of(NodeKind::router, plan_.routers))) {
    routers_.try_emplace(address_of(router), Ipv4{address_of(router)});
  }
  {
    const NetNamespace::Visit visit(outside);
    for (const std::string& machine : machines) {
      const sockaddr_in address = socket_address(parse_ipv4(machine).value(), port);
      machine_at_[address.sin_addr.s_addr] = peers_.size();
      peers_.push_back({address, room_towards(address, machine)});
    }
    socket_ = make_socket();
  }
  for (const int socket : {socket_.get(), bundles_.fd()}) {
    for (const int buffer : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
      set_option(socket, SOL_SOCKET, buffer, buffer_bytes, "size the link between machines; it needs root");
    }
  }
  set_option(socket_.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  const auto own = static_cast<std::size_t>(plan_.machine);
  checked(::bind(socket_.get(), generic(peers_[own].address), sizeof(sockaddr_in)),
          fmt::format("bind {}:{}, which --machine and --tunnel-port name", machines[own], port));

  in_background([this] { switch_forever(); });
  for (LinkLane& lane : lanes_) in_background([this, &lane] { deliver_forever(lane); });
}

MachineLink::Trouble MachineLink::take_trouble() {
  const std::uint32_t before = std::exchange(bundles_dropped_, bundles_.drops());
  // A datagram that comes out of order takes back the gap that it had left.
  return {std::max<std::int64_t>(dropped_.exchange(0), 0) + (bundles_dropped_ - before), longest_hold_.exchange({})};
}

void MachineLink::switch_forever() {
  hurry("tunnel-switch", link_niceness);
  const int reply_rounds = 1 + plan_.machines / machines_per_reply_round;
  const Duration turn = round_ / ((round_ - 1ns) / longest_turn + 1);
  Instant next_turn = steady_now();
  Instant next_round = next_turn;
  for (std::size_t round = 0;;) {
    const Instant now = steady_now();
    const bool more_to_send = read_fabric();
    if (!more_to_send) emptied_ = clock_.at(now);
    const bool new_round = now >= next_round;
    if (new_round) {
      ++round;
      next_round = std::max(next_round + round_, now);
    }
    for (std::size_t machine = 0; machine < peers_.size(); ++machine) {
      const Haste in_this_round = (round + machine) % reply_rounds == 0 ? Haste::some_round : Haste::this_round;
      if (peers_[machine].haste >= (new_round ? in_this_round : Haste::this_turn)) flush(peers_[machine]);
    }

    const bool more_to_sort = read_machines();
    for (LinkLane& lane : lanes_) dropped_ += lane.hand_over(now);
    for (auto& [address, router] : routers_) router.flush();
    if (more_to_send || more_to_sort) continue;
    next_turn = std::max(next_turn + turn, now);
    std::this_thread::sleep_until(next_turn);
  }
}

bool MachineLink::read_fabric() {
  leaving_.read();
  const std::size_t bundles = received_.receive(bundles_);
  for (std::size_t index = 0; index < bundles; ++index) {
    for_each_packet(received_.bytes(index), [&](ByteView packet) { queue(packet); });
  }
  for (int reads = 0; reads < most_reads_per_turn; ++reads) {
    const ssize_t size = ::read(tun_.get(), buffer_.data(), buffer_.size());
    if (size <= 0) return bundles == batch_size;
    queue(ByteView(buffer_).first(static_cast<std::size_t>(size)));
  }
  return true;
}

void MachineLink::take_leaving(ByteView packet) {
  const std::optional<Node> host = host_at(destination_of(packet));
  if (!host || host->kind != NodeKind::router) return queue(packet);
  const std::span<std::uint8_t> reply = std::span(buffer_).first(packet.size());
  std::ranges::copy(packet, reply.begin());
  if (!readdress_reply(reply, plan_)) return;
  const auto router = routers_.find(destination_of(reply));
  router == routers_.end() ? queue(reply) : router->second.add(reply);
}

// The machines set their clocks by the operators' round trips, which a wait for a round would make lopsided.
MachineLink::Haste MachineLink::haste_of(ByteView packet, Node to) {
  const auto from = host_at(load32(&packet[12]));
  if (to.kind == NodeKind::operator_host && from && from->kind == to.kind) return Haste::this_turn;
  return to.kind == NodeKind::router && is_data(packet) ? Haste::some_round : Haste::this_round;
}

void MachineLink::queue(ByteView packet) {
  const std::optional<Node> host = host_at(destination_of(packet));
  // One of this machine's own hosts has no route while it is down.
  if (!host || plan_.is_local(*host) || plan_.machine_of(*host) >= plan_.machines) return;
  Peer& peer = peers_[static_cast<std::size_t>(plan_.machine_of(*host))];
  if (peer.waiting.size() + packet.size() > peer.room) flush(peer);
  if (peer.waiting.empty()) {
    const Header header{peer.packets_out, emptied_};
    peer.waiting.resize(sizeof header);
    std::memcpy(peer.waiting.data(), &header, sizeof header);
  }
  peer.waiting.insert(peer.waiting.end(), packet.begin(), packet.end());
  ++peer.packets_out;
  ++sent_.packets;
  peer.haste = std::max(peer.haste, haste_of(packet, *host));
}

void MachineLink::flush(Peer& peer) {
  if (peer.waiting.empty()) return;
  ::sendto(socket_.get(), peer.waiting.data(), peer.waiting.size(), 0, generic(peer.address), sizeof peer.address);
  ++sent_.datagrams;
  sent_.bytes += std::ssize(peer.waiting);
  peer.waiting.clear();
  peer.haste = Haste::some_round;
}

bool MachineLink::read_machines() {
  for (std::size_t reads = 0; reads < batch_size; ++reads) {
    sockaddr_in from{};
    socklen_t from_size = sizeof from;
    const ssize_t size = ::recvfrom(socket_.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT,
                                    reinterpret_cast<sockaddr*>(&from), &from_size);
    if (size < 0) return false;
    const ByteView datagram = ByteView(buffer_).first(static_cast<std::size_t>(size));
    const auto machine = machine_at_.find(from.sin_addr.s_addr);
    if (machine == machine_at_.end() || datagram.size() < sizeof(Header)) continue;
    Header header;
    std::memcpy(&header, datagram.data(), sizeof header);
    Peer& peer = peers_[machine->second];
    dropped_ += header.first_packet - std::exchange(peer.packets_in, header.first_packet);
    for_each_packet(datagram.subspan(sizeof header), [&](ByteView packet) {
      ++peer.packets_in;
      sort(packet, header.sent);
    });
    note_hold(header.sent);
  }
  return true;
}

void MachineLink::sort(ByteView packet, LabTime sent) {
  if (!is_data(packet)) return lanes_.front().add(packet, sent);
  const std::uint32_t destination = destination_of(packet);
  if (const auto router = routers_.find(destination); router != routers_.end()) return router->second.add(packet);
  // The source port stands for the flow, which so stays in order.
  const std::uint64_t flow_bits = remix(std::uint64_t{destination} << 16U | load16(&packet[20]));
  lanes_[1 + flow_bits % (lanes_.size() - 1)].add(packet, sent);
}

void MachineLink::deliver_forever(LinkLane& lane) {
  hurry("tunnel-lane", &lane == &lanes_.front() ? link_niceness : client_lane_niceness);
  const Fd veths(checked(::socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a packet socket"));
  std::vector<iovec> packets;
  std::vector<mmsghdr> messages;
  while (true) {
    const LinkLane::Batch batch = lane.take();
    const auto shortcuts = shortcuts_.current();
    packets.resize(static_cast<std::size_t>(batch.count));
    messages.clear();
    for_each_packet(batch.packets, [&](ByteView packet) {
      const auto shortcut = is_data(packet) ? shortcuts->find(destination_of(packet)) : shortcuts->end();
      if (shortcut == shortcuts->end()) {
        if (::write(tun_.get(), packet.data(), packet.size()) < 0) ++dropped_;
        return;
      }
      iovec& bytes = packets[messages.size()] = {const_cast<std::uint8_t*>(packet.data()), packet.size()};
      messages.push_back({{const_cast<sockaddr_ll*>(&shortcut->second), sizeof(sockaddr_ll), &bytes, 1}});
    });
    // One that fails has lost its host, or is counted by the device.
    for (std::size_t done = 0; done < messages.size();) {
      done +=
          static_cast<std::size_t>(std::max(::sendmmsg(veths.get(), &messages[done], messages.size() - done, 0), 1));
    }
    note_hold(batch.sent);
  }
}

void MachineLink::note_hold(LabTime sent) {
  const Duration hold = clock_.now() - sent;
  for (Duration longest = longest_hold_; hold > longest && !longest_hold_.compare_exchange_weak(longest, hold);) {
  }
}

}  // namespace hover::lab
