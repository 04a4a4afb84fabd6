#include "cli/doctor/doctor.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "cli/api_client.hpp"
#include "cli/doctor/bird.hpp"
#include "cli/doctor/gate_checks.hpp"
#include "cli/doctor/path_check.hpp"
#include "cli/doctor/scrape.hpp"
#include "cli/views/json_text.hpp"
#include "cli/views/text_table.hpp"
#include "daemon/balancer/engines/xdp_engine.hpp"
#include "daemon/balancer/host/plain_ip.hpp"
#include "daemon/config.hpp"
#include "daemon/controller/api/tokens.hpp"
#include "fleet/base/ports.hpp"
#include "fleet/base/text.hpp"
#include "fleet/set/door_names.hpp"
#include "fleet/set/pool_doors.hpp"
#include "gate/standing.hpp"
#include "os/capabilities.hpp"
#include "os/fd.hpp"
#include "os/files.hpp"
#include "os/http/certificates.hpp"
#include "os/net/host_facts.hpp"
#include "os/net/links.hpp"
#include "os/net/xdp.hpp"
#include "os/process.hpp"
#include "os/sockets/udp.hpp"
#include "os/text_file.hpp"

namespace hover {
namespace {

namespace fs = std::filesystem;

void require_private(const fs::path& path) {
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    throw Error("any user can read {0}. Run: chmod o= {0}", path.string());
  }
}

Bytes read_stored(const fs::path& path) { return read_file(path, max_stored_set_size).value_or(Bytes()); }

// The checks of one host. Each returns what it found, or throws the fault and its fix.
class Doctor {
 public:
  explicit Doctor(Patient patient) : patient_(std::move(patient)), folder_(patient_.config_path) {}

  Findings examine() {
    if (!check("configuration", &Doctor::configuration)) return findings_;
    if (patient_.role != "operator" && check("address", &Doctor::address)) examine_node();
    if (patient_.role == "operator") check("API", &Doctor::api);
    return findings_;
  }

 private:
  bool check(std::string_view subject, auto method) {
    return findings_.add(subject, [&] { return (this->*method)(); });
  }

  void examine_node() {
    check("keys", &Doctor::node_keys);
    if (patient_.role != "controller") check("settings", &Doctor::settings);
    if (patient_.role == "controller") {
      check("controller's keys", &Doctor::controller_keys);
      check("etcd", &Doctor::etcd);
    } else {
      check("privileges", &Doctor::privileges);
      check("MTU", &Doctor::mtu);
    }
    check("routes", &Doctor::routes);
    check("reverse-path filter", &Doctor::reverse_path);
    if (patient_.role == "gate") examine_gate();
    if (patient_.role == "balancer") findings_.add("XDP", xdp);
    if (plain_ip_as("gate") && config_.service.ipv4) check("ARP", &Doctor::arp);
    if (plain_ip_as("balancer")) {
      check("forwarding", &Doctor::forwarding);
      findings_.add("announcement",
                    [&] { return check_announcement(*services_, scrape(patient_.address).value_or("")); });
      findings_.add("unused addresses", [&] { return check_unused_addresses(*services_); });
    }
    if (patient_.role == "balancer") {
      const std::string metrics = scrape(patient_.address).value_or("");
      findings_.add("paths to backends", [&] { return check_paths(metrics); });
      findings_.warn("BFD", advise_on_bfd(metrics));
    }
    check("process", &Doctor::process);
    check("other nodes", &Doctor::reach);
    if (keys_ && !scrapes_.empty()) check("other nodes' keys", &Doctor::shared_keys);
  }

  void examine_gate() {
    findings_.add("kernel", [&] { return check_gate_host(config_, patient_.address); });
    findings_.add("filters", [&] { return check_gate_host_setup(addresses_); });
    findings_.add("while the gate is down", check_no_way_round_gate);
    check("server", &Doctor::server);
    findings_.add("connection tracking", check_conntrack_room);
    findings_.add("replies", [&] { return check_replies(scrape(patient_.address).value_or("")); });
  }

