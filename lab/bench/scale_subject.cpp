#include "lab/bench/scale_subject.hpp"

#include <csignal>
#include <fstream>

#include "fleet/base/text.hpp"
#include "lab/fleet/steady_time.hpp"
#include "os/wait.hpp"

namespace hover::lab {
namespace {

constexpr Duration measuring_time = 4s;

double seconds_since(Instant then) { return to_seconds(now() - then); }

std::string name_of(Role role) { return std::array{"balancer", "gate", "controller"}.at(static_cast<size_t>(role)); }

Command command_for(const ScaleFleet& fleet, Role role, const std::filesystem::path& root) {
  Command command{{program_path("hover"), name_of(role), "--config", root / "fleet.toml", "--address",
                   to_string(ScaleFleet::address(role)), "--state-dir", root / name_of(role)}};
  if (role == Role::controller) command.arguments.emplace_back("--bootstrap");
  if (role == Role::balancer)
    command.arguments.insert(command.arguments.end(),
                             {"--threads", std::to_string(fleet.threads), "--interface", "none"});
  return command;
}

// A gate's programs need an Ethernet device, and a balancer reads the list of its host's sockets. So each gets a host
// at the end of a veth pair. A controller's API is called on loopback.
NetNamespace make_host(Role role) {
  if (role == Role::controller) return NetNamespace::current();
  NetNamespace host = NetNamespace::create();
  const Ipv4 address = ScaleFleet::address(role);
  NetNamespace::current().ip(fmt::format(
      "link add subject type veth peer name eth0 netns {}\nlink set subject up\naddress add {}/32 dev subject\n"
      "route add unicast {} dev subject table local",
      host.path(), ScaleFleet::address(Role::router), address));
  host.ip(fmt::format(
      "link set lo up\nlink set eth0 up\naddress add {}/32 dev eth0\nroute add default via {} dev eth0 onlink", address,
      ScaleFleet::address(Role::router)));
  return host;
}

Child start_in(const NetNamespace& host, const Command& command, const std::filesystem::path& log) {
  const NetNamespace::Visit visit(host);
  return start_logged(command, log);
}

}  // namespace

Subject::Subject(const ScaleFleet& size, Role role, const std::filesystem::path& root)
    : fleet(size),
      host(make_host(role)),
      config(root / "fleet.toml"),
      keys(load_node_keys(KeyFolder(config))),
      role_(role),
      log_(root / (name_of(role) + ".log")),
      state_(root / name_of(role)),
      puppets_(size, role, keys, load_signing_keys(KeyFolder(config)).front()),
      started_(now()),
      child_(start_in(host, command_for(size, role, root), log_)) {}

Subject::~Subject() {
  child_.signal(SIGTERM);
  child_.wait();
  if (role_ != Role::controller) NetNamespace::current().ip("link delete subject");
  std::error_code ignored;
  std::filesystem::remove_all(state_, ignored);  // The next starts from an empty disk.
}

double Subject::await(std::string_view what, const std::function<bool()>& done) {
  for (const Instant deadline = now() + 5min; !done(); std::this_thread::sleep_for(1ms)) {
    if (child_.poll() || now() > deadline) throw Error("gave up waiting for {}: {}", what, tail_of(log_));
  }
  return seconds_since(started_);
}

void Subject::measure(const std::string& name, const Load& load,
                      std::map<std::string, std::function<uint64_t()>> counters) {
  counters["polls"] = [this] { return strings().polls.load(); };
  counters["datagrams"] = [this] { return strings().datagrams.load(); };
  std::map<std::string, uint64_t> before;
  for (const auto& [counter, read] : counters) before[counter] = read();
  const double cpu_before = cpu_s();
  const Instant began = now();
  while (now() - began < measuring_time) load(seconds_since(began));

  const double elapsed_s = seconds_since(began);
  figures[name + "_cores"] = (cpu_s() - cpu_before) / elapsed_s;
  for (const auto& [counter, read] : counters) {
    figures[fmt::format("{}_{}_per_s", name, counter)] = static_cast<double>(read() - before[counter]) / elapsed_s;
  }
}

void Subject::note_memory(const std::string& name) {
  std::ifstream status(fmt::format("/proc/{}/status", child_.pid()));
  for (std::string word; status >> word && word != "VmHWM:";) {
  }
  double kib = 0;
  status >> kib;
  figures[name] = kib * 1024 / 1e6;
}

double Subject::cpu_s() const {
  clockid_t clock{};
  timespec used{};
  clock_getcpuclockid(child_.pid(), &clock);
  checked(clock_gettime(clock, &used), "read the process's CPU time");
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
}

}  // namespace hover::lab
