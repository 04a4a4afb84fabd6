#include "balancer/health/health.hpp"

#include <fmt/ranges.h>

#include "balancer/placement/steering.hpp"
#include "fleet/base/text.hpp"

namespace hover {
namespace {

// A backend that crashes in an overload is left out this much later, which must still be within the promised 2 s.
constexpr Duration longest_excuse = 800ms;

bool is_lost(const Condition& condition) {
  return condition.contact != Condition::Contact::answers || condition.doubted;
}

// A door's SYNs go to all the backends of the best rank that any has. So if none is well, health is ignored: the fault
// is more likely the observer's. Even then a backend with no listener is no use, and one that has not crashed is a
// better bet than one that may have.
enum class Rank : uint8_t { well, lossy, answers, may_listen, deaf, absent };

Rank rank_at(Door door, const Condition& condition) {
  const auto ailment = std::ranges::find(condition.ailments, door, &Ailment::door);
  const bool ails = ailment != condition.ailments.end();
  if (!condition.listening || (ails && ailment->ill == Ill::no_listener)) return Rank::deaf;
  const bool answers = condition.contact == Condition::Contact::answers && !condition.doubted;
  if (!answers) return Rank::may_listen;
  return !ails && condition.accepting ? Rank::well : Rank::answers;
}

using DoorRanks = std::array<Rank, DoorIndex::count>;

// Pools are ranked as backends are, so the part of one that is empty or ill goes to the others of the split.
std::vector<Directory::Share> best_of(std::vector<Directory::Share> shares, std::span<const DoorRanks> ranks) {
  const auto rank_of = [&](const Directory::Share& share) {
    return std::max(ranks[share.pool].at(share.door.value), Rank::lossy);
  };
  Rank best = Rank::absent;
  for (const Directory::Share& share : shares) best = std::min(best, rank_of(share));
  std::erase_if(shares, [&](const Directory::Share& share) { return rank_of(share) != best; });
  return shares;
}

// Those that have room, or all if none has.
template <typename Thing>
std::vector<Thing> roomiest(const std::vector<Thing>& things, auto is_full) {
  std::vector<Thing> roomy = things;
  std::erase_if(roomy, is_full);
  return roomy.empty() ? things : roomy;
}

// Whether a member opens a door at which another has been taking SYNs. Gates that start together do not count.
bool has_reopened(const Tables& tables, std::span<const Backend> pool, std::span<const uint32_t> doors_open) {
  uint32_t opening = 0;
  uint32_t served = 0;
  for (const Backend& member : pool) {
    const uint32_t before = tables.open_doors[index_of(member.id)].get();
    opening |= doors_open[index_of(member.id)] & ~before;
    served |= tables.moves.has_changed_doors_within(member.id, 1'000) ? 0 : before;
  }
  return (opening & served) != 0;
}

// A capped pool may fill before the next poll. So it is left out if the others have half of the parts, which spares a
// small canary with no cap.
std::vector<Directory::Share> uncapped(const Tables& tables, std::vector<Directory::Share> shares) {
  const auto is_capped = [&](const Directory::Share& share) { return tables.is_capped[share.door.pool].get(); };
  int64_t lead = 0;
  for (const Directory::Share& share : shares) lead += is_capped(share) ? -int64_t{share.parts} : share.parts;
  return lead >= 0 ? roomiest(shares, is_capped) : shares;
}

Split split_among(std::vector<Directory::Share> shares) {
  Split split{};
  if (shares.empty()) {
    split.set(0, {.pool = empty_pool}, Split::whole);
    return split;
  }
  shares.resize(Split::ways, {.door = shares.back().door});
  uint32_t total = 0;
  for (Directory::Share& share : shares) share.parts = total += share.parts;
  for (uint32_t way = 0; way < Split::ways; ++way)
    split.set(way, shares[way].door, uint64_t{shares[way].parts} * Split::whole / shares.back().parts);
  return split;
}

}  // namespace

std::string Condition::complaint() const {
  if (contact == Contact::silent) return "its gate does not answer";
  if (contact == Contact::control_only) return explain(Ill::data_path);
  if (ailments.empty()) return listening ? "" : explain(Ill::no_listener);
  std::vector<std::string> reasons;
  reasons.reserve(ailments.size());
  for (const Ailment& ailment : ailments) reasons.push_back(to_string(ailment));
  return fmt::format("{}", fmt::join(reasons, "; "));
}

void HealthBoard::set(const Backend& backend, Condition condition) {
  Condition& known = conditions_[index_of(backend.id)];
  if (condition == known) return;
  if (is_lost(condition) && !is_lost(known) && known.heard && (is_lossy_ || is_unsteady(backend.id)))
    troubles_[backend.id].excused_until = now_ + longest_excuse;
  known = std::move(condition);
  believe(backend);
}

void HealthBoard::believe(const Backend& backend) {
  Condition condition = of(backend.id);
  if (const auto found = troubles_.find(backend.id); found != troubles_.end() && now_ < found->second.excused_until) {
    condition.contact = Condition::Contact::answers;
    condition.doubted = false;
  }
  Condition& known = believed_[index_of(backend.id)];
  if (condition == known) return;
  stale_ = true;
  // A pool's last gates keep their doors when they are lost, and its SYNs go to the other pools of a split.
  const bool has_gone = known.contact == Condition::Contact::answers && condition.contact != known.contact;
  if (has_gone && is_informed_ && tables_.open_doors[index_of(backend.id)].get() != 0)
    tables_.moves.note_doors(backend.id, 0);
  const std::string complaint = condition.complaint();
  if (std::exchange(known, std::move(condition)).complaint() == complaint) return;
  tell(complaint.empty() ? fmt::format("backend {} is healthy again", backend.address)
                         : fmt::format("backend {} is unhealthy: {}", backend.address, complaint));
}

void HealthBoard::tell(std::string line) {
  if (news_budget_.spend()) return news_.push_back(std::move(line));
  ++untold_;
}

void HealthBoard::note_lag(BackendId id, uint32_t polls_behind) {
  if (Stalls::is_late(polls_behind)) troubles_[id].stalls.note_late_answer(is_lost(of(id)), now_);
}

void HealthBoard::forget(BackendId id) {
  conditions_[index_of(id)] = believed_[index_of(id)] = {};
  troubles_.erase(id);
}

bool HealthBoard::is_unsteady(BackendId id) const {
  const auto found = troubles_.find(id);
  return found != troubles_.end() && found->second.is_unsteady;
}

size_t HealthBoard::unsteady() const {
  return std::ranges::count_if(troubles_, [](const auto& entry) { return entry.second.is_unsteady; });
}

void HealthBoard::review_troubles() {
  for (auto& [id, trouble] : troubles_) {
    const Backend& backend = set_->set.backends[index_of(id)];
    if (is_lost(of(id)) && !is_lost(believed(id)) && now_ >= trouble.excused_until) believe(backend);
    const bool is_unsteady = trouble.stalls.is_unsteady(now_) || (trouble.is_unsteady && now_ < trouble.excused_until);
    if (std::exchange(trouble.is_unsteady, is_unsteady) == is_unsteady) continue;
    stale_ = true;
    tell(is_unsteady ? fmt::format("backend {} keeps stalling, so others get its new connections", backend.address)
                     : fmt::format("backend {} has stopped stalling", backend.address));
  }
  std::erase_if(troubles_, [&](const auto& entry) {
    return !entry.second.is_unsteady && entry.second.stalls.are_forgotten(now_) && now_ >= entry.second.excused_until;
  });
}

void HealthBoard::set_shunned(BackendId id, bool is_shunned) {
  stale_ = stale_ || shunned_[index_of(id)] != is_shunned;
  shunned_[index_of(id)] = is_shunned;
}

void HealthBoard::follow(SharedSet set) {
  set_ = std::move(set);
  publish();
}

void HealthBoard::note_informed() {
  if (!std::exchange(is_informed_, true) && set_) publish();
}

void HealthBoard::tick(Duration elapsed) {
  now_ += elapsed;
  news_budget_.earn(elapsed);
  review_troubles();
  if (untold_ != 0 && news_budget_.has(10) && news_budget_.spend()) {
    news_.push_back(fmt::format("{} more changes of health were not logged", std::exchange(untold_, 0)));
  }
  if (stale_) publish();
}

std::vector<Ipv4> HealthBoard::out_of_reach(size_t most) const {
  std::vector<Ipv4> gates;
  if (!set_) return gates;
  for (const Backend& backend : set_->set.backends) {
    if (believed(backend.id).contact == Condition::Contact::control_only && gates.size() < most)
      gates.push_back(backend.address);
  }
  return gates;
}

bool HealthBoard::is_mostly_confirmed(std::span<const Backend> backends) const {
  int64_t lead = 0;
  for (const Backend& backend : backends) {
    const Condition& condition = believed(backend.id);
    if (backend.state == BackendState::active && condition.contact == Condition::Contact::answers)
      lead += condition.unconfirmed ? -backend.weight : backend.weight;
  }
  return lead >= 0;
}

struct HealthBoard::Best {
  std::vector<Backend> backends;
  Rank rank = Rank::absent;
};

// A backend that has booted from an old disk may lack the same drain as this balancer. But if most of its pool and most
// of the fleet have booted too, the power has more likely been cut (journal/unconfirmed-boots.md). A pool that would be
// left empty only ranks lower, so it still serves a port that has no other.
void HealthBoard::leave_out_unconfirmed(Best& best) const {
  if (!is_fleet_confirmed_ && !is_mostly_confirmed(best.backends)) return;
  const auto is_unconfirmed = [&](const Backend& backend) { return believed(backend.id).unconfirmed; };
  if (std::ranges::all_of(best.backends, is_unconfirmed)) {
    best.rank = std::max(best.rank, Rank::answers);
  } else {
    std::erase_if(best.backends, is_unconfirmed);
  }
}

HealthBoard::Best HealthBoard::best_at(Door door, std::span<const Backend> pool) const {
  std::vector<Backend> best;
  Rank best_rank = is_informed_ ? Rank::deaf : Rank::well;
  int64_t steady_lead = 0;
  for (const Backend& backend : pool) {
    if (backend.state == BackendState::active && rank_at(door, believed(backend.id)) == Rank::well)
      steady_lead += is_unsteady(backend.id) ? -backend.weight : backend.weight;
  }
  for (const Backend& backend : pool) {
    if (backend.state != BackendState::active) continue;
    const bool is_spared = shunned_[index_of(backend.id)] || (steady_lead >= 0 && is_unsteady(backend.id));
    const Rank rank = std::max(rank_at(door, believed(backend.id)), is_spared ? Rank::lossy : Rank::well);
    if (rank < best_rank) best.clear();
    best_rank = std::min(best_rank, rank);
    if (rank == best_rank) best.push_back(backend);
  }
  if (best.empty()) return {};
  Best found{std::move(best), best_rank};
  if (is_out_of_touch_) leave_out_unconfirmed(found);
  return found;
}

// Whether the pool is near its caps, and which of its gates have yet to hear of their drains.
void HealthBoard::publish_limits(const Directory::Pool& pool, std::span<const uint32_t> doors_open) {
  // Under any other policy a gate also turns SYNs away for being over its bound.
  tables_.is_capped[pool.number].set(set_->policy.balance == Balance::weight &&
                                     std::ranges::all_of(pool.members, [&](const Backend& member) {
                                       return doors_open[index_of(member.id)] == 0 || believed(member.id).is_near_cap;
                                     }));
  for (const Backend& member : pool.members)
    tables_.ignores_drain[index_of(member.id)].set(member.state != BackendState::active &&
                                                   believed(member.id).accepting);
}

// A door may have a new index. So doors are opened before the splits name them, and closed only afterwards.
void HealthBoard::publish() {
  stale_ = false;
  is_fleet_confirmed_ = is_mostly_confirmed(set_->set.backends);
  std::vector<uint32_t> doors_open(max_backends);
  std::vector<DoorRanks> ranks;
  Stretch standby{Tables::standby_slots};
  for (const Directory::Pool& pool : directory_.pools()) {
    const uint32_t slots = pool.number == 0 ? 0 : pool.members.size();
    standby = {standby.first + standby.size, slots};
    tables_.pool_standby[pool.number].set(standby.pack());
    ranks.emplace_back();
    uint32_t full_doors = 0;
    for (const PoolDoor& at : pool.doors) {
      const Best best = best_at(at.door, pool.members);
      const DoorIndex index{at.index, pool.number};
      for (const Backend& backend : best.backends) doors_open[index_of(backend.id)] |= index.bit();
      // A gate at its cap fills and empties many times a second. It keeps its slots, so that every copy of a SYN meets
      // it, and is left out only of the standby list, where a SYN ends that has found no room.
      const auto is_booked = [&](const Backend& backend) { return believed(backend.id).is_booked; };
      install_standby(tables_, index, roomiest(best.backends, is_booked));
      if (!best.backends.empty() && std::ranges::all_of(best.backends, is_booked)) full_doors |= index.bit();
      ranks.back().at(at.index) = best.rank;
    }
    if (is_informed_ && has_reopened(tables_, pool.members, doors_open)) tables_.moves.note_reopening(pool.number);
    tables_.full_doors[pool.number].set(full_doors);
    publish_limits(pool, doors_open);
  }
  std::vector<uint32_t> changed;
  for (uint32_t id = 0; id < max_backends; ++id) {
    if (tables_.open_doors[id].get() == doors_open[id]) continue;
    if (is_informed_) tables_.moves.note_doors(backend_id(id), tables_.open_doors[id].get() ^ doors_open[id]);
    tables_.open_doors[id].set_bits(doors_open[id]);
    changed.push_back(id);
  }
  for (const Directory::Entrance& entrance : directory_.entrances()) {
    const std::vector<Directory::Share> shares = best_of(entrance.shares, ranks);
    const auto is_full = [&](const Directory::Share& share) { return tables_.is_full(share.door); };
    tables_.overflows[entrance.number].become(split_among(uncapped(tables_, roomiest(shares, is_full))));
    const Split split = split_among(shares);
    if (is_informed_) former_.note_split(entrance.number, split);
    tables_.splits[entrance.number].become(split);
  }
  for (const uint32_t id : changed) tables_.open_doors[id].set(doors_open[id]);
}

}  // namespace hover
