#include "control/health/readmission.hpp"

#include "control/changes/evicted.hpp"
#include "fleet/records/copy.hpp"

namespace hover {
namespace {

constexpr Duration trial_time = 5s;
constexpr Duration longest_pause = 2s;  // Between its answers.
constexpr Duration longest_wait_for_heirs = 10min;
constexpr Duration verdict_lifetime = 500ms;

}  // namespace

void Readmission::follow(const SignedSet& set, Instant now) {
  const auto before = std::exchange(evicted_, {});
  for (const Backend& backend : set.set.backends) {
    if (backend.state != BackendState::abandoned) continue;
    if (!is_evicted(set.copy->records, default_name, backend.address)) continue;
    const auto known = before.find(backend.address);
    const bool is_same = known != before.end() && known->second.changed_at == backend.changed_at;
    evicted_[backend.address] = is_same ? known->second : Evicted{backend.changed_at, now};
  }
}

void Readmission::hear(Ipv4 gate, const PollAnswer& answer, Instant now) {
  const auto found = evicted_.find(gate);
  if (found == evicted_.end()) return;
  Evicted& one = found->second;
  const GateStatus& status = answer.status;
  // A backend may serve only some of its pool's ports.
  const auto is_fault = [](const Ailment& ailment) { return ailment.ill != Ill::no_listener; };
  const bool serves = status.applied >= one.changed_at && status.listening && !status.is_counting &&
                      status.connections == 0 && answer.checkup &&
                      std::ranges::none_of(answer.checkup->ailments, is_fault);
  if (!serves || now > one.heard_at + longest_pause || status.life != one.life) one.serves_since.reset();
  if (serves && !one.serves_since) one.serves_since = now;
  one.heard_at = now;
  one.life = status.life;
}

std::optional<Change> Readmission::tick(const SignedSet& set, const HeirReports& heirs, Instant now) const {
  if (evicted_.empty()) return std::nullopt;
  auto lists = heirs.by_gate(now);
  Change change{.op = Op::add, .force = true, .is_eviction = true, .who = "controller"};
  for (const auto& [address, one] : evicted_) {
    if (!one.serves_since || one.heard_at - *one.serves_since < trial_time || now > one.heard_at + longest_pause)
      continue;
    if (!lists[address].needs_removal || now > one.seen_at + longest_wait_for_heirs)
      change.targets.push_back({address});
  }
  if (change.targets.empty()) return std::nullopt;
  change.expires = now + verdict_lifetime;
  change.as_of = set.copy->records.latest().clock;
  return change;
}

std::vector<Ipv4> Readmission::evicted() const {
  std::vector<Ipv4> addresses;
  addresses.reserve(evicted_.size());
  for (const auto& [address, one] : evicted_) addresses.push_back(address);
  return addresses;
}

size_t Readmission::evicted_since(uint64_t counter) const {
  return std::ranges::count_if(evicted_, [&](const auto& one) { return one.second.changed_at >= counter; });
}

}  // namespace hover