  [[nodiscard]] bool plain_ip_as(std::string_view role) const {
    return patient_.role == role && config_.routers.empty();
  }

  // The kernel takes the higher of the device's setting and the one for all devices.
  [[nodiscard]] long device_setting(std::string_view name) const {
    const auto value = [&](std::string_view device) {
      return sysctl_value(fmt::format("net/ipv4/conf/{}/{}", device, name)).value_or(0);
    };
    return std::max(value("all"), value(device_));
  }

  std::string configuration() {
    config_ = load_config(patient_.config_path);
    peers_ = config_.controllers;
    peers_.insert(peers_.end(), config_.balancers.begin(), config_.balancers.end());
    return patient_.config_path;
  }

  std::string address() {
    Ipv4& own = patient_.address;
    if (const auto listed = std::ranges::find_if(peers_, [](Ipv4 node) { return device_with(node).has_value(); });
        !own && listed != peers_.end()) {
      own = *listed;
    }
    if (!own) own = route_to(peers_.front()).value_or(RouteFacts{}).source;
    if (!own) throw Error("there is no route to the controller {}. Add one, or give --address", peers_.front());
    device_ = device_with(own).value_or("");
    if (device_.empty()) throw Error("{0} is not this host's. Correct it, or run: ip address add {0} dev DEVICE", own);
    if (patient_.role.empty()) {
      patient_.role = std::ranges::count(config_.controllers, own) != 0 ? "controller"
                      : std::ranges::count(config_.balancers, own) != 0 ? "balancer"
                                                                        : "gate";
    }
    std::erase(peers_, own);
    return fmt::format("{} on {}, as a {}", own, device_, patient_.role);
  }

  std::string node_keys() {
    keys_ = load_node_keys(folder_);
    require_private(folder_.node());
    if (patient_.role != "controller" && exists(folder_.signing())) {
      throw Error("only controllers should have {}. Remove it from this host", folder_.signing().string());
    }
    return fmt::format("control key {}{}", fingerprint(keys_->control.front()),
                       keys_->control.size() > 1 ? ", in a rotation" : "");
  }

  // fleet.toml's own count only until the node has had a set. From here on `config_` holds those that it acts on.
  std::string settings() {
    const fs::path folder = "/var/lib/windhover-" + patient_.role;
    if (keys_ && patient_.role == "gate") {
      Channel unused(patient_.address, keys_->control, 0);
      const Member member(patient_.address, config_, *keys_, unused, read_stored(folder / "standing"), 0, 0, {});
      std::tie(config_.service, config_.mtu) = std::pair(member.opening(), member.mtu());
      services_ = member.services();
      pool_ = member.pool();
    } else if (keys_) {
      Channel unused(patient_.address, keys_->control, 0);
      SetExchange exchange(unused, keys_->set);
      exchange.adopt(load_saved_state(read_stored(folder / "backend-set"), keys_->set));
      const InForce held = in_force(exchange.set().get(), config_);
      std::tie(config_.service, config_.mtu) = std::pair(held.opening, held.mtu);
      services_ = held.services;
    }
    if (services_->size() > 1 || pool_ != default_name) return patient_.role == "gate" ? follow_pool() : follow_all();
    addresses_ = {config_.service.ipv4, config_.service.ipv6};
    std::erase(addresses_, Address{});
    if (addresses_.empty()) return "it has yet to learn them from the fleet";
    return fmt::format("the service is at {}", fmt::join(addresses_, " and "));
  }

