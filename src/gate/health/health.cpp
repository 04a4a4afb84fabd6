#include "gate/health/health.hpp"

#include <algorithm>
#include <utility>

#include "gate/udp/host.hpp"

namespace hover {
namespace {

// In looks. A frozen server is found in 1.3 s, and a firewall in 1 s, which leaves time for a poll within 2 s.
constexpr uint32_t unattended_until_knock = 3;
constexpr uint32_t waited_until_stuck = 10;
constexpr uint32_t probe_interval = 5;
constexpr uint32_t unanswered_until_blocked = 5;

constexpr uint32_t longest_trial = unattended_until_knock + waited_until_stuck + 2;

// A server that accepts one connection now and then stays out, and does not flap.
constexpr uint32_t progress_until_trusted = waited_until_stuck + 2;

bool has_udp_listener(Host& host, const Address& service, uint16_t port) {
  return host.udp() != nullptr && host.udp()->listens(service, port);
}

}  // namespace

std::optional<Ill> Health::Watched::ill() const {
  if (listener == Listener::none) return Ill::no_listener;
  if (stuck_for != 0) return Ill::not_accepting;
  if (diverted) return Ill::diverted;
  if (unanswered > unanswered_until_blocked) return Ill::blocked;
  return std::nullopt;
}

bool Health::watches(std::span<const PoolDoor> doors) const {
  return std::ranges::equal(doors, doors_, {}, {}, &Watched::at);
}

void Health::examine(std::span<const PoolDoor> doors, bool may_knock) {
  ++looks_;
  if (!watches(doors)) {
    for (uint32_t index = 0; index < doors_.size(); ++index) take_answer(doors_[index], index);
    std::vector<Watched> next;
    for (const PoolDoor& at : doors) {
      const Watched* known = find(at.door);
      next.emplace_back(known != nullptr ? *known : Watched{}).at = at;
    }
    doors_ = std::move(next);
  }
  for (uint32_t index = 0; index < doors_.size(); ++index) {
    Watched& watched = doors_[index];
    if (watched.at.door.protocol != Protocol::tcp) {
      watched.listener =
          has_udp_listener(host_, watched.at.address, watched.at.door.port) ? Listener::ready : Listener::none;
      watched.trial_left = 0;
      continue;
    }
    watch_queue(watched, may_knock);
    probe(watched, index);
    judge_trial(watched, may_knock);
    watched.outcomes.note_queue_stands(watched.waited);
    // A look shows the end of a fault that it can see, at once and at no client's cost.
    if (watched.ill()) watched.outcomes.forgive();
    const uint32_t served = watched.outcomes.served();
    watched.outcomes.tick([&](const Flow& flow) {
      const SocketView socket = host_.socket(watched.at.address, flow);
      return socket.state == SocketState::open && socket.send_next == socket.own_isn() + 1;
    });
    ever_served_ += watched.outcomes.served() - served;
  }
}

Health::Watched* Health::find(Door door) {
  const auto found = std::ranges::find_if(doors_, [&](const Watched& watched) { return watched.at.door == door; });
  return found != doors_.end() ? &*found : nullptr;
}

void Health::take(const Notice& notice, bool is_new) {
  Watched* watched = door_of(notice.flow);
  if (watched == nullptr) return;
  if (notice.kind == Notice::Kind::answered) watched->outcomes.note_answered();
  if (notice.kind == Notice::Kind::opened) watched->unattended = 0;
  if (is_new) watched->outcomes.note_opened(notice.flow);
  if (notice.ending == Notice::Ending::hung_up) watched->outcomes.note_hung_up(notice.flow);
  if (notice.ending == Notice::Ending::unused) watched->outcomes.note_unused(notice.flow);
}

void Health::note_dropped(const Flow& flow) {
  if (Watched* watched = door_of(flow)) watched->outcomes.note_dropped(flow);
}

void Health::note_behind(uint32_t doors, uint32_t left_behind) {
  for (Watched& watched : doors_) {
    if ((doors >> watched.at.index & 1) != 0) watched.outcomes.note_behind((left_behind >> watched.at.index & 1) != 0);
  }
}

void Health::forgive(bool ipv6) {
  for (Watched& watched : doors_) {
    if (watched.at.door.ipv6 == ipv6) watched.outcomes.forgive();
  }
}

uint32_t Health::doors_that_reply() const {
  uint32_t doors = 0;
  for (const Watched& watched : doors_) doors |= watched.outcomes.replies() ? 1U << watched.at.index : 0;
  return doors;
}

std::vector<uint32_t> Health::maybe_served() const {
  const auto has_any = [](const Watched& watched) { return watched.outcomes.in_doubt() != 0; };
  return std::ranges::any_of(doors_, has_any) ? by_door(&Outcomes::in_doubt) : std::vector<uint32_t>();
}

std::vector<uint32_t> Health::by_door(uint32_t (Outcomes::*count)() const) const {
  std::vector<uint32_t> counts;
  for (const Watched& watched : doors_) {
    counts.resize(std::max<size_t>(counts.size(), watched.at.index + 1));
    counts[watched.at.index] = (watched.outcomes.*count)();
  }
  return counts;
}

// A busy server is slow to accept, but the oldest connection in its queue keeps changing.
void Health::watch_queue(Watched& watched, bool may_knock) {
  const Address& service = watched.at.address;
  // No client has port 0, so this flow can only find a listener.
  const Address caller{service.head, service.tail ^ uint64_t{watched.caller} << 56};
  const QueueView queue = host_.queue(service, {caller, 0, watched.at.door.port});
  watched.listener = queue.listener;
  const bool progressed = std::exchange(watched.oldest, queue.oldest) != queue.oldest;
  watched.waited = queue.oldest == 0 || progressed ? 0 : watched.waited + 1;
  watched.unattended = queue.oldest == 0 && queue.unattended ? watched.unattended + 1 : 0;
  if (queue.oldest == 0 && !queue.unattended) ++watched.caller;

  if (watched.waited >= waited_until_stuck) {
    watched.stuck_for = progress_until_trusted;
  } else if (watched.stuck_for != 0) {
    watched.stuck_for = queue.oldest == 0 && !queue.unattended ? 0 : watched.stuck_for - 1;
  }
  if (!may_knock) watched.unattended = std::min(watched.unattended, unattended_until_knock - 1);
  if (watched.unattended % (2 * unattended_until_knock) == unattended_until_knock) {
    host_.knock(service, watched.at.door.port);
  }
}

// A new door has had no probe, and a gate that is not active does not knock. An answer and a thread that waits to
// accept end the trial early. It does not run out while a connection waits, which may yet show a frozen server.
void Health::judge_trial(Watched& watched, bool is_active) {
  const bool is_sound = watched.has_answered && watched.oldest == 0 && watched.unattended == 0;
  if (is_sound && !watched.ill()) {
    watched.trial_left = 0;
  } else if (!is_active || watched.ill() || watched.trial_left > longest_trial) {
    watched.trial_left = longest_trial;
  } else if (watched.trial_left > (watched.waited != 0 ? 1 : 0)) {
    --watched.trial_left;
  }
}

void Health::take_answer(Watched& watched, uint32_t index) {
  const ProbeAnswer answer = host_.take_probe_answer(index);
  if (std::exchange(watched.place, index) != index) {
    watched.probe_in = 0;  // That answer was for the door that had this place before.
  } else if (answer != ProbeAnswer::none) {
    watched.unanswered = 0;
    watched.has_answered = true;
    watched.diverted = answer == ProbeAnswer::diverted;
  }
}

void Health::probe(Watched& watched, uint32_t index) {
  const Address& service = watched.at.address;
  take_answer(watched, index);
  // The kernel ignores a SYN while the queue is full.
  if (watched.listener != Listener::ready) return;
  const bool hurries = watched.unanswered != 0 && watched.unanswered <= unanswered_until_blocked;
  if (watched.probe_in != 0) --watched.probe_in;
  if (watched.probe_in != 0 && !hurries) return;
  watched.probe_in = probe_interval;
  // A firewall may have had enough of one address, or may know only the first.
  if (watched.unanswered++ != 0)
    watched.prober = watched.prober != 0 ? 0 : static_cast<uint8_t>(++watched.spare_prober | first_spare_caller);
  host_.probe(service, probe_flow(service.is_ipv4(), watched.at.door.port, watched.prober, watched.probes++), index);
}

std::vector<Ailment> Health::ailments() const {
  std::vector<Ailment> ailments;
  for (const Watched& watched : doors_) {
    const auto own = watched.ill() ? watched.ill() : watched.outcomes.ill();
    const auto general = general_[watched.at.door.ipv6 ? 1 : 0];
    // A host that is not set up answers no probe either.
    const bool is_the_cause = general == Ill::no_namespace || (general && own.value_or(Ill::blocked) == Ill::blocked);
    if (const auto ill = is_the_cause ? general : own) {
      ailments.push_back({watched.at.door, *ill});
    }
  }
  return ailments;
}

// The kernel finds a listener for an address whether or not the host has it.
GateFindings Health::findings(std::span<const ReadinessProbe> readiness_probes) const {
  GateFindings found{.looks = looks_};
  found.is_on_trial = std::ranges::any_of(doors_, [](const Watched& one) { return one.trial_left != 0 && !one.ill(); });
  for (size_t index = 0; index < readiness_probes.size(); ++index) {
    const auto& [address, port, protocol] = readiness_probes[index];
    const bool has_listener = protocol == Protocol::tcp
                                  ? host_.queue(address, {address, 0, port}).listener != Listener::none
                                  : has_udp_listener(host_, address, port);
    if (!has_listener || general_[address.is_ipv4() ? 0 : 1] == Ill::not_ready) found.unready |= 1U << index;
  }
  return found;
}

bool Health::listens() const {
  return std::ranges::any_of(doors_, [](const Watched& watched) {
    return watched.listener == Listener::ready || watched.listener == Listener::full;
  });
}

}  // namespace hover
