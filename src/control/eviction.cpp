#include "control/eviction.hpp"

#include "control/edit.hpp"
#include "fleet/records/copy.hpp"

namespace hover {
namespace {

constexpr Duration report_lifetime = 2s;  // Balancers report each second.
constexpr Duration longest_counted_tick = 1s;
// A gate's programs are tried only once its process has missed some polls, and the next report tells of that.
constexpr Duration least_silence = 5s;

}  // namespace

void Eviction::hear(Ipv4 balancer, const Status& status, Instant now) {
  for (const BackendId id : status.programs_heard) hear(id);
  if (!set_ || status.reach.empty()) return;
  reported_at_[balancer] = now;
  for (const Reach& page : status.reach) {
    for (size_t bit = 0; bit < 8 * page.bits.size(); ++bit) {
      if ((page.bits[bit / 8] >> bit % 8 & 1) != 0) hear(backend_id(index_of(page.first) + bit));
    }
  }
}

void Eviction::hear(BackendId id) {
  if (set_ && index_of(id) < set_->set.backends.size()) hear(set_->set.backends[index_of(id)].address);
}

std::optional<Change> Eviction::tick(const SharedSet& set, const Outlook& outlook, Instant now) {
  const Duration elapsed = std::min(now - std::exchange(last_tick_, now), longest_counted_tick);
  set_ = set && set->policy.evict_silent_after_s != 0 ? set : nullptr;
  absl::erase_if(reported_at_, [&](const auto& one) { return now - one.second > report_lifetime; });
  const auto before = std::exchange(silent_for_, {});
  if (!set_ || 2 * reported_at_.size() <= outlook.balancers) return std::nullopt;

  const Duration allowed = std::max<Duration>(set->policy.evict_silent_after_s * 1s, least_silence);
  Change change{.op = Op::remove, .force = true, .who = "controller"};
  change.as_of = set->copy->records.latest().clock;
  size_t all = 0;
  size_t lost = 0;
  for (const Backend& backend : set->set.backends) {
    if (backend.state == BackendState::abandoned && backend.changed_at >= outlook.resting_from) {
      ++all;
      ++lost;
    }
    if (!backend.is_member()) continue;
    ++all;
    const auto found = before.find(backend.address);
    const Duration silence = silent_for_[backend.address] = found == before.end() ? 0s : found->second + elapsed;
    if (silence > report_lifetime) ++lost;
    // One that was drained and then switched off has no phones to tell.
    if (silence >= allowed && !has_spent_drain(*set, backend.address)) change.targets.push_back({backend.address});
  }
  // With more than a third lost, the observers may be the ones that are cut off.
  if (change.targets.empty() || 3 * lost > all) return std::nullopt;
  return change;
}

}  // namespace hover