  // Leaves one address of each family in `config_`, which is all that the checks of the host need.
  std::string follow_pool() {
    config_.service = {};
    for (const PoolDoor& one : doors_of(*services_, pool_)) {
      (one.door.ipv6 ? config_.service.ipv6 : config_.service.ipv4) = one.address;
      if (std::ranges::count(addresses_, one.address) == 0) addresses_.push_back(one.address);
    }
    if (addresses_.empty()) return fmt::format("no service sends connections to its pool, {}", pool_);
    return fmt::format("its pool, {}, serves {}", pool_, fmt::join(addresses_, ", "));
  }

  std::string follow_all() {
    for (const DoorShare& one : door_shares_of(*services_)) {
      Address& address = one.at.door.ipv6 ? config_.service.ipv6 : config_.service.ipv4;
      if (!address) address = one.at.address;
    }
    return fmt::format("it carries {} services", services_->size());
  }

  std::string controller_keys() const {
    const VerifyingKey ours = verifying_key(load_signing_keys(folder_).front());
    if (keys_ && std::ranges::count(keys_->set, ours.bytes, &VerifyingKey::bytes) == 0) {
      throw Error("node.toml does not accept the key in signing.toml. Copy both again");
    }
    const size_t tokens = read_tokens(folder_.tokens()).size();
    check_credential({read_text(folder_.certificate()), read_text(folder_.certificate_key())},
                     read_text(folder_.authority()), to_string(patient_.address));
    require_private(folder_.signing());
    require_private(folder_.certificate_key());
    return fmt::format("signing key, certificate and {} tokens", tokens);
  }

  std::string etcd() const {
    if (find_program("etcd").empty()) throw Error("it is not on the PATH. Run: apt-get install etcd-server");
    const std::optional<std::string> metrics = scrape(patient_.address);
    if (metrics && boost::contains(*metrics, "\nhover_controller_quorum 0")) {
      throw Error("this controller's member is in no quorum. Its log says why: journalctl -u windhover-controller");
    }
    return "installed";
  }

  std::string privileges() const {
    const bool roomy =
        std::min(sysctl_value("net/core/rmem_max"), sysctl_value("net/core/wmem_max")) >= socket_buffer_bytes;
    if (patient_.role == "balancer" && !config_.routers.empty()) {
      if (roomy || has_capability(CAP_NET_ADMIN)) return "enough for its socket buffers; XDP takes more";
      throw Error("without CAP_NET_ADMIN its socket buffers are too small. Run as root, or by the systemd unit");
    }
    if (!has_capability(CAP_NET_ADMIN)) throw Error("CAP_NET_ADMIN is missing. Run as root, or by the systemd unit");
    if (!Fd(open("/dev/net/tun", O_RDWR | O_CLOEXEC))) {
      throw Error("cannot open /dev/net/tun. Run `modprobe tun`; in a container, pass the device in");
    }
    if (patient_.role == "balancer") return "CAP_NET_ADMIN and /dev/net/tun";
    if (!has_capability(CAP_SYS_ADMIN)) throw Error("CAP_SYS_ADMIN is missing. Run as root, or by the systemd unit");
    return "CAP_NET_ADMIN, CAP_SYS_ADMIN and /dev/net/tun";
  }

  std::string mtu() const {
    const uint32_t actual = device_mtu(device_);
    if (actual < config_.mtu) {
      throw Error(
          "{0} carries {1} bytes, but the fleet's MTU is {2}. Lower that with `hover settings --mtu`, or run: ip link "
          "set {0} mtu {2}",
          device_, actual, config_.mtu);
    }
    return fmt::format("{} carries {} bytes", device_, actual);
  }

  std::string routes() const {
    std::vector<Ipv4> lost = peers_;
    lost.insert(lost.end(), config_.routers.begin(), config_.routers.end());
    std::erase_if(lost, [&](Ipv4 node) { return route_to(node, patient_.address).has_value(); });
    if (!lost.empty()) throw Error("none to {}. Run: ip route add {} via GATEWAY", some_of(lost), lost.front());
    if (plain_ip_as("gate") && config_.service.ipv4 && !route_to(any_client)) {
      throw Error("none to the phones, which a gate answers directly. Run: ip route add default via GATEWAY");
    }
    if (plain_ip_as("gate") && config_.service.ipv6 && !route_to_ipv6_clients()) {
      throw Error("none to IPv6 phones, which a gate answers directly. Run: ip -6 route add default via GATEWAY");
    }
    return "to every node in the configuration";
  }

