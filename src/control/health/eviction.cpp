#include "control/health/eviction.hpp"

#include "control/changes/edit.hpp"
#include "fleet/records/copy.hpp"

namespace hover {
namespace {

constexpr Duration report_lifetime = 2s;  // Balancers report each second.
constexpr Duration longest_counted_tick = 1s;
// A gate's programs are tried only once its process has missed some polls, and the next report tells of that.
constexpr Duration least_silence = 5s;
// A removal that has not reached the store by then is judged afresh, since the backend may have been heard.
constexpr Duration verdict_lifetime = 500ms;

struct Toll {
  size_t all = 0;
  size_t lost = 0;

  void add(bool is_lost) {
    ++all;
    if (is_lost) ++lost;
  }
};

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
  const auto before = std::exchange(silences_, {});
  if (!set_ || 2 * reported_at_.size() <= outlook.balancers) return std::nullopt;

  Toll fleet;
  absl::flat_hash_map<std::string_view, Toll> pools;
  for (const Backend& backend : set->set.backends) {
    if (backend.state == BackendState::abandoned && backend.changed_at >= outlook.resting_from) fleet.add(true);
    if (!backend.is_member()) continue;
    Silence& silence = silences_[backend.address];
    if (const auto found = before.find(backend.address); found != before.end())
      silence = {found->second.whole + elapsed, found->second.counted + elapsed};
    fleet.add(silence.whole > report_lifetime);
    pools[set->terms_of(backend.id).pool].add(silence.whole > report_lifetime);
  }

  const Duration allowed = std::max<Duration>(set->policy.evict_silent_after_s * 1s, least_silence);
  Change change{.op = Op::remove, .force = true, .who = "controller"};
  for (const Backend& backend : set->set.backends) {
    if (!backend.is_member()) continue;
    // A partition is likelier than the loss of over a third, or of a whole pool of several. When it heals, its backends
    // are heard one by one, and the last of them must not be overdue by then.
    const Toll& pool = pools[set->terms_of(backend.id).pool];
    Duration& counted = silences_[backend.address].counted;
    if (3 * fleet.lost > fleet.all || (pool.lost == pool.all && pool.all > 1)) counted = {};
    // One that was drained and then switched off has no clients to tell, and its time starts when it is undrained.
    if (backend.drain != 0 && has_spent_drain(*set, backend.address)) counted = {};
    if (counted >= allowed) change.targets.push_back({backend.address});
  }
  if (change.targets.empty()) return std::nullopt;
  change.expires = now + verdict_lifetime;
  change.as_of = set->copy->records.latest().clock;
  change.is_eviction = true;
  return change;
}

}  // namespace hover
