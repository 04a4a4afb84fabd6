#include "lab/run/rollout.hpp"

#include <algorithm>
#include <thread>

#include "lab/fleet/tasks.hpp"

namespace hover::lab {

Rollout::Rollout(Lab& lab) : lab_(lab), outside_(Lineup(lab.scenario.fleet).outside) {
  for (const Node backend : lab.local(NodeKind::backend))
    weights_[backend] = lab.scenario.fleet.weight_of(backend.index);
}

std::shared_future<void> Rollout::change(ChangeKind change, const Nodes& backends, int weight, Manner manner) {
  const std::scoped_lock lock(mutex_);
  const Nodes serving = members(backends);
  for (const Node backend : backends) {
    if (change == ChangeKind::weight) weights_[backend] = weight;
    if (change == ChangeKind::add) outside_.erase(backend);
    if (change == ChangeKind::remove) outside_.insert(backend);
    // The operator has overruled the deploy.
    const auto turn = turns_.find(backend);
    const bool ends_drain = change != ChangeKind::drain && change != ChangeKind::weight;
    if (ends_drain && turn != turns_.end() && !turn->second.restarting) turns_.erase(turn);
  }
  // The control plane refuses to remove most of its capacity at once, or its last backend, unless that is draining.
  if (change == ChangeKind::remove && !manner.force) lab_.api->submit(ChangeKind::drain, subjects(serving), manner);
  return lab_.api->submit(change, subjects(backends), manner);
}

Nodes Rollout::members(Nodes backends) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(backends, [&](Node backend) { return outside_.contains(backend); });
  return backends;
}

std::vector<Subject> Rollout::subjects(const Nodes& backends) {
  std::vector<Subject> all;
  for (const Node backend : backends) all.push_back({{backend, lab_.hosts.address(backend)}, weights_.at(backend)});
  return all;
}

void Rollout::deploy(const Event& event, Instant start) {
  std::call_once(watching_, [this] { in_background([this] { watch_drains(); }); });
  std::map<double, Nodes> steps;
  for (std::size_t position = 0; position < event.targets.size(); ++position) {
    const Node backend = event.targets[position];
    if (lab_.plan.is_local(backend)) steps[deploy_offset_s(event, position)].push_back(backend);
  }
  for (const auto& [offset_s, backends] : steps) {
    std::this_thread::sleep_until(start + from_seconds(offset_s));
    step(backends, event);
  }
}

void Rollout::step(const Nodes& backends, const Event& deploy) {
  const std::scoped_lock lock(mutex_);
  if (stopped_) return;
  Nodes due = members(backends);
  std::erase_if(due, [&](Node backend) { return turns_.contains(backend); });
  const std::shared_future<void> drain = change(ChangeKind::drain, due, 0, {.spread_s = deploy.spread_s});
  for (const Node backend : due) turns_[backend] = {drain, deploy.replace};
}

// Those whose drain has been acknowledged. A deadline counts from then, so it never passes before the promised one.
std::vector<FabricHost> Rollout::draining() {
  const std::scoped_lock lock(mutex_);
  std::vector<FabricHost> hosts;
  for (auto& [backend, turn] : turns_) {
    if (turn.restarting || turn.drain.wait_for(0s) != std::future_status::ready) continue;
    if (!turn.deadline) turn.deadline = steady_now() + from_seconds(lab_.scenario.fleet.drain_deadline_s);
    hosts.push_back({backend, lab_.hosts.address(backend)});
  }
  return hosts;
}

void Rollout::watch_drains() {
  // However many machines there are, the controllers get about twenty questions a second at most.
  const Duration pause = std::max<Duration>(200ms, lab_.plan.machines * 50ms);
  for (; !stopped_; std::this_thread::sleep_for(pause)) {
    const std::vector<FabricHost> hosts = draining();
    if (hosts.empty()) continue;
    auto listed = lab_.api->list(hosts).value_or(std::map<std::uint32_t, Listing>());
    const std::scoped_lock lock(mutex_);
    Nodes due;
    for (const FabricHost& host : hosts) {
      const auto turn = turns_.find(host.node);
      if (stopped_ || turn == turns_.end() || !turn->second.deadline) continue;
      turn->second.restarting = listed[host.address].drained || steady_now() >= *turn->second.deadline;
      if (turn->second.restarting) due.push_back(host.node);
    }
    if (!due.empty()) in_background([this, due] { restart(due); });
  }
}

void Rollout::restart(const Nodes& backends) {
  lab_.hosts.complete_stop(lab_.hosts.begin_stop(backends, true));
  const std::scoped_lock lock(mutex_);
  Nodes kept;
  Nodes replaced;
  for (const Node backend : members(backends)) (turns_.at(backend).replace ? replaced : kept).push_back(backend);
  for (const Node backend : backends) turns_.erase(backend);

  // The old host has gone, so there is no gate left to report that it is empty.
  lab_.api->submit(ChangeKind::remove, subjects(replaced), {.force = true});
  for (const Node backend : replaced) lab_.hosts.replace(backend);
  lab_.hosts.start(backends);
  change(ChangeKind::add, replaced);
  change(ChangeKind::undrain, kept);
}

void Rollout::settle() {
  await(1min, [&] {
    const std::scoped_lock lock(mutex_);
    return std::ranges::none_of(turns_, [](const auto& turn) { return turn.second.restarting; });
  });
}

}  // namespace hover::lab
