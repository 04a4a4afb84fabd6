#include "balancer/placement/shares.hpp"

#include <cmath>

namespace hover {
namespace {

constexpr Duration shortest_period = 1s;
constexpr uint32_t periods_until_steady = 4;  // By then every balancer has a change, and its effect has been reported.

// An account covers about as many connections as promise 5 is judged on, and never under so many periods.
constexpr double connections_kept = 2'500;
constexpr double least_periods_kept = 60;

// Correcting hides the unevenness that called for it, so it goes on for a while after that was last seen.
constexpr uint32_t periods_until_uneven = 3;
constexpr Duration correcting_time = 5min;

// A backend passes on 1% more of its SYNs for every 2.5 connections that it is ahead. Where connections come so fast
// that this would overshoot before the next counts arrive, it aims to lose its lead in so many periods instead.
constexpr double least_full_lead = 250;
constexpr double periods_to_lose_lead = 6;

// A backend that is behind gains only what the others pass on, so those that are at their share pass some on too.
constexpr double most_surplus_at_share = 1.0 / 6;
constexpr double most_surplus = 1.0 / 3;

}  // namespace

bool ShareKeeper::Account::is_steady() const { return steady_periods >= periods_until_steady; }

// A backend that is this far behind may be losing the SYNs that it gets, and must not be sent more for that. But one
// that finishes nearly all that it answers is taken to be sent too few, unless it is further behind than a hash
// explains.
bool ShareKeeper::Account::is_failing() const {
  return landed < 0.8 * due - 2 * std::sqrt(due) && (begun == 0 || finished < 0.9 * begun || landed < 0.6 * due);
}

void ShareKeeper::note_opened(BackendId gate, uint32_t opened, std::optional<uint32_t> answered, Instant now) {
  if (index_of(gate) >= accounts_.size()) return;
  Account& account = accounts_[index_of(gate)];
  const auto more = static_cast<int32_t>(opened - std::exchange(account.opened, opened));
  if (more < 0) account.steady_periods = 0;  // Its process has restarted.
  if (more > 0 && account.heard_at != Instant::min()) opened_ += more;
  if (account.steady_periods != 0) account.unbooked += more;
  if (const auto before = std::exchange(account.answered, answered); before && answered && more >= 0) {
    account.begun += *answered - *before;
    account.finished += more;
  }
  account.heard_at = now;
}

// Gates are polled at different times. So a period is booked only at the end of the next, when all have reported it.
void ShareKeeper::tick(std::span<const Backend> backends, Duration round, Instant now) {
  if (now - closed_at_ < std::max(round, shortest_period)) return;
  close_period(backends, std::exchange(closed_at_, now));

  for (Account& account : accounts_) {
    account.surplus = 0;
    if (account.is_steady()) pools_[account.pool].steady.push_back(&account);
  }
  for (size_t id = 0; id < std::min(accounts_.size(), levelled_.size()); ++id) {
    if (levelled_[id]) pools_.erase(accounts_[id].pool);
  }
  for (auto& [number, pool] : pools_) judge(pool, now);
  for (size_t id = 0; id < accounts_.size(); ++id)
    tables_.surplus[id].set(static_cast<uint8_t>(256 * accounts_[id].surplus));
}

void ShareKeeper::judge(Pool& pool, Instant now) {
  const std::vector<Account*> steady = std::exchange(pool.steady, {});
  std::vector<Account*> sound = steady;
  std::erase_if(sound, [](const Account* account) { return account->is_failing(); });
  const double most_due = book(sound, steady);
  pool.uneven_periods = is_uneven(sound) ? pool.uneven_periods + 1 : 0;
  if (pool.uneven_periods >= periods_until_uneven) pool.corrects_until = now + correcting_time;
  if (now < pool.corrects_until) correct(sound, most_due);
}

void ShareKeeper::close_period(std::span<const Backend> backends, Instant end) {
  const Instant start = std::exchange(booked_until_, end);
  accounts_.resize(backends.size());
  std::map<uint32_t, uint32_t> doors_by_pool;
  for (size_t id = 0; id < backends.size(); ++id)
    doors_by_pool[tables_.pool_of[id].get()] |= tables_.open_doors[id].get();

  for (size_t id = 0; id < backends.size(); ++id) {
    Account& account = accounts_[id];
    const uint32_t pool = tables_.pool_of[id].get();
    const uint32_t every_door = doors_by_pool[pool];
    const bool is_open = every_door != 0 && tables_.open_doors[id].get() == every_door;
    if (!is_open || account.weight != backends[id].weight || account.pool != pool || account.heard_at <= start) {
      account = {.opened = account.opened,
                 .answered = account.answered,
                 .heard_at = account.heard_at,
                 .weight = backends[id].weight,
                 .pool = pool};
      continue;
    }
    account.begun *= 1 - 1 / least_periods_kept;
    account.finished *= 1 - 1 / least_periods_kept;
    if (!account.is_steady()) account.landed = account.due = account.variance = 0;
    if (account.steady_periods++ == 0) {
      account.unbooked_since = account.heard_at;
      continue;
    }
    const Instant since = std::exchange(account.unbooked_since, end);
    account.latest = account.unbooked * (account.heard_at > end ? 1.0 * (end - since) / (account.heard_at - since) : 1);
    account.unbooked -= account.latest;
  }
}

double ShareKeeper::book(std::span<Account* const> pool, std::span<Account* const> steady) {
  Account total;
  for (const Account* account : pool) {
    total.weight += account->weight;
    total.latest += account->latest;
    total.landed += account->landed;
    total.due += account->due;
  }
  if (total.weight == 0) {
    for (Account* account : steady)
      account->landed = account->due = account->variance = 0;  // There is nobody left to be behind.
    return 0;
  }
  // Backends come and go with their leads. Scaling what the rest were due makes their leads add up to zero again.
  const double scale = total.due > 0 ? total.landed / total.due : 1;
  const double room = connections_kept * static_cast<double>(pool.size());
  const double kept = total.landed > room ? std::max(room / total.landed, 1 - 1 / least_periods_kept) : 1;
  double most_due = 0;
  for (Account* account : steady) {
    const double due = total.latest * account->weight / total.weight;
    account->landed = account->landed * kept + account->latest;
    account->due = account->due * scale * kept + due;
    account->variance = account->variance * kept * kept + due;
    most_due = std::max(most_due, due);
  }
  return most_due;
}

// Whether the pool as a whole (by Pearson's chi-squared test) or any one backend is further from its share than
// chance explains. Counts under 100 are judged leniently, since they are far from normally distributed.
bool ShareKeeper::is_uneven(std::span<Account* const> pool) {
  constexpr double deviations = 5;
  constexpr double least_variance = 100;
  if (pool.size() < 2) return false;
  double sum = 0;
  for (const Account* account : pool) {
    const double square = account->lead() * account->lead() / std::max(account->variance, least_variance);
    if (square > deviations * deviations) return true;
    sum += square;
  }
  const auto freedom = static_cast<double>(pool.size() - 1);
  return sum > freedom + deviations * std::sqrt(2 * freedom);
}

void ShareKeeper::correct(std::span<Account* const> pool, double most_due) {
  const double full_lead = std::max(least_full_lead, periods_to_lose_lead * most_due);
  double at_share = 0;
  for (const Account* account : pool) at_share = std::max(at_share, -account->lead() / full_lead);
  at_share = std::min(at_share, most_surplus_at_share);

  for (Account* account : pool)
    account->surplus = std::clamp(at_share + account->lead() / full_lead, 0.0, most_surplus);
}

}  // namespace hover
