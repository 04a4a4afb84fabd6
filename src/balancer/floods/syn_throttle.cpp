#include "balancer/floods/syn_throttle.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace hover {
namespace {

// Long enough for a poll that is sent after one step to be missed before the next.
constexpr Duration step_time = 200ms;

// This many first SYNs always pass, which is three times a balancer's part of a reconnect storm at the target's size.
constexpr double least_per_second = 10'000;

// A stray loss is no congestion.
constexpr double tolerable_loss = 0.02;

// Each probe for more room ends in some loss, so a halving takes 7 s to undo.
constexpr double growth = 1.02;

// The most that any one may have, if all are to fit in `room`.
double fair_share(std::vector<double> wants, double room) {
  std::ranges::sort(wants);
  auto left = static_cast<double>(wants.size());
  for (const double want : wants) {
    if (want * left > room) return room / left;
    room -= want;
    --left;
  }
  return wants.back();
}

}  // namespace

void SynThrottle::tick(Duration elapsed, const PollTally& polls, const PacketCounts& packets, uint64_t opened,
                       size_t balancers) {
  counted_for_ += elapsed;
  if (counted_for_ < step_time) return;
  const Totals totals{polls, packets.forwarded + packets.drops[Drop::first_syn], opened};
  const Totals before = std::exchange(before_, totals);
  const double least = least_per_second * (std::exchange(counted_for_, {}) / 1.0s);
  const std::vector<double> by_service = syns_.read(sieve_.shown());
  const double syns = std::reduce(by_service.begin(), by_service.end());

  // Every real SYN is followed by other packets, and opens a connection. Shedding those only makes them come twice.
  const double real = static_cast<double>(opened - before.opened) / static_cast<double>(balancers);
  const bool is_flood =
      syns > least && 2 * syns > static_cast<double>(totals.packets - before.packets) && syns > 2 * real;
  const auto sent = static_cast<double>(polls.sent - before.polls.sent);
  const bool is_congested = static_cast<double>(polls.lost - before.polls.lost) > tolerable_loss * sent ||
                            (sent != 0 && polls.answered == before.polls.answered);
  passing_ = is_flood ? std::clamp(is_congested ? passing_ / 2 : passing_ * growth, least / syns, 1.0) : 1;
  const double most = passing_ < 1 ? fair_share(by_service, passing_ * syns) : syns;
  for (uint32_t service = 0; service < service_numbers; ++service) {
    const double shed = by_service[service] > most ? 1 - most / by_service[service] : 0;
    sieve_.set_shed_part(static_cast<uint32_t>(shed * SynSieve::whole), service);
  }
}

}  // namespace hover