  // Packets come in by the device that has the node's address. A strict filter drops them if the way back is another.
  std::string reverse_path() const {
    const long mode = device_setting("rp_filter");
    std::vector<Ipv4> senders = peers_;
    if (plain_ip_as("balancer") && config_.service.ipv4) senders.push_back(any_client);
    for (const Ipv4 sender : senders) {
      const std::optional<RouteFacts> back = route_to(sender, patient_.address);
      if (mode == 0 || (back && (mode != 1 || back->local || back->device == device_))) continue;
      throw Error(
          "it drops packets from {} that arrive on {}. Run: sysctl net.ipv4.conf.all.rp_filter=0 "
          "net/ipv4/conf/{}/rp_filter=0",
          sender == any_client ? "phones" : to_string(sender), device_, device_);
    }
    return mode == 0 ? "off" : "on, and passes the fleet's packets";
  }

  std::string arp() const {
    if (device_setting("arp_announce") != 2 || device_setting("arp_ignore") == 0) {
      throw Error(
          "this host would claim the service's address on {}. Run: sysctl net.ipv4.conf.all.arp_announce=2 "
          "net.ipv4.conf.all.arp_ignore=1",
          device_);
    }
    return "it keeps the service's address to itself";
  }

  std::string forwarding() const {
    require_forwarding(config_.service);
    return "on";
  }

  // Threads do the same work at a higher cost, and may be what the operator asked for.
  static std::string xdp() {
    for (const Link& link : list_links()) {
      const uint32_t program = attached_xdp(link.index).id;
      if (program != 0 && program_name(program) == XdpEngine::program_name) return "it forwards in XDP on " + link.name;
    }
    if (!has_capability(CAP_SYS_ADMIN)) return "only root can tell whether it is in use";
    return "not in use, so the threads forward. The balancer's log says why, unless it was given --interface none";
  }

  std::string own_metrics() const {
    std::optional<std::string> metrics = scrape(patient_.address);
    if (!metrics) std::ignore = check_conntrack_room();  // A full table refuses the question too.
    if (!metrics) throw Error("no {0} is running. Run: systemctl enable --now windhover-{0}", patient_.role);
    if (keys_ && !shows_key(*metrics, "flow", fingerprint(keys_->flow))) {
      throw Error("it started with another fleet's node.toml. Run: systemctl restart windhover-{}", patient_.role);
    }
    return std::move(*metrics);
  }

  std::string process() const {
    const std::string metrics = own_metrics();
    if (keys_ && !runs_on(metrics, *keys_)) {
      throw Error("it has not loaded the keys in node.toml. Run: systemctl reload windhover-{}", patient_.role);
    }
    return "it is running";
  }

