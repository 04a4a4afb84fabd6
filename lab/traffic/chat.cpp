#include "lab/traffic/chat.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <utility>
#include <vector>

#include "lab/check/record_file.hpp"
#include "lab/fleet/network.hpp"
#include "lab/quic/quic_crowd.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/conversation.hpp"
#include "lab/traffic/login_pace.hpp"
#include "lab/traffic/sockets.hpp"
#include "os/sockets/socket.hpp"

namespace hover::lab {
namespace {

constexpr int accepts_per_turn = 256;
// Edge-triggered, or the kernel would look at each socket again in the next turn.
constexpr uint32_t readable = EPOLLIN | EPOLLRDHUP | EPOLLET;

// Forks. The new process ends with its parent.
bool is_new_process() {
  if (checked(fork(), "fork a chat server") != 0) return false;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  return true;
}

// The address that this host uses towards the fabric. Connecting a UDP socket sends nothing.
uint32_t own_address() {
  const Fd probe(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  sockaddr_in address = socket_address(Ipv4{fabric_address}, vip_port);
  socklen_t size = sizeof address;
  checked(connect(probe.get(), reinterpret_cast<sockaddr*>(&address), size), "find a route to the fabric");
  checked(getsockname(probe.get(), reinterpret_cast<sockaddr*>(&address), &size), "find this host's address");
  return ntohl(address.sin_addr.s_addr);
}

// Accepted sockets inherit the listener's options.
Fd listen_on_both_families(uint16_t port) {
  Fd listener(checked(socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket"));
  set_option(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(listener.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(listener.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_abortive_close(listener, true);
  const sockaddr_in6 any{.sin6_family = AF_INET6, .sin6_port = htons(port)};
  checked(bind(listener.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind the service's port");
  checked(listen(listener.get(), std::numeric_limits<uint16_t>::max()), "listen");
  return listener;
}

size_t first_processes(const Scenario& scenario) {
  return 1 + (scenario.traffic.connections / scenario.fleet.backends / connection_capacity());
}

// The busiest clients dial first. If each process filled up before the next began, the first would have a third of a
// dense backend's messages. So there are enough processes from the start, and the kernel deals the clients out to their
// listeners.
std::vector<Fd> listen_on_host(const Scenario& scenario) {
  std::vector<Fd> listeners(first_processes(scenario));
  std::ranges::generate(listeners, [] { return listen_on_both_families(vip_port); });
  return listeners;
}

// Only the listeners are in the endpoints' namespaces. The processes stay on the host, so that its faults reach them.
std::vector<Fd> listen_in_endpoints(const RoleSetup& role, const FleetPlan& fleet) {
  static std::vector<NetNamespace> spaces;  // Each lasts as long as this process.
  std::vector<Fd> listeners;
  std::filesystem::create_directories(role.folder.namespaces());
  for (int endpoint = 0; endpoint < fleet.endpoints; ++endpoint) {
    const NetNamespace& space = spaces.emplace_back(NetNamespace::create());
    space.set("core/somaxconn", "65535");
    space.set("ipv4/tcp_reflect_tos", "1");  // See lab/check/marks.hpp.
    if (fleet.firewall) raise_firewall(space);
    const NetNamespace::Visit visit(space);
    listeners.push_back(listen_on_both_families(endpoint_port));
    const std::filesystem::path link = role.folder.endpoint_namespace(role.index, endpoint);
    std::filesystem::remove(link);
    std::filesystem::create_symlink(space.path(), link);
  }
  return listeners;
}

// Returns once in a process for each.
Fd fork_for(std::vector<Fd> listeners) {
  for (; listeners.size() > 1; listeners.pop_back()) {
    if (is_new_process()) break;
  }
  return std::move(listeners.back());
}

// One of a chat server's processes.
class ChatProcess {
 public:
  ChatProcess(const RoleSetup& role, const Fd& listener, Duration gathering_time, double logins_per_s)
      : role_(role),
        logins_(logins_per_s, role.folder.begun()),
        listener_(listener),
        address_(own_address()),
        signature_(signature_of(role.index, address_)),
        epoll_(gathering_time) {
    if (role.plan.checked) records_.emplace(role.folder.records());
    clients_.resize(listener_.get() + 1);
    epoll_.add(listener_, EPOLLIN, listener_.get());
  }

  // Returns only in a new process, which it forks to share the listener when this one is first full.
  void serve() {
    for (bool forked = false;;) {
      const std::span<const epoll_event> events =
          epoll_.wait(accepting_ || full() ? 3600 * one_second : std::max(login_wait(), one_millisecond));
      for (const epoll_event& event : events) __builtin_prefetch(clients_.data() + event.data.u64);
      for (const epoll_event& event : events) handle(event.data.u64, event.events);
      if (records_) records_->flush();
      if (accepting_ != has_room()) {
        accepting_ = !accepting_;
        epoll_.change(listener_, accepting_ ? uint32_t{EPOLLIN} : 0, listener_.get());
      }
      if (full() && !std::exchange(forked, true) && is_new_process()) return;
    }
  }

 private:
  struct Client {
    Fd socket;
    FlowId flow = 0;
    Echo echo{};
    std::string unsent{};
  };

  [[nodiscard]] bool full() const { return held_ >= capacity_; }
  [[nodiscard]] Micros login_wait() const { return logins_.wait(micros(role_.clock.now())); }
  [[nodiscard]] bool has_room() const { return !full() && login_wait() == 0; }

  void handle(size_t descriptor, uint32_t events) {
    if (std::cmp_equal(descriptor, listener_.get())) {
      for (int accepted = 0; accepted < accepts_per_turn && has_room() && accept_one();) ++accepted;
    } else if (Client& client = clients_[descriptor]; client.socket) {
      if (const auto ending = answer(client, events)) {
        note(client, *ending);
        set_abortive_close(client.socket, false);
        client = {};
        --held_;
      }
    }
  }

  bool accept_one() {
    sockaddr_in6 peer{};
    socklen_t size = sizeof peer;
    Fd socket(accept4(listener_.get(), reinterpret_cast<sockaddr*>(&peer), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) return false;
    const auto descriptor = static_cast<size_t>(socket.get());
    const FlowId flow =
        flow_id(!IN6_IS_ADDR_V4MAPPED(&peer.sin6_addr), ntohl(peer.sin6_addr.s6_addr32[3]), ntohs(peer.sin6_port));
    epoll_.add(socket, readable, descriptor);
    clients_.resize(std::max(clients_.size(), descriptor + 1));
    ++held_;
    logins_.note_login(micros(role_.clock.now()));
    note(clients_[descriptor] = Client{std::move(socket), flow}, ServerEvent::Kind::accepted);
    return true;
  }

  // Reads only while nothing waits to be sent, so a client that does not read cannot make the server grow.
  std::optional<ServerEvent::Kind> answer(Client& client, uint32_t events) {
    const bool was_blocked = !client.unsent.empty();
    bool may_be_more = was_blocked || (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if (!was_blocked) {
      const ssize_t size = recv(client.socket.get(), buffer_.data(), buffer_.size(), 0);
      if (size == 0) return ServerEvent::Kind::hung_up;
      if (size < 0) return errno == EAGAIN ? std::nullopt : std::optional(ServerEvent::Kind::reset);
      may_be_more |= std::cmp_equal(size, buffer_.size());
      client.echo.hear({buffer_.data(), static_cast<size_t>(size)}, signature_, client.unsent);
    }
    if (!send_some(client.socket, client.unsent)) return ServerEvent::Kind::reset;
    const bool blocked = !client.unsent.empty();
    // A change makes the kernel look at the socket afresh.
    if (blocked || may_be_more) epoll_.change(client.socket, blocked ? EPOLLOUT : readable, client.socket.get());
    return std::nullopt;
  }

  void note(const Client& client, ServerEvent::Kind kind) {
    if (records_) records_->write({micros(role_.clock.now()), client.flow, address_, kind});
  }

  const RoleSetup& role_;
  LoginPace logins_;
  const Fd& listener_;
  uint32_t address_;
  std::string signature_;
  size_t capacity_ = connection_capacity();
  bool accepting_ = true;
  Epoll epoll_;
  std::optional<RecordWriter<ServerEvent>> records_;
  std::vector<Client> clients_;  // By descriptor.
  size_t held_ = 0;
  std::array<char, 16384> buffer_{};
};

}  // namespace

int run_chat(const RoleSetup& role) {
  const Scenario scenario = load_scenario(role.folder.scenario(), role.plan.scale);
  if (scenario.traffic.quic_connections != 0 && is_new_process()) serve_quic(own_address());
  const Fd listener =
      fork_for(scenario.fleet.endpoints != 0 ? listen_in_endpoints(role, scenario.fleet) : listen_on_host(scenario));
  const size_t processes = scenario.fleet.endpoints != 0 ? scenario.fleet.endpoints : first_processes(scenario);
  const double logins_per_s = scenario.fleet.logins_per_s / static_cast<double>(processes);
  for (;;) ChatProcess(role, listener, role.plan.ends_gathering(scenario.traffic), logins_per_s).serve();
}

}  // namespace hover::lab
