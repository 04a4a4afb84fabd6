#include "balancer/resets/reset_pacer.hpp"

#include <cmath>

namespace hover {
namespace {

constexpr Duration review_interval = 50ms;
constexpr Duration storm_ends_after = 5s;

// Few clients redial after a repeat, so repeats make way for first tries.
constexpr double weight_of_a_repeat = 1.0 / 16;

// A large fleet's round takes seconds, but some of a pool's gates have always just answered.
constexpr Duration fresh_for = 500ms;
constexpr size_t least_samples = 16;
// The pace is that of the slowest server in so many.
constexpr size_t samples_per_overrun = 10;
// One that takes under this share of what the others have shown is ill, and is left to the health checks.
constexpr double least_healthy_share = 0.25;

template <typename Samples, typename Key>
double ranked(Samples& samples, size_t rank, Key key) {
  std::ranges::nth_element(samples, samples.begin() + static_cast<ptrdiff_t>(rank), std::greater(), key);
  return samples[rank].*key;
}

}  // namespace

bool ResetPacer::Job::is_live(Instant now) const {
  return now - heard_at < 3 * (notice.untold != 0 ? DeathNotice::busy_interval : DeathNotice::longest_interval);
}

double ResetPacer::Job::weight() const { return notice.untold * (notice.is_repeating ? weight_of_a_repeat : 1); }

void ResetPacer::hear(BackendId gate, const GateStatus& status, Instant now) {
  if (index_of(gate) >= survivors_.size()) survivors_.resize(index_of(gate) + 1);
  survivors_[index_of(gate)] = {status.intake, status.connections, status.accepting && !status.is_full, now};
}

std::optional<ResetPace> ResetPacer::take(Ipv4 heir, const DeathNotice& notice, const SignedSet& set, Instant now) {
  if (notice.list == 0) return std::nullopt;  // A gate of 0.6.1 keeps a pace of its own.
  const std::string& name = set.terms_of(notice.id).pool;
  Pool& pool = pools_[name];
  const Job job{notice, now};
  pool.weight += job.weight() - std::exchange(pool.jobs[{notice.id, heir.value, notice.list}], job).weight();
  if (!notice.wants_pace) return std::nullopt;
  if (now >= pool.reviewed_at + review_interval) review(name, pool, set, now);

  ResetPace pace{notice.list};
  const double share = job.weight() > 0 ? job.weight() / std::max(pool.weight, job.weight()) : 0;
  if (pool.per_second) pace.per_second = std::clamp<double>(std::ceil(*pool.per_second * share), 1, UINT32_MAX);
  for (auto one = pool.jobs.lower_bound({notice.id, 0, 0});
       one != pool.jobs.end() && one->second.notice.id == notice.id; ++one) {
    const bool is_another = std::get<1>(one->first) != heir.value;
    pace.has_partner =
        pace.has_partner || (is_another && one->second.notice.part == notice.part && one->second.is_live(now));
  }
  return pace;
}

void ResetPacer::review(const std::string& name, Pool& pool, const SignedSet& set, Instant now) const {
  pool.reviewed_at = now;
  std::vector<Sample> samples;
  double weights = 0;
  double heaviest = 0;
  double connections = 0;
  for (const Backend& backend :
       std::span(set.set.backends).first(std::min(set.set.backends.size(), survivors_.size()))) {
    const auto& [intake, held, has_room, heard_at] = survivors_[index_of(backend.id)];
    if (backend.state != BackendState::active || !has_room || tables_.route(backend.id).silent ||
        set.terms_of(backend.id).pool != name)
      continue;
    samples.push_back({static_cast<double>(intake.per_second) / backend.weight, intake.queue_ms / 1000.0, heard_at});
    weights += backend.weight;
    heaviest = std::max<double>(heaviest, backend.weight);
    connections += held;
  }
  const auto survivors = static_cast<double>(samples.size());
  RedialRate::Reading reading = read_jobs(pool, std::max(survivors, 1.0), now);
  pool.per_second.reset();
  if (samples.empty()) return;
  // Repeats fill no queues, so their rate says nothing of what the servers can take.
  const bool was_repeating = std::exchange(pool.is_repeating, reading.is_repeating);
  if (!pool.rate || now > pool.busy_at + storm_ends_after || (was_repeating && !reading.is_repeating)) {
    pool.rate.emplace(now);
    pool.best_accepted = 0;
  }
  pool.busy_at = now;

  const double mean_weight = weights / survivors;
  const Sample slowest = summarise(std::move(samples), pool, now);
  reading.accepted_per_second = slowest.per_second * mean_weight;
  reading.queue_s = slowest.queue_s;
  reading.connections = connections / survivors;
  reading.ceiling = set.policy.redials_per_s * mean_weight / heaviest;
  pool.per_second = pool.rate->update(reading, now) * survivors;
}

RedialRate::Reading ResetPacer::read_jobs(Pool& pool, double survivors, Instant now) {
  absl::erase_if(pool.jobs, [&](const auto& one) { return !one.second.is_live(now); });
  pool.weight = 0;
  RedialRate::Reading reading;
  std::pair<BackendId, double> backend;
  for (const auto& [key, job] : pool.jobs) {
    pool.weight += job.weight();
    if (job.notice.is_repeating) continue;
    const double untold = job.notice.untold / survivors;
    backend = {job.notice.id, untold + (backend.first == job.notice.id ? backend.second : 0)};
    reading.untold += untold;
    reading.most_of_one_backend = std::max(reading.most_of_one_backend, backend.second);
  }
  reading.is_repeating = reading.untold == 0;
  return reading;
}

// The queue and the rate of the slow servers if their queues stand, and otherwise the typical rate.
ResetPacer::Sample ResetPacer::summarise(std::vector<Sample> samples, Pool& pool, Instant now) {
  std::ranges::sort(samples, std::greater(), &Sample::heard_at);
  while (samples.size() > least_samples && now - samples.back().heard_at > fresh_for) samples.pop_back();
  const size_t count = samples.size();
  const double typical = ranked(samples, count / 2, &Sample::per_second);
  pool.best_accepted = std::max(pool.best_accepted, typical);

  std::erase_if(samples, [](const Sample& one) { return one.queue_s == 0; });
  if (2 * samples.size() < count)
    std::erase_if(samples,
                  [&](const Sample& one) { return one.per_second < least_healthy_share * pool.best_accepted; });
  const size_t overrun = count / samples_per_overrun;
  if (samples.size() <= overrun) return {typical};
  const double queue_s = ranked(samples, overrun, &Sample::queue_s);
  return {ranked(samples, samples.size() / 2, &Sample::per_second), queue_s};
}

void ResetPacer::tick(Instant now) {
  if (now < forget_at_) return;
  forget_at_ = now + DeathNotice::longest_interval;
  for (auto& [name, pool] : pools_) std::ignore = read_jobs(pool, 1, now);
  std::erase_if(pools_, [](const auto& one) { return one.second.jobs.empty(); });
}

}  // namespace hover
