#include "lab/fleet/hosts.hpp"

#include <algorithm>
#include <csignal>
#include <thread>

#include "lab/fleet/disks.hpp"
#include "lab/fleet/power.hpp"
#include "lab/fleet/tasks.hpp"

namespace hover::lab {
namespace {

constexpr Duration stop_patience = 10s;
// For a stopped server's last FINs to pass its gate.
constexpr Duration last_words = 100ms;

bool is_backend(Node node) { return node.kind == NodeKind::backend; }

Node gate_of(Node backend) { return {NodeKind::gate, backend.index}; }

// Each backend's gate comes before it.
Nodes with_gates(const Nodes& nodes) {
  Nodes all;
  for (const Node node : nodes) {
    if (is_backend(node)) all.push_back(gate_of(node));
    all.push_back(node);
  }
  return all;
}

}  // namespace

void Hosts::start(const Nodes& nodes, DiskState disk) {
  const std::scoped_lock lock(mutex_);
  Nodes overtaken = nodes;
  std::erase_if(overtaken, [&](Node node) { return !units_[node].stopping; });
  kill(overtaken);

  Nodes down;
  std::vector<FabricHost> booting;
  for (Node node : nodes) {
    if (is_backend(node) && is_up(node)) node = gate_of(node);
    const bool host_is_off = node.kind == NodeKind::gate && !is_up(host_of(node));
    if (is_up(node) || host_is_off) continue;
    change_disks({node}, disk);
    down.push_back(node);
    if (network_.has(host_of(node))) continue;
    booting.push_back({node, address(node)});
  }
  for (const FabricHost& host : booting) note_power(programs_.folder, host.address, true);
  network_.add(booting);
  note(down, FactKind::started);
  launch(with_gates(down));
}

void Hosts::launch(const Nodes& nodes) {
  std::vector<Command> commands;
  for (const Node node : nodes) {
    std::filesystem::create_directories(programs_.folder.disk(node));
    commands.push_back(programs_.node(node, address(node), units_[node].mark == 0));
  }
  mark_anew(nodes);
  in_parallel(nodes.size(), [&](std::size_t index) {
    const NetNamespace::Visit visit(network_.space_of(host_of(nodes[index])));
    Unit& unit = units_.at(nodes[index]);
    unit.process = start_logged(commands[index], programs_.folder.log(nodes[index]));
    unit.up = true;
  });
}

Hosts::Marks Hosts::kill(const Nodes& nodes, DiskState disk, bool balancers_hosts_too) {
  const std::scoped_lock lock(mutex_);
  const Nodes victims = those_up(nodes);
  note(victims, FactKind::killed);
  std::vector<FabricHost> balancers;
  for (const Node node : nodes) {
    if (balancers_hosts_too && node.kind == NodeKind::balancer && network_.has(node))
      balancers.push_back({node, address(node)});
  }
  network_.silence(balancers);
  halt(victims);
  network_.remove(balancers);
  change_disks(nodes, disk);
  return mark_anew(nodes);
}

// A backend is cut off before its server dies, so no FIN or RST can leave the host.
void Hosts::halt(const Nodes& nodes) {
  const std::vector<FabricHost> backends = backends_among(nodes);
  network_.silence(backends);
  for (const FabricHost& host : backends) note_power(programs_.folder, host.address, false);
  const Nodes all = those_up(with_gates(nodes));
  for (const bool servers : {false, true}) {
    for (const Node node : all) {
      if (is_backend(node) == servers) units_[node].process->signal(SIGKILL);
    }
    for (const Node node : all) {
      if (is_backend(node) == servers) units_[node].process->wait();
    }
  }
  await(stop_patience, [&] {
    const std::vector<pid_t> left = processes_of(nodes);
    for (const pid_t pid : left) ::kill(pid, SIGKILL);
    return left.empty();
  });
  network_.remove(backends);
  for (const Node node : all) units_[node] = {.generation = units_[node].generation, .mark = units_[node].mark + 1};
}

Hosts::Marks Hosts::begin_stop(const Nodes& nodes, bool after_drain) {
  const std::scoped_lock lock(mutex_);
  const Nodes running = those_up(nodes);
  note(running, FactKind::stopping, after_drain ? ChangeKind::drain : ChangeKind::none);
  Nodes daemons;
  Nodes backends;
  for (const Node node : running) {
    units_[node].stopping = true;
    (is_backend(node) ? backends : daemons).push_back(node);
  }
  for (const Node daemon : daemons) units_[daemon].process->signal(SIGTERM);
  std::set<pid_t> gates;
  for (const Node backend : backends) {
    if (is_up(gate_of(backend))) gates.insert(units_[gate_of(backend)].process->pid());
  }
  for (const pid_t pid : processes_of(backends)) {
    if (!gates.contains(pid)) ::kill(pid, SIGTERM);
  }
  Nodes paused = running;
  std::erase_if(paused, [&](Node node) { return units_[node].pauses == 0; });
  for (const pid_t pid : processes_and_gates_of(paused)) brakes_.resume(pid);
  return mark_anew(nodes);
}

Hosts::Marks Hosts::complete_stop(const Marks& stopping, DiskState disk) {
  await_exit(stopping, false, stop_patience);
  if (std::ranges::any_of(unchanged(stopping), is_backend)) {
    std::this_thread::sleep_for(last_words);
    await_exit(stopping, true, stop_patience);
  }
  const std::scoped_lock lock(mutex_);
  const Nodes nodes = unchanged(stopping);
  const Nodes running = those_up(nodes);
  halt(running);
  note(running, FactKind::stopped);
  change_disks(nodes, disk);
  return marks_of(nodes);
}

// Waits for the nodes' own processes, or else stops the gates of the backends among them and waits for those.
void Hosts::await_exit(const Marks& marks, bool gates_of_backends, Duration patience) {
  bool signalled = !gates_of_backends;
  await(patience, [&] {
    const std::scoped_lock lock(mutex_);
    bool all_ended = true;
    for (const Node node : unchanged(marks)) {
      Unit& unit = units_[gates_of_backends && is_backend(node) ? gate_of(node) : node];
      if (!unit.up) continue;
      unit.stopping = true;
      if (!signalled) unit.process->signal(SIGTERM);
      all_ended &= unit.process->poll().has_value();
    }
    signalled = true;
    return all_ended;
  });
}

Hosts::Marks Hosts::pause(const Nodes& nodes) {
  const std::scoped_lock lock(mutex_);
  const Nodes running = those_up(nodes);
  Nodes awake = running;
  std::erase_if(awake, [&](Node node) { return units_[node].pauses++ > 0; });
  note(awake, FactKind::paused);
  for (const pid_t pid : processes_and_gates_of(awake)) brakes_.pause(pid);
  return marks_of(running);
}

void Hosts::resume(const Marks& paused) {
  const std::scoped_lock lock(mutex_);
  Nodes waking = unchanged(paused);
  std::erase_if(waking, [&](Node node) {
    int& pauses = units_[node].pauses;
    return std::exchange(pauses, std::max(pauses - 1, 0)) != 1;
  });
  std::vector<pid_t> sleepers = processes_of(waking);
  for (const Node node : those_up(with_gates(waking))) {
    if (node.kind != NodeKind::gate) continue;
    // A gate sleeps on while either it or its host is paused.
    const pid_t gate = units_[node].process->pid();
    std::erase(sleepers, gate);
    if (units_[node].pauses + units_[host_of(node)].pauses == 0) sleepers.push_back(gate);
  }
  for (const pid_t pid : sleepers) brakes_.resume(pid);
  note(waking, FactKind::resumed);
}

void Hosts::starve(const Marks& marks, double share, Instant end) {
  const std::scoped_lock lock(mutex_);
  for (const pid_t pid : processes_and_gates_of(unchanged(marks))) brakes_.starve(pid, share, end);
}

std::set<pid_t> Hosts::processes_and_gates_of(const Nodes& nodes) {
  const std::vector<pid_t> on_hosts = processes_of(nodes);
  std::set<pid_t> all(on_hosts.begin(), on_hosts.end());
  for (const Node node : those_up(nodes)) {
    if (node.kind == NodeKind::gate) all.insert(units_[node].process->pid());
  }
  return all;
}

// Everything on the nodes' hosts. A gate has no host of its own.
std::vector<pid_t> Hosts::processes_of(const Nodes& nodes) {
  std::vector<const NetNamespace*> namespaces;
  for (const Node node : nodes) {
    if (network_.has(node)) namespaces.push_back(&network_.space_of(node));
  }
  return processes_in(namespaces);
}

void Hosts::replace(Node backend) {
  const std::scoped_lock lock(mutex_);
  if (is_up(backend)) kill({backend});
  change_disk(programs_.folder, backend, DiskState::empty);
  ++units_[backend].generation;
}

void Hosts::abandon() {
  mutex_.lock();
  ::kill(-1, SIGKILL);  // In the sandbox's process namespace, that is all but init and the caller.
}

bool Hosts::server_failed(Node backend) {
  const std::scoped_lock lock(mutex_);
  return is_up(backend) && units_[backend].process->poll().value_or(0) != 0;
}

std::vector<std::string> Hosts::collect_crashes() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> crashes;
  for (auto& [node, unit] : units_) {
    if (!unit.up || unit.stopping || !unit.process->poll()) continue;
    // A server that a user supplied may well have gone into the background.
    if (is_backend(node) && !programs_.serve.empty()) continue;
    crashes.push_back(fmt::format("{} ended by itself, with exit code {}:{}", name_of(node), *unit.process->poll(),
                                  tail_of(programs_.folder.log(node))));
    halt({node});
  }
  return crashes;
}