  // A port on which nothing listens is left to other backends, as long as this one serves some other.
  std::string server() const {
    const std::string metrics = own_metrics();
    std::vector<Ailment> ailments;
    std::vector<Door> doors;
    std::ranges::transform(doors_of(*services_, pool_), std::back_inserter(doors), &PoolDoor::door);
    for (const Door door : doors) {
      const std::string name = service_name_at(*services_, door);
      const std::string service = name.empty() ? "" : fmt::format(R"(,service="{}")", name);
      for (Ill ill{}; ill <= last_of(ill); ill = Ill(static_cast<uint8_t>(ill) + 1)) {
        const std::string labels = fmt::format(R"({{port="{}",family="{}",reason="{}"{}}})", door.service_port(),
                                               door.ipv6 ? "ipv6" : "ipv4", to_string(ill), service);
        if (boost::contains(metrics, "hover_gate_unserved" + labels)) ailments.push_back({door, ill});
      }
    }
    if (ailments.empty()) return "a phone would be served on every port";
    const auto is_shut = [&](Door door) {
      return std::ranges::any_of(ailments,
                                 [&](Ailment one) { return one.door == door && one.ill == Ill::no_listener; });
    };
    const auto is_left_to_others = [&](const Ailment& ailment) {
      return std::ranges::all_of(
          doors, [&](Door door) { return door.service_port() != ailment.door.service_port() || is_shut(door); });
    };
    const std::vector<std::string> reasons = describe_each(ailments, *services_);
    if (std::ranges::all_of(doors, is_shut) || !std::ranges::all_of(ailments, is_left_to_others)) {
      throw Error("{}", fmt::join(reasons, ". Also, "));
    }
    return fmt::format("some ports are left to other backends. {}", fmt::join(reasons, ". Also, "));
  }

  std::string reach() {
    auto answers = scrape_each(peers_);
    std::vector<Ipv4> silent;
    for (size_t i = 0; i < peers_.size(); ++i) {
      if (auto& text = answers[i]) {
        scrapes_.emplace_back(peers_[i], std::move(*text));
      } else {
        silent.push_back(peers_[i]);
      }
    }
    if (!silent.empty()) {
      throw Error("no answer from {} on TCP port {}. Start them, or let UDP {}-{} and TCP {}-{} through",
                  some_of(silent), metrics_port, data_port, control_port, api_port, metrics_port);
    }
    return fmt::format("all {} answer", peers_.size());
  }

  std::string shared_keys() const {
    std::vector<Ipv4> strangers;
    for (const auto& [peer, metrics] : scrapes_) {
      const auto shows = [&text = metrics](const char* use, const std::string& key) {
        return shows_key(text, use, key);
      };
      const auto signs = [&](const ControlKey& key) { return shows("signs", fingerprint(key)); };
      if (!shows("flow", fingerprint(keys_->flow)) || !shows("accepts", fingerprint(keys_->control.front())) ||
          std::ranges::none_of(keys_->control, signs)) {
        strangers.push_back(peer);
      }
    }
    if (!strangers.empty()) {
      throw Error(
          "they do not fit this host's on {}. Give all the same keys/node.toml, and restart those that lacked it",
          some_of(strangers));
    }
    return "they fit this host's";
  }

  std::string api() const {
    const auto status = ApiClient(find_api(patient_.config_path)).get("/v1/status", {{"backends", "false"}});
    if (status.at("stale") == true) throw Error("the controllers have no quorum. Start those that are down");
    if (const boost::json::value why = field(status, "changes_wait"); why.is_string())
      throw Error("changes wait, since {}", why.get_string().c_str());
    return fmt::format("{} accepts the token", status.at("controller").as_string().c_str());
  }

  Patient patient_;
  KeyFolder folder_;
  FleetConfig config_;
  std::optional<NodeKeys> keys_;
  std::string device_;
  std::vector<Ipv4> peers_;
  std::vector<std::pair<Ipv4, std::string>> scrapes_;
  SharedServices services_ = in_force(nullptr, config_).services;
  std::string pool_{default_name};
  std::vector<Address> addresses_;  // Those that a gate should have.
  Findings findings_;
};

}  // namespace

bool Findings::add(std::string_view subject, const std::function<std::string()>& check) {
  try {
    text_ += fmt::format("ok     {}: {}\n", subject, check());
    return true;
  } catch (const Error& fault) {
    text_ += fmt::format("FAULT  {}: {}\n", subject, fault.what());
    ++faults_;
    return false;
  }
}

void Findings::warn(std::string_view subject, std::string_view advice) {
  if (!advice.empty()) text_ += fmt::format("WARN   {}: {}\n", subject, advice);
}

Findings examine(Patient patient) { return Doctor(std::move(patient)).examine(); }

}  // namespace hover
