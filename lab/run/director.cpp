#include "lab/run/director.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <thread>

#include "lab/fleet/tasks.hpp"
#include "lab/run/describe.hpp"
#include "lab/scenario/event.hpp"

namespace hover::lab {
namespace {

constexpr Node leader_node{NodeKind::control, leader_index};
constexpr Duration election_patience = 10s;
constexpr Duration leader_notice = 500ms;

bool names_leader(const Nodes& nodes) { return std::ranges::count(nodes, leader_node) > 0; }

// Runs `undo` when the event's `for_s` is over, if it has one.
void afterwards(const Event& event, Instant start, std::function<void()> undo) {
  if (!event.for_s) return;
  in_background([end = start + from_seconds(*event.for_s), undo = std::move(undo)] {
    std::this_thread::sleep_until(end);
    undo();
  });
}

Nodes hosts_of(const Nodes& nodes, const Plan& plan) {
  std::set<Node> hosts;
  for (const Node node : nodes) {
    hosts.insert(host_of(node));
    if (node.kind != NodeKind::router) continue;
    for (const Node router : nodes_of(NodeKind::router, plan.routers)) hosts.insert(router);
  }
  return {hosts.begin(), hosts.end()};
}

ChangeKind change_for(Action action) {
  static const std::map<Action, ChangeKind> changes{{Action::add, ChangeKind::add},
                                                    {Action::drain, ChangeKind::drain},
                                                    {Action::undrain, ChangeKind::undrain},
                                                    {Action::remove, ChangeKind::remove},
                                                    {Action::weight, ChangeKind::weight}};
  return changes.at(action);
}

}  // namespace

void Director::play() {
  const auto needs_leader = [](const Event& event) { return names_leader(event.targets) || names_leader(event.from); };
  for (const Event& event : lab_.scenario.events) {
    // An election must not hold up other events.
    if (needs_leader(event)) in_background([this, &event] { begin_on_leader(event); });
  }
  for (const Event& event : lab_.scenario.events) {
    if (needs_leader(event)) continue;
    std::this_thread::sleep_until(lab_.instant_of(event.at_s));
    begin_on_time(event);
  }
  std::this_thread::sleep_until(lab_.instant_of(lab_.scenario.duration_s));
  over_ = true;
  rollout_.stop();
}

// On several machines, each asks a moment early. A slow one would otherwise find, and hit, the next leader too.
void Director::begin_on_leader(Event event) {
  const Duration notice = lab_.plan.machines > 1 ? leader_notice : 0s;
  std::this_thread::sleep_until(lab_.instant_of(event.at_s) - notice);
  event = resolved(event);
  std::this_thread::sleep_for(notice);
  begin_on_time(event);
}

void Director::begin_on_time(const Event& event) {
  if (lab_.plan.machine == 0) lab_.say(describe(event));
  const std::shared_future<void> answer = begin(event, lab_.instant_of(event.at_s));
  if (!answer.valid()) return;
  in_background([answer, event] {
    try {
      answer.get();
    } catch (const Error& refusal) {
      throw Error("the event at {} s ({}) was refused: {}", event.at_s, describe(event), refusal.what());
    }
  });
}

void Director::perform(const Event& event) {
  lab_.say(describe(event));
  const std::shared_future<void> answer = begin(resolved(event), steady_now());
  if (answer.valid()) answer.get();
}

Event Director::resolved(Event event) {
  if (!names_leader(event.targets) && !names_leader(event.from)) return event;
  std::optional<Node> leader;
  const auto found = [&] { return (leader = lab_.api->leader()).has_value(); };
  // A machine with no controller cannot hold the target, so it need not ask for that.
  const bool matters = names_leader(event.from) || !lab_.local(NodeKind::control).empty();
  if (matters && !await(election_patience, found, 100ms)) {
    if (!lab_.plan.checked) throw Error("control:leader: the control plane has no leader; name a controller by number");
    lab_.say("the control plane has no leader, so the event passes it by");
  }
  for (Nodes* nodes : {&event.targets, &event.from}) {
    if (leader) std::ranges::replace(*nodes, leader_node, *leader);
  }
  return event;
}

std::shared_future<void> Director::begin(Event event, Instant start) {
  std::erase(event.targets, leader_node);
  if (std::erase(event.from, leader_node) > 0 && event.from.empty()) return {};
  const bool rolling = event.action == Action::deploy || event.action == Action::patch;
  if (!rolling && event.action != Action::lose) event.targets = lab_.plan.local(event.targets);
  switch (event.action) {
    case Action::kill:
    case Action::crash:
    case Action::stop:
      shut_down(event, start);
      break;
    case Action::start:
      lab_.hosts.start(event.targets, event.disk);
      break;
    case Action::pause:
      pause(event, start);
      break;
    case Action::starve:
      starve(event, start);
      break;
    case Action::stall:
      stall(event, start);
      break;
    case Action::limit:
      limit(event, start);
      break;
    case Action::partition:
    case Action::lag:
      break_links(event, start);
      break;
    case Action::lose:
      lose(event, start);
      break;
    case Action::deploy:
      in_background([=, this] { rollout_.deploy(event, start); });
      break;
    case Action::patch:
      in_background([=, this] { patch(event, start); });
      break;
    case Action::rehash:
      if (lab_.plan.machine == 0) lab_.facts.note({.kind = FactKind::rehashed});
      lab_.tell("rehash");
      break;
    case Action::rebind:
      lab_.tell(fmt::format("rebind {:f}", event.share));
      break;
    case Action::flood:
      lab_.tell(fmt::format("flood {} {} {:f} {}", name_of(event.kind), event.flows, *event.for_s,
                            event.service.value_or(0)));
      break;
    case Action::surge:
      lab_.tell(fmt::format("surge {} {:f} {}", event.connections, *event.for_s, event.service.value_or(-1)));
      break;
    case Action::rebalance:
      if (lab_.plan.machine == 0) in_background([this, rate = event.rate] { lab_.api->rebalance(rate, over_); });
      break;
    default:
      // A range in a scenario may take in spares, which have no drain or weight to change.
      if (lab_.plan.checked && event.action != Action::add) event.targets = rollout_.members(event.targets);
      return rollout_.change(change_for(event.action), event.targets, event.weight,
                             {.force = event.force, .spread_s = event.spread_s});
  }
  return {};
}

void Director::shut_down(const Event& event, Instant start) {
  Hosts& hosts = lab_.hosts;
  const auto restart_later = [event, start, &hosts](const Hosts::Marks& down) {
    afterwards(event, start, [down, &hosts] { hosts.start(hosts.unchanged(down)); });
  };
  if (event.action != Action::stop) {
    restart_later(hosts.kill(event.targets, event.disk, event.action == Action::crash));
    return;
  }
  in_background([stopping = hosts.begin_stop(event.targets), disk = event.disk, restart_later, &hosts] {
    restart_later(hosts.complete_stop(stopping, disk));
  });
}

void Director::pause(const Event& event, Instant start) {
  const Hosts::Marks paused = lab_.hosts.pause(event.targets);
  afterwards(event, start, [this, paused] { lab_.hosts.resume(paused); });
  const std::scoped_lock lock(mutex_);
  if (!event.for_s && !paused.empty()) endless_pauses_.push_back(paused);
}

// It ends with the scenario's duration at the latest. Meanwhile the nodes may start more processes.
void Director::starve(const Event& event, Instant start) {
  static constexpr Duration look_every = 250ms;
  Instant end = event.for_s ? start + from_seconds(*event.for_s) : Instant::max();
  if (lab_.plan.checked) end = std::min(end, lab_.instant_of(lab_.scenario.duration_s));
  const auto hold = [&hosts = lab_.hosts, marks = lab_.hosts.marks_of(event.targets), share = event.cpu, end] {
    hosts.starve(marks, share, end);
    return steady_now() + look_every >= end || hosts.unchanged(marks).empty();
  };
  if (!hold()) in_background([hold] { await(from_seconds(max_seconds), hold, look_every); });
}

// Hosts stall out of step, as those of different machines would.
void Director::stall(const Event& event, Instant start) {
  const Duration period = from_seconds(event.every_s);
  Instant end = start + from_seconds(*event.for_s);
  if (lab_.plan.checked) end = std::min(end, lab_.instant_of(lab_.scenario.duration_s));
  std::map<Node, Bursts> stalls;
  for (const Node host : hosts_of(event.targets, lab_.plan)) {
    const double phase = std::fmod(host.index * std::numbers::phi, 1);
    stalls[host] = {start + from_seconds(phase * event.every_s), end, period,
                    from_seconds(event.share * event.every_s)};
  }
  if (stalls.empty()) return;
  afterwards(event, start, [this, fault = lab_.links.hold(stalls)] { lab_.links.lift(fault); });
  for (const auto& entry : stalls) {
    in_background([this, host = entry.first, bursts = entry.second] {
      for (Instant begin = bursts.first; begin < bursts.end; begin += bursts.period) {
        std::this_thread::sleep_until(begin);
        const Hosts::Marks paused = lab_.hosts.pause({host});
        std::this_thread::sleep_until(bursts.next_rest(begin));
        lab_.hosts.resume(paused);
      }
    });
  }
}

void Director::limit(const Event& event, Instant start) {
  const Nodes hosts = hosts_of(event.targets, lab_.plan);
  if (hosts.empty()) return;
  const LinkFaults::Id fault = lab_.links.limit(hosts, {event.packets_per_s, event.inbound});
  afterwards(event, start, [this, fault] { lab_.links.lift(fault); });
}

void Director::wake(NodeKind kind) {
  const std::scoped_lock lock(mutex_);
  for (Hosts::Marks paused : endless_pauses_) {
    std::erase_if(paused, [&](const auto& mark) { return mark.first.kind != kind; });
    if (!paused.empty()) lab_.hosts.resume(paused);
  }
}

void Director::break_links(const Event& event, Instant start) {
  const Nodes hosts = hosts_of(event.targets, lab_.plan);
  const Nodes from = hosts_of(event.from, lab_.plan);
  const bool lag = event.action == Action::lag;
  if (hosts.empty() || (!lag && from.empty())) return;
  const LinkFaults::Id fault =
      lag ? lab_.links.lag(hosts, from_seconds(event.delay_s)) : lab_.links.cut(hosts, from, event.one_way);
  afterwards(event, start, [this, fault] { lab_.links.lift(fault); });
}

// Each packet must meet the rule once. That happens on its sender's machine, but a router's packets may leave theirs
// without crossing the fabric, so they meet it on arrival.
void Director::lose(const Event& event, Instant start) {
  Nodes senders = hosts_of(event.targets, lab_.plan);
  Nodes receivers = hosts_of(event.from, lab_.plan);
  if (!senders.empty() && senders.front().kind == NodeKind::router) {
    receivers = receivers.empty() ? lab_.local(NodeKind::balancer) : lab_.plan.local(receivers);
    if (receivers.empty()) return;
  } else {
    senders = lab_.plan.local(senders);
    if (senders.empty()) return;
  }
  const LinkFaults::Id fault = lab_.links.lose(senders, receivers, {event.share, event.over_bytes, event.by_path});
  afterwards(event, start, [this, fault] { lab_.links.lift(fault); });
}

void Director::patch(const Event& event, Instant start) {
  Hosts& hosts = lab_.hosts;
  for (std::size_t turn = 0; turn < event.targets.size(); ++turn) {
    std::this_thread::sleep_until(start + from_seconds(event.every_s * static_cast<double>(turn)));
    const Node balancer = event.targets[turn];
    if (over_ || !lab_.plan.is_local(balancer) || !hosts.is_up(balancer)) continue;
    hosts.start(hosts.unchanged(hosts.complete_stop(hosts.begin_stop({balancer}))));
  }
}

}  // namespace hover::lab