Nodes Hosts::unchanged(const Marks& marks) {
  const std::scoped_lock lock(mutex_);
  Nodes nodes;
  for (const auto& [node, mark] : marks) {
    if (units_[node].mark == mark) nodes.push_back(node);
  }
  return nodes;
}

bool Hosts::is_up(Node node) {
  const std::scoped_lock lock(mutex_);
  return units_[node].up;
}

std::uint32_t Hosts::address(Node node) {
  const std::scoped_lock lock(mutex_);
  return address_of(node, units_[host_of(node)].generation);
}

std::string Hosts::namespace_path(Node host) {
  const std::scoped_lock lock(mutex_);
  if (!network_.has(host)) throw Error("{0} is down. Start it with `hover-lab do start {0}`", name_of(host));
  return network_.space_of(host).path();
}

void Hosts::change_disks(const Nodes& nodes, DiskState disk) {
  if (disk != DiskState::kept) note(nodes, FactKind::lost_disk);
  for (const Node node : nodes) change_disk(programs_.folder, node, disk);
}

void Hosts::note(const Nodes& nodes, FactKind kind, ChangeKind change) {
  for (const Node node : nodes) facts_.note({.kind = kind, .node = node, .address = address(node), .change = change});
}

std::vector<FabricHost> Hosts::backends_among(const Nodes& nodes) {
  std::vector<FabricHost> backends;
  for (const Node node : nodes) {
    if (is_backend(node)) backends.push_back({node, address(node)});
  }
  return backends;
}

Nodes Hosts::those_up(Nodes nodes) {
  std::erase_if(nodes, [&](Node node) { return !units_[node].up; });
  return nodes;
}

Hosts::Marks Hosts::marks_of(const Nodes& nodes) {
  const std::scoped_lock lock(mutex_);
  Marks marks;
  for (const Node node : nodes) marks[node] = units_[node].mark;
  return marks;
}

Hosts::Marks Hosts::mark_anew(const Nodes& nodes) {
  for (const Node node : nodes) ++units_[node].mark;
  return marks_of(nodes);
}

}  // namespace hover::lab
