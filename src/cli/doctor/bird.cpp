#include "cli/doctor/bird.hpp"

#include <fmt/ranges.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <iomanip>
#include <sstream>
#include <vector>

#include "fleet/base/prefix.hpp"
#include "fleet/base/text.hpp"
#include "os/net/host_facts.hpp"
#include "os/wait.hpp"

namespace hover {
namespace {

constexpr std::string_view socket_path = "/run/bird/bird.ctl";

// BIRD's control socket. A reply's lines may start with a four-digit code, and only the last has a space after it.
class BirdClient {
 public:
  BirdClient() : fd_(checked(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket")) {
    sockaddr_un address{.sun_family = AF_UNIX};
    socket_path.copy(address.sun_path, socket_path.size());
    checked(connect(fd_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
            fmt::format("reach BIRD at {}. Be root, and run `systemctl start bird`", socket_path));
    read_reply();
  }

  std::vector<std::string> ask(const std::string& command) {
    const std::string line = command + "\n";
    checked(send(fd_.get(), line.data(), line.size(), MSG_NOSIGNAL), "write to BIRD");
    return read_reply();
  }

 private:
  std::vector<std::string> read_reply() {
    std::vector<std::string> lines;
    for (std::string text;;) {
      std::array<char, 4096> buffer{};
      wait_readable({fd_.get()}, 1s);
      const ssize_t size = read(fd_.get(), buffer.data(), buffer.size());
      if (size <= 0) throw Error("BIRD does not answer. Run: systemctl restart bird");
      text.append(buffer.data(), size);
      for (size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
        const bool coded = end > 4 && text[0] != ' ';
        lines.push_back(text.substr(0, end).erase(0, coded ? 5 : 1));
        if (coded && text[4] == ' ') return lines;
      }
    }
  }

  Fd fd_;
};

std::vector<std::string> established_sessions(BirdClient& bird) {
  std::vector<std::string> names;
  for (const std::string& line : bird.ask("show protocols")) {
    if (boost::contains(line, " BGP ") && boost::contains(line, " Established")) {
      names.push_back(line.substr(0, line.find(' ')));
    }
  }
  return names;
}

std::vector<Prefix> announced_to(BirdClient& bird, const std::string& session) {
  std::vector<Prefix> prefixes;
  for (const std::string& line : bird.ask(fmt::format("show route export '{}'", session))) {
    const std::string first = line.substr(0, line.find(' '));
    if (boost::contains(first, "/")) prefixes.push_back(parse_prefix(first));
  }
  return prefixes;
}

// The first address of the prefix that no service has, if there is one.
std::optional<Address> unused_in(const Prefix& prefix, const Services& services) {
  const std::string text = to_string(prefix);
  Address address = parse_address(text.substr(0, text.find('/'))).value();
  const auto has_it = [&](const ServiceEntry& service) { return service.ipv4 == address || service.ipv6 == address; };
  while (std::ranges::any_of(services, has_it)) address.tail = htobe64(be64toh(address.tail) + 1);
  return prefix.contains(Prefix::of(address)) ? std::optional(address) : std::nullopt;
}

// The value of each sample of a balancer's metric that has one label.
std::vector<std::string> labels_of(const std::string& metrics, std::string_view name) {
  std::vector<std::string> values;
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(fmt::format("hover_balancer_{}{{", name))) continue;
    std::istringstream(line.substr(line.find('"'))) >> std::quoted(values.emplace_back());
  }
  return values;
}

// Of a balancer's metric that has no label. Zero if it is not there.
double value_of(const std::string& metrics, std::string_view name) {
  const std::string start = fmt::format("\nhover_balancer_{} ", name);
  const size_t at = metrics.find(start);
  return at == std::string::npos ? 0 : std::strtod(&metrics[at + start.size()], nullptr);
}

// A session whose BFD never came up stays established. BFD is the balancer's to answer, unless BIRD listens for it.
void require_bfd(BirdClient& bird, const std::string& session, const std::vector<std::string>& asking) {
  constexpr std::string_view heading = "Neighbor address: ";
  for (const std::string& line : bird.ask(fmt::format("show protocols all '{}'", session))) {
    const size_t at = line.find(heading);
    if (at == std::string::npos) continue;
    const std::string router = line.substr(at + heading.size(), line.find('%') - at - heading.size());
    const auto is_up = [&](const std::string& row) {
      return row.starts_with(router + " ") && boost::contains(row, " Up ");
    };
    if (std::ranges::count(asking, router) == 0 && std::ranges::none_of(bird.ask("show bfd sessions"), is_up)) {
      throw Error("{} does not answer BFD, so it would notice this host's loss only after seconds. Switch BFD on there",
                  router);
    }
  }
}

// BIRD chooses a session's next hop as it comes up. Without one it sends no IPv6 route, though its filter passes them.
void require_ipv6_next_hop(BirdClient& bird, const std::string& session) {
  const auto is_ipv6 = [](const Prefix& prefix) { return prefix.is_ipv6; };
  if (std::ranges::none_of(announced_to(bird, session), is_ipv6)) return;
  for (const std::string& line : bird.ask(fmt::format("show protocols all '{}'", session))) {
    if (!boost::contains(line, "BGP Next hop:") || !line.ends_with(" ::")) continue;
    throw Error(
        "BIRD sends no IPv6 route to {0}, since it has no next hop. Give that protocol `ipv6 {{ next hop address "
        "ADDRESS; }};` with this host's address, and run: birdc configure && birdc restart {0}",
        session);
  }
}

void require_announced(const Services& services, const std::vector<Prefix>& announced, const std::string& session) {
  for (const ServiceEntry& service : services) {
    for (const Address& address : {service.ipv4, service.ipv6}) {
      const auto covers = [&](const Prefix& prefix) { return prefix.contains(Prefix::of(address)); };
      if (!address || service.stage != ServiceStage::open || std::ranges::any_of(announced, covers)) continue;
      throw Error(
          "BIRD does not announce {0}/{1} to {2}. Start the balancer and wait until it is ready; if it is, give BIRD "
          "`route {0}/{1} via WINDHOVER bfd;`",
          address, address.size() * 8, session);
    }
  }
}

}  // namespace

std::string check_announcement(const Services& services, const std::string& metrics) {
  if (const auto faults = labels_of(metrics, "fault"); !faults.empty())
    throw Error("the balancer cannot carry every packet, and withdraws if its peers can: {}", faults.front());
  const std::vector<std::string> asking = labels_of(metrics, "bfd_session");
  if (!asking.empty() && !std::filesystem::exists(socket_path)) {
    return fmt::format("there is no BIRD, and {} follow the balancer by BFD", fmt::join(asking, ", "));
  }
  if (value_of(metrics, "routed") != 0 && !std::filesystem::exists(socket_path))
    return "there is no BIRD, but a router sends to the balancer or follows its state";
  BirdClient bird;
  const std::vector<std::string> sessions = established_sessions(bird);
  if (sessions.empty())
    throw Error("no BGP session is up. Run `birdc show protocols all`, and check the router's side");
  for (const std::string& session : sessions) require_announced(services, announced_to(bird, session), session);
  for (const std::string& session : sessions) require_ipv6_next_hop(bird, session);
  for (const std::string& session : sessions) require_bfd(bird, session, asking);
  return fmt::format("BIRD announces {} to {}", services.size() == 1 ? "the service" : "every service",
                     fmt::join(sessions, ", "));
}

std::string advise_on_bfd(const std::string& metrics) {
  constexpr double quick_s = 1;
  const double detection_s = value_of(metrics, "bfd_detection_seconds");
  if (detection_s <= quick_s) return "";
  return fmt::format(
      "a router would take {:g} s to notice this host's crash, and clients would wait about twice that. Shorten its "
      "interval, to 300 ms or less if it can",
      detection_s);
}

std::string check_unused_addresses(const Services& services) {
  if (!std::filesystem::exists(socket_path)) return "this host announces none";
  BirdClient bird;
  for (const std::string& session : established_sessions(bird)) {
    for (const Prefix& prefix : announced_to(bird, session)) {
      if (prefix.length == (prefix.is_ipv6 ? 128 : 32)) continue;  // It may be for a service that is still to come.
      const std::optional<Address> unused = unused_in(prefix, services);
      const std::optional<RouteFacts> route = unused ? route_to_address(*unused) : std::nullopt;
      if (!route || route->local) continue;
      throw Error(
          "packets for the rest of {0} go back to the router, in a loop. Run: ip route add blackhole {0} metric 1000",
          to_string(prefix));
    }
  }
  return "none goes back to the router";
}

}  // namespace hover
