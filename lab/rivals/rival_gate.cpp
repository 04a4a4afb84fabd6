#include <absl/container/flat_hash_set.h>
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include "lab/rivals/rival_node.hpp"
#include "lab/rivals/rivals.hpp"
#include "os/net/routing.hpp"
#include "os/net/rules.hpp"
#include "os/net/tun.hpp"

namespace hover::lab {
namespace {

// What the backend's kernel holds, asked of the kernel itself.
class KernelSockets {
 public:
  // Whether there is a socket for the 5-tuple, other than a listener.
  bool has(const Packet& packet) {
    inet_diag_req_v2 request{.sdiag_family = static_cast<uint8_t>(packet.source.is_ipv4() ? AF_INET : AF_INET6),
                             .sdiag_protocol = IPPROTO_TCP,
                             .id = {.idiag_sport = htons(packet.destination_port),
                                    .idiag_dport = htons(packet.source_port),
                                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
    std::memcpy(request.id.idiag_src, packet.destination.data(), packet.destination.size());
    std::memcpy(request.id.idiag_dst, packet.source.data(), packet.source.size());
    return count(NLM_F_ACK, request, [](const inet_diag_msg& socket) { return socket.idiag_state != TCP_LISTEN; }) > 0;
  }

  uint32_t in_state(unsigned state, const Service& service) {
    uint32_t total = 0;
    for (const uint8_t family : {AF_INET, AF_INET6}) {
      total += count(NLM_F_DUMP, {.sdiag_family = family, .sdiag_protocol = IPPROTO_TCP, .idiag_states = 1U << state},
                     [&](const inet_diag_msg& socket) { return service.has_port(ntohs(socket.id.idiag_sport)); });
    }
    return total;
  }

 private:
  template <typename Matches>
  uint32_t count(uint16_t flags, const inet_diag_req_v2& request, Matches matches) {
    uint32_t found = 0;
    netlink_.begin(SOCK_DIAG_BY_FAMILY, flags, request);
    std::ignore = netlink_.finish([&](const nlmsghdr& answer) {
      found += matches(*static_cast<const inet_diag_msg*>(mnl_nlmsg_get_payload(&answer))) ? 1 : 0;
    });
    return found;
  }

  Netlink netlink_{NETLINK_SOCK_DIAG};
};

// The backend's end of either rival: it unwraps packets, returns the server's, and answers health checks.
class RivalGate {
 public:
  explicit RivalGate(const RoleSetup& role) : node_(role), second_hops_(role.plan.rival == previous_owner_rival) {
    constexpr uint32_t queue_length = 10'000;
    DeviceRouting device(device_name);
    device.bring_up(node_.config.mtu - tunnel_overhead, queue_length);
    for (const Address& address : {node_.config.service.ipv4, node_.config.service.ipv6}) {
      device.add_address(address);
      device.cover_family(address.is_ipv4(), 0, data_port);
      add_rule(
          {.ipv4 = address.is_ipv4(), .table = data_port, .priority = data_port, .source = address, .in_device = "lo"});
    }
  }

  void run() {
    while (true) {
      const unsigned readable = wait_readable(
          {node_.data_socket.fd(), tun_.fd(), node_.control_socket.fd(), node_.signals.fd()}, survey_every);
      if (now() >= next_survey_) survey();
      if ((readable & 1U) != 0) pass_in();
      if ((readable & 3U) != 0) pass_out();
      if ((readable & 4U) != 0) node_.converse([&](const Received& received) { answer(received); });
      if ((readable & 8U) != 0 && node_.signals.take() == Signals::Request::stop) return pass_out();
    }
  }

 private:
  static constexpr const char* device_name = "hover0";
  static constexpr Duration survey_every = 250ms;
  static constexpr Duration cookie_life = 60s;

  void pass_in() {
    const size_t count = node_.received.receive(node_.data_socket);
    for (size_t i = 0; i < count; ++i) {
      const std::span<uint8_t> bytes = node_.received.bytes(i);
      const uint8_t* end = bytes.data() + bytes.size();
      Label label;
      Packet packet;
      if (read_label(bytes.data(), end, label) != Drop::none) continue;
      if (parse(bytes.data() + label_size, end, packet) != Drop::none) continue;
      if (const Ipv4 second{label.table}; second && !packet.opens() && !is_local(packet)) {
        write_label(bytes.data(), {}, packet.source.is_ipv4());
        node_.data_out.add(second, data_port, bytes);
      } else {
        std::ignore = tun_.write(bytes.subspan(label_size));
      }
    }
    node_.data_out.flush();
  }

  void pass_out() {
    for (size_t i = 0; i < batch_size; ++i) {
      const std::span<uint8_t> bytes = tun_.read(tun_buffers_[i]);
      Packet packet;
      if (bytes.empty()) break;
      if (parse(bytes.data(), bytes.data() + bytes.size(), packet) != Drop::none) continue;
      const FlowHash hash = hash_flow(node_.keys.flow, packet.outbound_flow());
      if (second_hops_ && packet.has(tcp::syn)) cookies_.insert(hash.bits ^ packet.end_seq());
      node_.data_out.add(node_.config.routers[scale(hash.high(), node_.config.routers.size())], data_port, bytes);
    }
    node_.data_out.flush();
  }

  // The originals check a SYN cookie in the kernel. Remembering each SYN-ACK for as long gives the same answers.
  bool is_local(const Packet& packet) {
    const uint64_t cookie = hash_flow(node_.keys.flow, packet.inbound_flow()).bits ^ packet.ack;
    return cookies_.contains(cookie) || old_cookies_.contains(cookie) || sockets_.has(packet);
  }

  void survey() {
    next_survey_ = now() + survey_every;
    status_.listening = sockets_.in_state(TCP_LISTEN, node_.config.service) > 0;
    status_.connections = sockets_.in_state(TCP_ESTABLISHED, node_.config.service);
    if (now() < cookies_began_ + cookie_life) return;
    cookies_began_ = now();
    old_cookies_ = std::exchange(cookies_, {});
  }

  // It leaves a drain to the balancers, and agrees to whatever a poll says of it.
  void answer(const Received& received) {
    const auto* poll = std::get_if<Poll>(&received.message);
    if (poll == nullptr) return;
    status_.applied = std::max(status_.applied, poll->concerns);
    status_.drain = poll->drain;
    status_.accepting = status_.listening && poll->drain.drain == 0;
    node_.channel.reply(received, PollAnswer{.serial = poll->serial, .status = status_});
  }

  RivalNode node_;
  bool second_hops_;
  TunQueue tun_{device_name, TunQueue::Lifetime::persistent};
  PacketBuffers tun_buffers_;
  KernelSockets sockets_;
  GateStatus status_{.life = random_seed()};
  Instant next_survey_;
  absl::flat_hash_set<uint64_t> cookies_;
  absl::flat_hash_set<uint64_t> old_cookies_;
  Instant cookies_began_;
};

}  // namespace

int run_rival_gate(const RoleSetup& role) {
  RivalGate(role).run();
  return 0;
}

}  // namespace hover::lab
