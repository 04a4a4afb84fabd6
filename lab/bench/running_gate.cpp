#include "lab/bench/running_gate.hpp"

#include <csignal>
#include <thread>

#include "daemon/node_loop.hpp"
#include "fleet/base/text.hpp"
#include "lab/bench/dependant.hpp"
#include "lab/fleet/made_set.hpp"
#include "os/sockets/socket.hpp"

namespace hover::lab::site {

void set_up_backend(const NetNamespace& network, const std::string& device, bool gated) {
  network.set("ipv4/conf/all/rp_filter", "2");
  network.set("ipv4/conf/all/accept_local", "1");  // The balancer's address is on this host too.
  network.ip(
      fmt::format("link set {0} address {1} up\nlink set lo up\naddress add {2}/24 dev {0}\naddress add {3}/32 dev lo\n"
                  "neighbour add 10.2.0.254 lladdr {1} dev {0}\nroute add default via 10.2.0.254\n",
                  device, link_address, backend, balancer));
  if (!gated) network.ip(fmt::format("address add {}/32 dev lo\n", service));
}

Fd listen_for_clients() {
  Fd listener(checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "open a TCP socket"));
  const sockaddr_in any = socket_address({}, port);
  checked(bind(listener.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind the server");
  checked(listen(listener.get(), SOMAXCONN), "listen");
  set_option(listener.get(), SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 60});
  return listener;
}

// In a mount namespace of its own, what the gate pins ends with it.
RunningGate::RunningGate(const std::filesystem::path& hover, const std::string& device, bool with_ipv6, bool with_quic)
    : folder_(std::filesystem::temp_directory_path() / fmt::format("hover-bench-{:x}", random_seed())),
      keys_(make_fleet(hover, with_ipv6, with_quic)),
      channel_(balancer, keys_.control, random_seed()),
      exchange_(channel_, keys_.set),
      gate_(
          start_dependant({{"unshare", "--mount", hover, "gate", "--config", config(), "--address", to_string(backend),
                            "--interface", device, "--state-dir", folder_ / "gate", "--threads", "1"}},
                          folder_ / "log")) {
  const BackendSet set{.counter = 1, .backends = {{.address = backend, .changed_at = 1}}};
  exchange_.adopt(
      sign_set(set, load_signing_keys(KeyFolder(config())).front(), with_quic ? load_config(config()) : FleetConfig{}));
}

RunningGate::~RunningGate() {
  gate_.signal(SIGKILL);
  gate_.wait();
  std::filesystem::remove_all(folder_);
}

void RunningGate::await_accepting() {
  SendBatch out(control_);
  accepting_ = false;
  for (int tries = 0; !accepting_; ++tries) {
    if (gate_.poll() || tries == 1000) throw Error("the gate takes no connections: {}", tail_of(folder_ / "log"));
    out.send(poll());
    std::this_thread::sleep_for(20ms);
    receive_messages(control_, answers_, *this);
  }
}

std::vector<Datagram> RunningGate::poll() {
  receive_messages(control_, answers_, *this);
  Poll poll = poll_for(*exchange_.set(), exchange_.set()->set.backends.front());
  poll.serial = ++serial_;
  poll.wants_claims = poll.reads_numbers = true;
  poll.cursor = cursor_;
  poll.members = 1800;  // Kestrel's backends, which decide the size of a claim.
  channel_.send(backend, poll);
  return channel_.take_outgoing();
}

void RunningGate::handle_message(Ipv4 source, ByteView datagram, Instant /*now*/) {
  const auto received = channel_.receive(source, datagram);
  if (!received) return;
  exchange_.handle(*received, now());
  if (const auto* answer = std::get_if<PollAnswer>(&received->message)) {
    accepting_ = answer->status.accepting && !answer->claims.more;
    cursor_ = answer->claims.next;
  }
}

NodeKeys RunningGate::make_fleet(const std::filesystem::path& hover, bool with_ipv6, bool with_quic) const {
  std::vector<std::string> command{
      hover,           "init",
      "--dir",         folder_,
      "--ipv4",        to_string(service),
      "--ports",       with_quic ? fmt::format("{},{}/quic", port, quic_port) : std::to_string(port),
      "--controllers", "10.2.0.3",
      "--balancers",   fmt::format("{},{}", balancer, far_balancer)};
  if (with_ipv6) command.insert(command.end(), {"--ipv6", to_string(service_ipv6)});
  run_tool(command);
  return load_node_keys(KeyFolder(config()));
}

}  // namespace hover::lab::site
