#include "control/health/eviction.hpp"

#include <fmt/ranges.h>

#include "control/changes/edit.hpp"
#include "fleet/base/text.hpp"
#include "fleet/records/copy.hpp"
#include "fleet/set/endpoint_names.hpp"

namespace hover {
namespace {

constexpr Duration report_lifetime = 2s;  // Balancers report each second.
constexpr Duration longest_counted_tick = 1s;
// A gate's programs are tried only once its process has missed some polls, and the next report tells of that.
constexpr Duration least_silence = 5s;
// A removal that has not reached the store by then is judged afresh, since the backend may have been heard.
constexpr Duration verdict_lifetime = 500ms;

// A balancer that fell silent this long before the backends is no part of their loss.
constexpr Duration same_loss_within = 15s;
constexpr Duration balancers_remembered_for = 3h;

constexpr Duration off_believed_for = 2s;
constexpr Duration longest_witness_interval = 30s;

constexpr size_t most_in_command = 32;

struct Toll {
  size_t all = 0;
  size_t silent = 0;

  void add(bool is_silent) {
    ++all;
    if (is_silent) ++silent;
  }
};

}  // namespace

bool Eviction::Silence::counts() const { return whole > report_lifetime; }

void Eviction::hear(Ipv4 balancer, const Status& status, Instant now) {
  for (const BackendId id : status.programs_heard) hear(id);
  if (status.reach.empty()) return;
  reported_at_[balancer] = now;
  for (const Reach& page : status.reach) {
    for (size_t bit = 0; bit < 8 * page.bits.size(); ++bit) {
      if ((page.bits[bit / 8] >> bit % 8 & 1) != 0) hear(backend_id(index_of(page.first) + bit));
    }
  }
}

void Eviction::hear(BackendId id) {
  if (set_ && index_of(id) < set_->set.backends.size()) silences_.erase(set_->set.backends[index_of(id)].address);
}

void Eviction::hear(Ipv4 gate, const PollAnswer& answer, Instant now) {
  silences_.erase(gate);
  if (!answer.status.is_counting) connections_[gate] = answer.status.connections;
  if (!answer.findings) return;
  for (const Ipv4 heard : answer.findings->list_senders) silences_.erase(heard);
  heirs_.hear(gate, answer.findings->silent_lists, now);
  if (answer.findings->sample) arrivals_.hear(gate, *answer.findings->sample, now);
}

std::optional<Ipv4> Eviction::ask_witness(uint64_t random, Instant now) {
  has_witness_ = true;
  while (!to_ask_.empty()) {
    std::swap(to_ask_[random % to_ask_.size()], to_ask_.back());
    const auto found = silences_.find(to_ask_.back());
    to_ask_.pop_back();
    if (found == silences_.end() || found->second.asked_at) continue;
    const Ipv4 host = found->second.host;
    if (!asked_hosts_.insert(host).second) continue;
    for (auto& [address, silence] : silences_) {
      if (silence.host == host) silence.asked_at = now;
    }
    return host;
  }
  return std::nullopt;
}

// The host may have been switched on since the witness looked. So its word counts only for a moment, and only if the
// backend has not been heard since the question.
void Eviction::hear_witness(Ipv4 host, bool is_off, Instant now) {
  asked_hosts_.erase(host);
  for (auto& [address, silence] : silences_) {
    if (silence.host != host || !silence.asked_at) continue;
    if (is_off) silence.is_off_until = std::min(now, *silence.asked_at + witness_patience) + off_believed_for;
    silence.asked_at.reset();
    silence.ask_at = now + std::clamp<Duration>(silence.whole / 4, off_believed_for, longest_witness_interval);
  }
}

// One that was drained and then switched off has no clients to tell, and its time starts when it is undrained.
void Eviction::count_silences(Duration elapsed) {
  const auto before = std::exchange(silences_, {});
  for (const Backend& backend : set_->set.backends) {
    if (!backend.is_member() || (backend.drain != 0 && has_spent_drain(*set_, backend.address))) continue;
    Silence& silence = silences_[backend.address];
    if (const auto found = before.find(backend.address); found != before.end()) {
      silence = found->second;
      silence.whole += elapsed;
      silence.counted += elapsed;
    }
    silence.host = set_->node_of(backend.address);
  }
}

// A partition is likelier than the loss of over a third, so that gets twice the time. When it heals, its backends are
// heard one by one, and the last of them must not be overdue by then.
Eviction::Judgement Eviction::judge(const Outlook& outlook, Instant now) {
  Toll fleet{outlook.evicted, outlook.evicted};
  Duration longest{};
  for (const auto& [address, silence] : silences_) {
    fleet.add(silence.counts());
    longest = std::max(longest, silence.whole);
  }
  const bool is_large = 3 * fleet.silent > fleet.all;
  const bool has_healed = std::exchange(was_large_, is_large) && !is_large;
  const Duration allowed =
      (is_large ? 2 : 1) * std::max<Duration>(set_->policy.evict_silent_after_s * 1s, least_silence);
  const auto reports = [&](const auto& one) { return now - one.second <= report_lifetime; };

  sample_size_ = 0;
  Hold hold = Hold::none;
  if (set_->policy.evict_silent_after_s == 0) {
    hold = Hold::off;
  } else if (2 * static_cast<size_t>(std::ranges::count_if(reported_at_, reports)) <= outlook.balancers) {
    hold = Hold::few_balancers;
  } else if (3 * fleet.silent > 2 * fleet.all) {
    hold = Hold::most_are_lost;
  } else if (fleet.silent != outlook.evicted) {
    hold = check_arrivals(is_large, fleet.all - fleet.silent, longest, now);
  }
  return {hold, allowed, has_healed || (hold != Hold::none && hold != Hold::unproven)};
}

// A loss of up to a third is held back only by evidence. A larger one that took balancers with it needs evidence.
Hold Eviction::check_arrivals(bool is_large, size_t survivors, Duration longest, Instant now) {
  Toll balancers;
  for (const auto& [address, heard_at] : reported_at_) {
    if (now - heard_at <= longest + same_loss_within) balancers.add(now - heard_at > report_lifetime);
  }
  const double share = 1 - static_cast<double>(balancers.silent) / static_cast<double>(balancers.all);
  const bool misses_balancers = share <= ArrivalCheck::largest_telling_share;
  if (!is_large && !misses_balancers) return Hold::none;
  sample_size_ = ArrivalCheck::sample_size(survivors);
  switch (arrivals_.judge(share, now)) {
    case ArrivalCheck::Verdict::pending:  // The gates of 0.6.1 take no samples.
      return is_large || set_->is_upgrade_finished() ? Hold::unproven : Hold::none;
    case ArrivalCheck::Verdict::too_few_clients:
      return is_large && misses_balancers ? Hold::unproven : Hold::none;
    case ArrivalCheck::Verdict::elsewhere:
      return Hold::packets_elsewhere;
    default:
      return Hold::none;
  }
}

// Returns whether its time has run out. While proof is awaited, the last of that time is kept back.
bool Eviction::weigh(Silence& silence, const Judgement& judgement, bool is_whole_pool) {
  if (judgement.starts_over || is_whole_pool) silence.counted = {};
  if (judgement.hold == Hold::unproven)
    silence.counted = std::min(silence.counted, judgement.allowed - report_lifetime);
  silence.hold = judgement.hold;
  if (silence.hold == Hold::none) silence.hold = is_whole_pool ? Hold::no_survivor : Hold::too_early;
  return silence.counted >= judgement.allowed;
}

std::vector<Change> Eviction::tick(const SharedSet& set, const Outlook& outlook, Instant now) {
  const Duration elapsed = std::min(now - std::exchange(last_tick_, now), longest_counted_tick);
  set_ = set;
  if (!set_) return {};
  absl::erase_if(reported_at_, [&](const auto& one) { return now - one.second > balancers_remembered_for; });
  count_silences(elapsed);
  absl::erase_if(connections_, [&](const auto& one) { return !silences_.contains(one.first); });
  const Judgement judgement = judge(outlook, now);

  absl::flat_hash_map<std::string_view, Toll> pools;
  std::vector<std::pair<const Backend*, Silence*>> members;
  for (const Backend& backend : set_->set.backends) {
    const auto found = silences_.find(backend.address);
    if (!backend.is_member() || found == silences_.end()) continue;
    pools[set_->terms_of(backend.id).pool].add(found->second.counts());
    members.emplace_back(&backend, &found->second);
  }
  const Change removal{.op = Op::remove,
                       .force = true,
                       .is_eviction = true,
                       .who = "controller",
                       .expires = now + verdict_lifetime,
                       .as_of = set_->copy->records.latest().clock};
  std::vector<Change> changes(2, removal);
  changes[1].is_witnessed = true;
  changes[1].who = "witness";
  to_ask_.clear();
  for (const auto& [backend, silence] : members) {
    const Toll& pool = pools[set_->terms_of(backend->id).pool];
    const bool is_due = weigh(*silence, judgement, pool.silent == pool.all && pool.all > 1);
    const bool is_off = now < silence->is_off_until;
    if (!outlook.has_quorum) silence->hold = Hold::no_quorum;
    if (is_off || is_due) changes[is_off ? 1 : 0].targets.push_back({backend->address});
    if (silence->counts() && !silence->asked_at && now >= silence->ask_at) to_ask_.push_back(backend->address);
  }
  std::erase_if(changes, [&](const Change& change) { return change.targets.empty() || !outlook.has_quorum; });
  return changes;
}

std::string Eviction::command_for(const std::vector<Ipv4>& silent) const {
  const auto is_silent = [&](const Backend& one) {
    return std::ranges::binary_search(silent, one.address, std::less());
  };
  std::map<std::string_view, Toll> zones;
  for (const Backend& backend : set_->set.backends) {
    if (backend.is_member()) zones[set_->terms_of(backend.id).zone].add(is_silent(backend));
  }
  std::erase_if(zones, [](const auto& one) { return one.first.empty() || one.second.silent != one.second.all; });
  std::vector<std::string> commands;
  commands.reserve(zones.size() + 1);
  for (const auto& [zone, toll] : zones)
    commands.push_back(fmt::format("hover backend remove --force --zone={}", zone));
  std::vector<Ipv4> others;
  for (const Backend& backend : set_->set.backends) {
    if (others.size() < most_in_command && backend.is_member() && is_silent(backend) &&
        !zones.contains(set_->terms_of(backend.id).zone))
      others.push_back(backend.address);
  }
  if (!others.empty()) commands.push_back(fmt::format("hover backend remove --force {}", fmt::join(others, " ")));
  return name_endpoints(fmt::to_string(fmt::join(commands, " && ")), set_.get());
}

// A controller that has started since a gate fell silent knows of its clients only from its heirs.
SilenceView Eviction::view(Instant now) const {
  SilenceView view{.has_witness = has_witness_};
  auto lists = heirs_.by_gate(now);
  for (const auto& [address, list] : lists) {
    const Backend* backend = set_ ? set_->set.find(address) : nullptr;
    if (backend == nullptr || !backend->is_member()) view.untold_clients += list.untold;
  }
  for (const auto& [address, silence] : silences_) {
    if (!silence.counts()) continue;
    view.silent.push_back(address);
    const auto known = connections_.find(address);
    view.waiting_clients += known != connections_.end() ? known->second : lists[address].untold;
    view.hold = std::max(view.hold, silence.hold);
  }
  std::ranges::sort(view.silent, std::less());
  if (!view.silent.empty()) view.command = command_for(view.silent);
  return view;
}

}  // namespace hover
